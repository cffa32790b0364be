package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Ask sends one request to any node of a region and returns the finished call.
type Ask func(pb.Region, *pb.Request) *Call

const pageItems = 1000

// Settled returns nil once both regions serve under one term, with the link up and no takeover
// left to finish. Otherwise it says what is missing.
func Settled(ask Ask) error {
	_, err := backlog(ask)
	return err
}

// AtRest returns nil once the regions are settled, have nothing left to send, and have equal
// digests. Poll it after the load and the faults have ended.
func AtRest(ask Ask) error {
	events, err := backlog(ask)
	if err != nil {
		return err
	}
	east, west := ask(pb.East, digestRequest()), ask(pb.West, digestRequest())
	if events > 0 || !east.OK() || east.Response.GetDigest().GetDigest() != west.Response.GetDigest().GetDigest() {
		return fmt.Errorf("not at rest, with a backlog of %d:\n%v\n%v", events, east, west)
	}
	return nil
}

// backlog returns what two settled regions have yet to send each other.
func backlog(ask Ask) (uint64, error) {
	request := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}
	east, west := ask(pb.East, request), ask(pb.West, request.CloneVT())
	e, w := east.Response.GetStatus(), west.Response.GetStatus()
	if !settled(e) || !settled(w) || e.Term != w.Term {
		return 0, fmt.Errorf("not settled:\n%v\n%v", east, west)
	}
	return e.Link.BacklogEvents + w.Link.BacklogEvents, nil
}

func settled(s *pb.StatusResponse) bool {
	unsettled := func(shard *pb.ShardStatus) bool { return shard.State != "serving" || !shard.Settled }
	return s.GetState() == "serving" && !s.Deposed.Valid() && s.ShardsSilent == 0 && s.Link.GetUp() &&
		!slices.ContainsFunc(s.Shards, unsettled)
}

func digestRequest() *pb.Request {
	return &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
}

// Observe adds the final observations that Check needs, from both regions: tenants, records, logs,
// ledger, takeovers, losses, what the tokens of acknowledged writes now say, and digests. The cluster must
// be at rest. If it fails it adds nothing, and may be called again.
func (h *History) Observe(ask Ask) error {
	var calls []*Call
	before := digests(ask)
	var losses [len(regions)]*pb.ListLossesResponse
	for i, region := range regions {
		o := observer{ask: ask, region: region, logged: map[slot]string{}}
		o.tenants()
		o.logs()
		o.ledger()
		o.takeovers()
		losses[i] = o.do(lossesRequest()).GetListLosses()
		o.tokens(h)
		o.do(digestRequest())
		if o.err != nil {
			return o.err
		}
		calls = append(calls, o.calls...)
	}
	// Raises of the epochs come 5 s apart, so one may fall between the readings of the two regions.
	if digests(ask) != before {
		return errors.New("the cluster changed during the final observations")
	}
	// A new leader may list a loss at any time, and no digest covers that.
	if !proto.Equal(losses[0], losses[1]) {
		again := ask(regions[0], lossesRequest())
		if again.OK() && !proto.Equal(again.Response.GetListLosses(), losses[0]) {
			return errors.New("the possible losses changed during the final observations")
		}
	}
	// Nor does one cover the logs, which an expiry of keys may lengthen at any time.
	if ends := logEnds(calls, regions[0]); !maps.Equal(ends, logEnds(calls, regions[1])) {
		again := observer{ask: ask, region: regions[0], logged: map[slot]string{}}
		again.logs()
		if again.err != nil || !maps.Equal(ends, logEnds(again.calls, regions[0])) {
			return errors.New("the logs changed during the final observations")
		}
	}
	h.Calls = append(h.Calls, calls...)
	return nil
}

// logEnds returns where each log ended, when a region was last asked.
func logEnds(calls []*Call, region pb.Region) map[logName]uint64 {
	ends := map[logName]uint64{}
	for _, call := range calls {
		if page := call.Response.GetReadLog(); page != nil && call.Region == region {
			ends[logOf(call.Request.GetReadLog())] = page.End
		}
	}
	return ends
}

func lossesRequest() *pb.Request {
	return &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{}}}
}

func digests(ask Ask) (both [len(regions)]string) {
	for i, region := range regions {
		both[i] = ask(region, digestRequest()).Response.GetDigest().GetDigest()
	}
	return both
}

// An observer reads one region. After its first error it asks nothing and sees empty pages.
type observer struct {
	ask    Ask
	region pb.Region
	calls  []*Call
	logged map[slot]string // the content of each surviving write
	err    error
}

func (o *observer) do(request *pb.Request, answers ...pb.Code) *pb.Response {
	if o.err != nil {
		return nil
	}
	call := o.ask(o.region, request)
	if !call.OK() && !slices.Contains(answers, call.Code()) || call.passedOn() {
		o.err = fmt.Errorf("a final observation failed: %v", call)
		return nil
	}
	call.Final = true
	o.calls = append(o.calls, call)
	return call.Response
}

// pages calls read with each cursor in turn.
func pages(read func(cursor string) (next string)) {
	for cursor := read(""); cursor != ""; {
		cursor = read(cursor)
	}
}

// takeovers waits for a region that is still unconfirmed, and so may not yet call its last takeover complete.
func (o *observer) takeovers() {
	response := o.do(&pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}})
	incomplete := func(t *pb.Takeover) bool { return !t.Complete }
	if response.GetUnconfirmed() && slices.ContainsFunc(response.GetListTakeovers().GetItems(), incomplete) {
		o.err = fmt.Errorf("%s is not confirmed yet: %v", o.region.Name(), response)
	}
}

func (o *observer) tenants() {
	pages(func(cursor string) string {
		request := &pb.ListTenantsRequest{Cursor: cursor, Limit: pageItems}
		page := o.do(&pb.Request{Body: &pb.Request_ListTenants{ListTenants: request}}).GetListTenants()
		for _, tenant := range page.GetItems() {
			o.records(tenant.Name)
		}
		return page.GetNext()
	})
}

func (o *observer) records(tenant string) {
	pages(func(cursor string) string {
		request := &pb.ListRequest{Tenant: tenant, Cursor: cursor, Limit: pageItems}
		return o.do(&pb.Request{Body: &pb.Request_List{List: request}}).GetList().GetNext()
	})
}

func (o *observer) ledger() {
	pages(func(cursor string) string {
		request := &pb.ListStrandedRequest{Kind: pb.KindAny, Cursor: cursor, Limit: pageItems}
		return o.do(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: request}}).GetListStranded().GetNext()
	})
}

func (o *observer) logs() {
	status := o.do(&pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
	for shard := range status.GetShardCount() {
		for _, origin := range regions {
			o.log(origin, shard)
		}
	}
}

func (o *observer) log(origin pb.Region, shard uint32) {
	for after, mark := (*uint64)(nil), ""; ; {
		request := &pb.ReadLogRequest{Origin: origin, Shard: shard, After: after, Mark: mark, Limit: pageItems}
		page := o.do(&pb.Request{Body: &pb.Request_ReadLog{ReadLog: request}}).GetReadLog()
		entries := page.GetItems()
		if len(entries) == 0 {
			return
		}
		for _, entry := range entries {
			if entry.Kind == "write" && !entry.Stranded {
				o.logged[slot{entry.Tenant, entry.Epoch, entry.Seq}] = contentOf(entry.Ops)
			}
		}
		after, mark = &entries[len(entries)-1].Offset, page.Mark
	}
}

// tokens presents the token of every acknowledged write that the logs do not show as surviving, or
// that shares its slot with another, and of each tenant's last.
//
// It also presents every token from before a rollback, since a log entry of the same slot and content may then be another write:
//
//  1. A leader that is cut off appends a write, which it cannot commit.
//  2. The router retries with the next leader, which gives it the same seq and acknowledges it.
//  3. The region returns on disks from between the two, and commits the first. The second is lost, and its token must say so.
func (o *observer) tokens(h *History) {
	answers := []pb.Code{pb.Code_CODE_NOT_FOUND, pb.Code_CODE_TENANT_NOT_FOUND, pb.Code_CODE_STRANDED, pb.Code_CODE_LOST}
	if slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.Kind == LostDisks }) {
		answers = append(answers, pb.Code_CODE_NOT_CAUGHT_UP) // kept for the checker to condemn, and not waited out
	}
	probes, last := map[string]*Call{}, map[string]*Call{}
	first := map[slot]*Call{}
	for _, call := range h.Calls {
		if ack := call.Response.GetCommit(); ack != nil {
			last[call.Tenant()] = call
			at := slot{call.Tenant(), ack.Epoch, ack.Seq}
			rolledBack := slices.ContainsFunc(h.Faults, func(f *Fault) bool {
				return f.Kind == OldDisks && f.Target == writerOf(ack.Epoch).Name() && f.overlaps(call.Start, forever)
			})
			if rolledBack || o.logged[at] != contentOf(call.Request.GetCommit().Ops) {
				probes[ack.Token] = call
			}
			if rival := first[at]; rival == nil {
				first[at] = call
			} else if token := rival.Response.GetCommit().Token; token != ack.Token {
				probes[ack.Token], probes[token] = call, rival
			}
		}
	}
	for _, call := range last {
		probes[call.Response.GetCommit().Token] = call
	}
	for _, token := range slices.Sorted(maps.Keys(probes)) {
		commit := probes[token].Request.GetCommit()
		request := &pb.GetRequest{Tenant: commit.Tenant, Key: commit.Ops[0].Key, After: pb.NilIfEmpty(token)}
		o.do(&pb.Request{Body: &pb.Request_Get{Get: request}}, answers...)
	}
	for _, x := range h.Expiries {
		o.do(&pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: x.Tenant, Key: x.Keys[0], After: &x.Token}}}, answers...)
	}
}
