package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

var ages struct {
	sync.Mutex
	acked        map[string]time.Time
	times        []time.Time
	asked, stale map[time.Duration]int
	oldest       time.Duration
}

// noteLoaded reads a tenant without a token, at several ages of its last write.
func (r *run) noteLoaded(t *tenant, owner pb.Region, seq uint64) {
	acked := time.Now()
	ages.Lock()
	if ages.acked == nil {
		ages.acked, ages.asked, ages.stale = map[string]time.Time{}, map[time.Duration]int{}, map[time.Duration]int{}
	}
	ages.acked[t.name] = acked
	ages.times = append(ages.times, acked)
	ages.Unlock()
	for _, ms := range []time.Duration{500, 1000, 2000, 2500, 3000, 3500} {
		age := ms * time.Millisecond
		time.AfterFunc(age, func() {
			list := &pb.ListRequest{Tenant: t.name, Limit: 1}
			page := r.ask(context.Background(), owner, time.Second, &pb.Request{Body: &pb.Request_List{List: list}}).Response.GetList()
			if page == nil {
				return
			}
			ages.Lock()
			defer ages.Unlock()
			ages.asked[age]++
			if page.Seq < seq {
				ages.stale[age]++
			}
		})
	}
}

func noteStaleStart(t *tenant, began time.Time) {
	ages.Lock()
	defer ages.Unlock()
	ages.oldest = max(ages.oldest, began.Sub(ages.acked[t.name]))
}

func printAges() {
	ages.Lock()
	defer ages.Unlock()
	n := len(ages.times)
	fmt.Printf("STALE oldest start %v; last 1400 tenants took %v; stale by age %v of %d\n", ages.oldest, ages.times[n-1].Sub(ages.times[n-1400]), ages.stale, ages.asked[3*time.Second])
}
