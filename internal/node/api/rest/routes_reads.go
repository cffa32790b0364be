package rest

import (
	"encoding/json"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	boundSchema      = startOfKeySchema(1)
	startParameter   = inQuery("start", "Only this key and greater ones, in either direction.", boundSchema)
	endParameter     = inQuery("end", "Only keys less than this, in either direction.", boundSchema)
	reverseParameter = inQuery("reverse", "The greatest key comes first.", &huma.Schema{Type: "boolean"})
	latestParameter  = inQuery("latest", "Reflect every write that was acknowledged before the read began. "+
		"It is refused if the tenant's owner cannot be asked.", &huma.Schema{Type: "boolean"})
	snapshotParameter = inQuery("snapshot", "Give all the pages as of one write. Send it with each cursor too. "+
		"A cursor that was left for 30 s may be `trimmed`.", &huma.Schema{Type: "boolean"})

	listParameters = []*parameter{
		tenantParameter, prefixParameter, startParameter, endParameter, reverseParameter,
		limitParameter, cursorParameter, afterParameter, waitParameter, latestParameter, snapshotParameter,
	}
)

func readsRoute() *route {
	return &route{
		method: "POST", path: "/v1/tenants/{tenant}/reads", id: "getRecords",
		summary:    "Read up to 1,000 records, in the order asked and all after one write.",
		parameters: []*parameter{tenantParameter, afterParameter, waitParameter, latestParameter, needlessKeyParameter},
		takes:      reads{},
		gives:      ok(withHeaders(message(&pb.GetManyResponse{}), tokenHeader, unconfirmedHeader, answeredByHeader)),
		request:    postReads,
		answer:     answerReads,
	}
}

// readsBody has room for the most keys, of the greatest length, however they are spaced and escaped.
const readsBody = 7 * limits.PageItems * limits.NameLength

type reads struct {
	Keys keyNames `json:"keys" nullable:"false" minItems:"1" maxItems:"1000"`
}

type keyNames []string

func (keyNames) TransformSchema(_ huma.Registry, s *huma.Schema) *huma.Schema {
	s.Items = keySchema("order-1")
	return s
}

func (k *keyNames) decode(decoder *json.Decoder) error {
	keys, err := decodeArray[exactText](decoder, limits.PageItems, validate.TooManyKeys)
	for _, key := range keys {
		*k = append(*k, string(key))
	}
	return err
}

func postReads(in *input) *pb.Request {
	var body reads
	in.decode(readsBody, &body)
	return &pb.Request{Body: &pb.Request_GetMany{GetMany: &pb.GetManyRequest{
		Tenant: in.text(tenantParameter), Keys: body.Keys,
		After: pb.NilIfEmpty(in.text(afterParameter)), WaitMs: in.waitMs(), Latest: in.boolean(latestParameter),
	}}}
}

func answerReads(w *plain.Answer, _ *input, response *pb.Response) {
	read := response.GetGetMany()
	w.Add(tokenHeader, read.Token)
	room := make([]byte, 0, read.SizeVT()+40*len(read.Items)+100)
	respondJSON(w, http.StatusOK, appendMessage(room, read.ProtoReflect()))
}
