package rest

import (
	"net/http"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	feedCursorParameter = inQuery("cursor",
		"The `next` of the page before, from either region. Without one, every tenant starts with a `reset`.",
		textSchema(limits.FeedCursorBytes))
	feedTenantParameter = inQuery("tenant", "Only this tenant's changes.", nameSchema("acme"))
	partitionParameter  = inQuery("partition", "`I/N`: only one of N parts of the tenants. I is from 0 to N-1.",
		&huma.Schema{Type: "string", Pattern: `^[0-9]+/[0-9]+$`, Examples: []any{"0/4"}})
	fromParameter = inQuery("from", "Without a cursor: give no resets, and only later writes. The first page is empty.",
		&huma.Schema{Type: "string", Enum: []any{"now"}})
	gapParameter = inQuery("gap", "`fail` answers `trimmed` in place of a reset for writes that the logs no longer have.",
		&huma.Schema{Type: "string", Enum: []any{"reset", "fail"}})
	feedWaitParameter = inQuery("wait", "How long to wait for an item, such as `5s`. More than 30 s counts as 30 s.",
		waitParameter.Schema)
	feedLimitParameter = inQuery("limit", "The most items in the page. Any page may be short.", limitParameter.Schema)
)

func changesRoute() *route {
	return &route{
		method: "GET", path: "/v1/changes", id: "readChanges",
		summary: "Read the change feed. Whoever applies every item in order ends with exactly the store's records.",
		parameters: []*parameter{
			feedCursorParameter, feedTenantParameter, partitionParameter, fromParameter, gapParameter,
			feedWaitParameter, feedLimitParameter,
		},
		gives:   ok(withHeaders(message(&pb.ChangesResponse{}), unconfirmedHeader, answeredByHeader)),
		request: readChanges,
		answer:  answerChanges,
	}
}

func readChanges(in *input) *pb.Request {
	q := &pb.ChangesRequest{
		Cursor: in.text(feedCursorParameter), Tenant: pb.NilIfEmpty(in.text(feedTenantParameter)),
		WaitMs: in.waitMs(), Limit: in.limit(),
		FromNow: in.choice(fromParameter) == "now", FailOnGap: in.choice(gapParameter) == "fail",
	}
	if partition := in.text(partitionParameter); partition != "" {
		var err error
		q.Partition, q.Partitions, err = pb.ParsePartition(partition)
		if err != nil {
			in.refuse(validate.Invalid("%v", err))
		}
	}
	return &pb.Request{Body: &pb.Request_Changes{Changes: q}}
}

func answerChanges(w *plain.Answer, _ *input, response *pb.Response) {
	page := response.GetChanges()
	size := page.SizeVT() + 100
	for _, c := range page.Items {
		size += 120 + 20*len(c.Ops)
	}
	respondJSON(w, http.StatusOK, appendMessage(make([]byte, 0, size), page.ProtoReflect()))
}

// appendChange gives each kind its members, even those that are zero or empty.
func appendChange(b []byte, c *pb.Change) []byte {
	b = appendString(append(b, `{"kind":`...), c.Kind)
	b = appendString(append(b, `,"tenant":`...), c.Tenant)
	if c.Kind == pb.ChangeWrite || c.Kind == pb.ChangeReset {
		b = strconv.AppendUint(append(b, `,"seq":`...), c.Seq, 10)
	}
	if c.Kind == pb.ChangeWrite {
		b = strconv.AppendUint(append(b, `,"epoch":`...), c.Epoch, 10)
		b = appendString(append(b, `,"token":`...), c.Token)
		b = appendString(append(b, `,"by":`...), c.By)
	}
	if c.UnixMs != 0 {
		b = strconv.AppendInt(append(b, `,"unix_ms":`...), c.UnixMs, 10)
	}
	if c.ReplayOf != "" {
		b = appendString(append(b, `,"replay_of":`...), c.ReplayOf)
	}
	if c.Expired {
		b = append(b, `,"expired":true`...)
	}
	if c.Kind == pb.ChangeWrite || c.Kind == pb.ChangeRecords {
		b = append(b, `,"ops":[`...)
		for _, o := range c.Ops {
			b = appendOp(appendComma(b), o)
		}
		b = append(b, ']')
	}
	return append(b, '}')
}
