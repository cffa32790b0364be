package bench

import (
	"cmp"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/results"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// answerTimeout is how long a buyer waits, the client's retries included.
const answerTimeout = 5 * time.Second

// operation is what reads and writes have in common.
type operation struct {
	run      *run
	tenant   *tenant
	intended time.Duration
	region   pb.Region
	// bystander marks a tenant that is not hot in a phase that has some.
	bystander bool
	// batch marks a commit of several records.
	batch bool
}

func (o *operation) remote() bool { return o.region != o.tenant.owner() }

// send hands a request to the target, with the buyer's region as the one to prefer. Going around a
// region that fails is the client's business: the generator does not know of any fault.
func (o *operation) send(request *pb.Request, done func(client.Result)) {
	o.run.unanswered.Add(1)
	o.run.Buyers.Send(client.Call{
		Request: request, Prefer: o.region, Timeout: answerTimeout, Borrows: true, Done: done,
	})
}

// answeredIn returns the region that answered. A target that has only one way to go does not say.
func (o *operation) answeredIn(result client.Result) pb.Region {
	return cmp.Or(result.Region, o.region)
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
		series: series, intended: o.intended, answered: o.run.now(), outcome: how, code: code,
		bystander: o.bystander, batch: o.batch,
	})
}
