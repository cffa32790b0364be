package rest

import (
	"encoding/json"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func reconcilingRoutes() []*route {
	return []*route{{
		method: "GET", path: "/v1/stranded/summary", id: "summarizeStranded",
		summary:    "Count each tenant's open writes, and those of them that would replay without force.",
		parameters: []*parameter{tenantFilterParameter, limitParameter, cursorParameter},
		gives:      ok(message(&pb.SummarizeStrandedResponse{})),
		request:    summarizeStranded,
	}, {
		method: "POST", path: "/v1/stranded/replays", id: "replayStranded",
		summary:    "Replay every clean write, each tenant's in order. Send it to either region.",
		parameters: []*parameter{replaysKeyParameter},
		takes:      replays{},
		gives:      map[int]shape{http.StatusAccepted: message(&pb.Operation{})},
		request:    postReplays,
	}}
}

var replaysKeyParameter = inHeader("Idempotency-Key", "Not needed: no write is replayed twice, whatever the key.",
	needlessKeyParameter.Schema)

func summarizeStranded(in *input) *pb.Request {
	return &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: &pb.SummarizeStrandedRequest{
		Tenant: pb.NilIfEmpty(in.text(tenantFilterParameter)), Cursor: in.text(cursorParameter), Limit: in.limit(),
	}}}
}

type replays struct {
	Tenant onlyTenant `json:"tenant,omitempty" doc:"Only this tenant's writes."`
}

// onlyTenant is never empty or null, which would widen a replay that was meant for one tenant to them all.
type onlyTenant string

func (onlyTenant) Schema(huma.Registry) *huma.Schema { return nameSchema("acme") }

func (t *onlyTenant) UnmarshalJSON(value []byte) error {
	if json.Unmarshal(value, (*string)(t)) != nil || *t == "" {
		return validate.Invalid(`"tenant" cannot be %.50s; give a name, or leave it out for every tenant`, value)
	}
	return nil
}

func postReplays(in *input) *pb.Request {
	var body replays
	in.decode(smallBody, &body)
	request := &pb.ReplayStrandedRequest{Tenant: pb.NilIfEmpty(string(body.Tenant))}
	return &pb.Request{Body: &pb.Request_ReplayStranded{ReplayStranded: request}}
}

type itemIDs []string

func (itemIDs) TransformSchema(_ huma.Registry, s *huma.Schema) *huma.Schema {
	s.Items = idSchema()
	return s
}

func (i *itemIDs) decode(decoder *json.Decoder) (err error) {
	*i, err = decodeArray[string](decoder, limits.CommitResolves, validate.TooManyResolves)
	if err == nil && len(*i) == 0 {
		return validate.Invalid(`"resolves" is empty; give it an id or leave it out`)
	}
	return err
}
