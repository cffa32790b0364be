package bench

import (
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/results"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// answerTimeout is how long a buyer waits on one region, the client's retries included.
const answerTimeout = 5 * time.Second

// operation is what reads and writes have in common.
type operation struct {
	run      *run
	tenant   *tenant
	intended time.Duration
	region   pb.Region
	// bystander marks a tenant that is not hot in a phase that has some.
	bystander bool
	// moved says that its first region went down, and it was sent again to the other.
	moved bool
}

func (o *operation) far() bool { return o.region != o.tenant.owner() }

// send hands a request to the target. A hopeless one, which the promises say will be refused, is
// sent only once: a buyer who is told that the link is down does not keep asking.
func (o *operation) send(request *pb.Request, hopeless bool, done func(client.Result)) {
	o.run.unanswered.Add(1)
	o.run.Target.Send(client.Call{Request: request, Prefer: o.region, Pinned: true, Once: hopeless, Timeout: answerTimeout, Done: done})
}

// moveOn turns to the other region if the operation failed because its own is down.
func (o *operation) moveOn(refusal *pb.Error) bool {
	if o.moved || !refusal.Code.Passing() || o.run.avoidDown(o.region) == o.region {
		return false
	}
	o.region, o.moved = o.region.Other(), true
	return true
}

// refuse records the operation's last refusal. Most cost only time, but nothing that the generator
// sends is invalid or unknown.
func (o *operation) refuse(series results.Series, refusal *pb.Error) {
	switch refusal.Code {
	case pb.Code_CODE_INVALID, pb.Code_CODE_TENANT_NOT_FOUND, pb.Code_CODE_NOT_FOUND, pb.Code_CODE_TOO_LARGE,
		pb.Code_CODE_STALE_EPOCH, pb.Code_CODE_IDEMPOTENCY_MISMATCH, pb.Code_CODE_PRECONDITION_FAILED, pb.Code_CODE_LOST:
		o.run.wrong(o.tenant, "a %s in %s was refused: %v", series, o.region.Name(), refusal)
	}
	o.record(series, refused, codeNames[refusal.Code])
}

var codeNames = func() map[pb.Code]string {
	names := map[pb.Code]string{}
	for code := range pb.Code_name {
		names[pb.Code(code)] = pb.Code(code).Name()
	}
	return names
}()

func (o *operation) record(series results.Series, how outcome, code string) {
	o.run.recorder.add(o.tenant.rank, sample{
		series: series, intended: o.intended, answered: o.run.now(), outcome: how, code: code, bystander: o.bystander,
	})
}
