// Package overload gives real processes far more writes than they can do.
package overload

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

const (
	tenants = 40
	// Each flooder waits for its answer, so that the flood suits any machine, and together they have
	// millions of records waiting. The requests are small, so that no limit on bytes is what helps.
	flooders = 12_000
	records  = 200
)

func shop(i int) string { return fmt.Sprint("shop-", i%tenants) }

// flood writes to East until the function that it returns is called, which counts the outcomes.
func flood(cl *client.Client) (stop func() map[pb.Code]int) {
	ops := make([]*pb.Op, records)
	for i := range ops {
		ops[i] = &pb.Op{Key: fmt.Sprint(i), Value: []byte("1")}
	}
	var (
		mu       sync.Mutex
		outcomes = map[pb.Code]int{}
		stopping atomic.Bool
		flooding sync.WaitGroup
	)
	for i := range flooders {
		request := &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: shop(i), Ops: ops}}}
		flooding.Go(func() {
			ended := make(chan pb.Code, 1)
			for !stopping.Load() {
				cl.Send(client.Call{Request: request, Pinned: true, Once: true, Timeout: time.Minute, Done: func(r client.Result) { ended <- r.Err.GetCode() }})
				code := <-ended
				mu.Lock()
				outcomes[code]++
				mu.Unlock()
				if code != pb.Code_CODE_UNSPECIFIED {
					time.Sleep(time.Second) // as the refusal asks
				}
			}
		})
	}
	return func() map[pb.Code]int {
		stopping.Store(true)
		flooding.Wait()
		return outcomes
	}
}

// During a cut only the witness renews East's lease, and only if East's directory gets its turn.
func TestAFloodDuringACutIsShedAndCostsNoLease(t *testing.T) {
	harness.Binary(t) // while every core may build it
	harness.Flood(t, harness.BookAhead(t, 6, 2)[1])
	c := harness.Start(t, local.Options{Shards: 48})
	c.WatchAlarms(cause.Cut)
	cl, ctx := c.Client(), t.Context()
	east, west := cl.In(pb.East), cl.In(pb.West)
	for i := range tenants {
		_, err := east.CreateTenant(ctx, shop(i), pb.East)
		c.Must(err)
	}
	_, err := east.CreateTenant(ctx, "quiet", pb.East)
	c.Must(err)

	c.Must(c.Cut())
	stop, acknowledged := flood(c.Client()), 0
	quiet := &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "quiet", Ops: []*pb.Op{{Key: "k", Value: []byte("1")}}}}}
	for end := time.Now().Add(2 * lease.Longest.Silence()); time.Now().Before(end); acknowledged++ {
		ended := make(chan client.Result, 1)
		east.Send(client.Call{Request: quiet, Once: true, Done: func(r client.Result) { ended <- r }})
		if result := <-ended; result.Err != nil {
			t.Errorf("after %d writes, a tenant that sends one at a time was refused: %v", acknowledged, result.Err)
			break
		}
	}
	outcomes := stop()
	t.Logf("the flood: %v; the quiet tenant: %d writes", outcomes, acknowledged)
	served := outcomes[pb.Code_CODE_UNSPECIFIED]
	if served == 0 || outcomes[pb.Code_CODE_OVERLOADED] == 0 || len(outcomes) != 2 {
		t.Errorf("each of the flood's writes should be served or shed: %v", outcomes)
	}

	c.Must(c.Heal())
	harness.Eventually(t, "West has every acknowledged write, and none that was shed", func() error {
		var written uint64
		for tenant, err := range west.Tenants(ctx, pb.East) {
			if err != nil {
				return err
			}
			written += tenant.Seq
		}
		if written != uint64(served+acknowledged) {
			return fmt.Errorf("it has %d writes of East's tenants, not %d", written, served+acknowledged)
		}
		return nil
	})
	status, err := west.Status(ctx, &pb.StatusRequest{})
	if err != nil || status.Term != 1 {
		t.Error(errors.Join(err, fmt.Errorf("West is in term %d", status.GetTerm())))
	}
}
