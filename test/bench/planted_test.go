package bench

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// lie is a wrong behaviour, planted between the generator and an honest cluster.
type lie struct {
	name string
	// evidence is what the generator must say.
	evidence string
	request  func(honest bench.Target, r *pb.Request)
	answer   func(r *pb.Request, result *client.Result)
}

func lies() []lie {
	var firstSeen sync.Map
	var unique atomic.Int64
	return []lie{
		{name: "a stale document", evidence: "showed the", answer: func(r *pb.Request, result *client.Result) {
			if got := result.Response.GetGet(); got != nil {
				first, _ := firstSeen.LoadOrStore(r.Tenant()+r.GetGet().Key, slices.Clone(got.Value))
				got.Value = first.([]byte)
			}
		}},
		{name: "a document from the future", evidence: "showed the document of write", answer: func(_ *pb.Request, result *client.Result) {
			if got := result.Response.GetGet(); got != nil {
				got.Seq = max(got.Seq-1, 1)
			}
		}},
		{name: "another key's document", evidence: "belongs under another key", request: func(_ bench.Target, r *pb.Request) {
			if get := r.GetGet(); get != nil {
				get.Key = "order-999999995"
			}
		}},
		{name: "a missing record", evidence: "showed no document", answer: func(_ *pb.Request, result *client.Result) {
			if got := result.Response.GetGet(); got != nil {
				*result = client.Result{Err: &pb.Error{Code: pb.Code_CODE_NOT_FOUND, Epoch: got.Epoch, Seq: got.Seq}}
			}
		}},
		{name: "a list that skips a record", evidence: "showed no document", answer: func(_ *pb.Request, result *client.Result) {
			if page := result.Response.GetList(); len(page.GetItems()) > 2 {
				page.Items = slices.Delete(page.Items, 1, 2)
			}
		}},
		{name: "a list that ends early", evidence: "showed no document", answer: func(_ *pb.Request, result *client.Result) {
			if page := result.Response.GetList(); len(page.GetItems()) > 2 {
				page.Items, page.Next = page.Items[:2], ""
			}
		}},
		{name: "a list out of order", evidence: "out of place", answer: func(_ *pb.Request, result *client.Result) {
			slices.Reverse(result.Response.GetList().GetItems())
		}},
		{name: "an ignored token", evidence: "a read after the token", request: func(_ bench.Target, r *pb.Request) {
			if get := r.GetGet(); get != nil {
				get.After = nil
			}
		}},
		{name: "an ignored condition", evidence: "its condition was", request: func(_ bench.Target, r *pb.Request) {
			for _, op := range r.GetCommit().GetOps() {
				op.IfMatch = nil
			}
		}},
		{name: "a condition that fails for no reason", evidence: "no write had changed it", request: func(_ bench.Target, r *pb.Request) {
			for _, op := range r.GetCommit().GetOps() {
				op.IfAbsent, op.IfMatch = op.IfAbsent || op.GetIfMatch() != "", nil
			}
		}},
		{name: "a repeat that is applied", evidence: "and its repeat at", request: func(_ bench.Target, r *pb.Request) {
			if commit := r.GetCommit(); commit != nil {
				commit.IdempotencyKey = new(fmt.Sprint(commit.GetIdempotencyKey(), unique.Add(1)))
			}
		}},
		{name: "a gap in the order", evidence: "has a gap", request: func(honest bench.Target, r *pb.Request) {
			if commit := r.GetCommit(); len(commit.GetOps()) > 1 {
				extra := &pb.CommitRequest{Tenant: commit.Tenant, Ops: []*pb.Op{{Key: "absent"}}}
				honest.Send(client.Call{Request: &pb.Request{Body: &pb.Request_Commit{Commit: extra}}, Done: func(client.Result) {}})
			}
		}},
		{name: "one seq for two writes", evidence: "already taken", answer: func(r *pb.Request, result *client.Result) {
			if ack := result.Response.GetCommit(); ack != nil && ack.Seq > 10 {
				ack.Seq &^= 1
			}
		}},
		{name: "half of a batch lost", evidence: "at the end", request: func(_ bench.Target, r *pb.Request) {
			if commit := r.GetCommit(); len(commit.GetOps()) > 1 {
				commit.Ops = commit.Ops[:1]
			}
		}},
		{name: "regions that differ", evidence: "the digests differ", answer: func(_ *pb.Request, result *client.Result) {
			if digest := result.Response.GetDigest(); digest != nil {
				digest.Digest += result.Region.Name()
			}
		}},
	}
}

type liar struct {
	lie
	honest bench.Target
}

func (l liar) Send(call client.Call) {
	if strings.HasPrefix(call.Request.GetCommit().GetIdempotencyKey(), "load-") {
		l.honest.Send(call)
		return
	}
	request, done := call.Request.CloneVT(), call.Done
	if l.request != nil {
		l.request(l.honest, request)
	}
	call.Request, call.Done = request, func(result client.Result) {
		if l.answer != nil {
			l.answer(request, &result)
		}
		done(result)
	}
	l.honest.Send(call)
}

func TestPlantedWrongAnswersAreCaught(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	for seed, lie := range lies() {
		t.Run(lie.name, func(t *testing.T) {
			config := connect(t, c, fmt.Sprintf(`{"name": "planted", "seed": %d, "tenants": 1, "records_per_tenant": 20, "phases": [
				{"seconds": 1, "writes_per_s": 200, "reads_per_s": 300, "remote_write_share": 0.3, "retry_share": 0.05,
				 "write_mix": {"update": 4, "conditional_update": 4, "insert": 1, "delete": 1, "batch": 2},
				 "read_mix": {"get": 6, "get_with_token": 1, "list": 1}}]}`, seed))
			config.Target = liar{lie, config.Target}
			raw, err := bench.Run(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			if evidence := strings.Join(raw.Verdict.Evidence, "\n"); raw.Verdict.Err() == nil || !strings.Contains(evidence, lie.evidence) {
				t.Errorf("the verdict is %v, and the evidence does not say %q:\n%s", raw.Verdict.Err(), lie.evidence, evidence)
			}
		})
	}
}

func TestAnAlarmThatNoFaultExplainsFailsTheRun(t *testing.T) {
	t.Parallel()
	config := connect(t, harness.Start(t, local.Options{}), `{"name": "alarmed", "tenants": 1, "records_per_tenant": 5,
		"phases": [{"seconds": 2, "writes_per_s": 20, "reads_per_s": 20, "events": [{"at_s": 0, "do": "cut"}]}]}`)
	var written atomic.Bool
	config.Target = liar{lie{answer: func(r *pb.Request, result *client.Result) {
		if r.GetCommit() != nil {
			written.Store(true)
		}
		if status := result.Response.GetStatus(); status != nil && written.Load() {
			status.Alarms = append(status.Alarms, "tenants_in_transit: planted", "possible_loss: planted")
		}
	}}, config.Target}
	raw, err := bench.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if err := raw.Verdict.Err(); err == nil || !strings.HasSuffix(err.Error(), "possible_loss: planted") {
		t.Errorf("the verdict is %v, and the unexplained alarms are %q", err, raw.Verdict.UnexplainedAlarms)
	}
}

// A read with no token may be 3 s old, and a run may begin sooner than that after the last write (bug 2000).
func TestARunDoesNotStartFromAnOldRead(t *testing.T) {
	t.Parallel()
	config := connect(t, harness.Start(t, local.Options{}), `{"name": "lagging", "tenants": 1, "records_per_tenant": 5,
		"phases": [{"seconds": 1, "writes_per_s": 50, "reads_per_s": 0}]}`)
	passes(t, config)
	var lists atomic.Int32
	config.Target = liar{lie{answer: func(r *pb.Request, result *client.Result) {
		if found := result.Response.GetTenant(); found != nil && !r.Latest() {
			found.Seq = 1
		}
		if page := result.Response.GetList(); page != nil && r.Token() == "" && lists.Add(1) <= 2 {
			page.Seq = 1
		}
	}}, config.Target}
	passes(t, config)
}
