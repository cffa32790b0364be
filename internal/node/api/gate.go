package api

import (
	"hash/maphash"
	"runtime"
	"sync"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// gates bound each kind of work on its own, so that one kind cannot crowd out another: reads that
// wait for a token during a cut do not stop plain reads, and no flood of data stops an operator.
type gates struct {
	// work holds a data request until the backend has taken it. That is all of a local read, so a
	// queue here means that the node lacks processor or disk time.
	work *gate
	// These hold a request until it is answered.
	reads, waits, writes, control *gate
	// uploads holds a large HTTP body while it arrives.
	uploads *gate

	seed maphash.Seed
}

// unitBytes of documents weigh as much as one small request.
const unitBytes = 4 << 10

// mostBatches is as many as the gates can have admitted for the workers, but for pings.
const mostBatches = 1 << 16

func newGates() gates {
	return gates{
		work:    &gate{name: "work", limit: min(512*runtime.GOMAXPROCS(0), 2048), ceiling: 16384},
		reads:   &gate{name: "reads", limit: 16384, ceiling: 32768},
		waits:   &gate{name: "waits", limit: 16384, ceiling: 32768},
		writes:  &gate{name: "writes", limit: 8192, ceiling: 16384},
		control: &gate{name: "control", limit: 1024, ceiling: 1024},
		uploads: &gate{name: "uploads", limit: 32768, ceiling: 32768},
		seed:    maphash.MakeSeed(),
	}
}

func (g *gates) all() []*gate {
	return []*gate{g.work, g.reads, g.waits, g.writes, g.control, g.uploads}
}

func (g *gates) pendingFor(request *pb.Request) (_ *gate, weight int) {
	switch body := request.Body.(type) {
	case *pb.Request_Commit:
		return g.writes, 1 + body.Commit.SizeVT()/unitBytes
	case *pb.Request_CreateTenant, *pb.Request_Resolve:
		return g.writes, 1
	case *pb.Request_Get, *pb.Request_List, *pb.Request_GetTenant, *pb.Request_ListTenants, *pb.Request_ListStranded:
		if request.Token() == "" {
			return g.reads, 1
		}
		return g.waits, 1
	case *pb.Request_ReadLog:
		return g.waits, 1
	}
	return g.control, 1 + request.SizeVT()/(16*unitBytes)
}

// share stands for a tenant. Tenants are hashed to shares, differently on every node, so that a
// gate needs no memory for each and a tenant is seldom taken for a flooding one.
type share uint16

const shares = 4096

func (g *gates) shareOf(tenant string) share { return share(maphash.String(g.seed, tenant) % shares) }

// burstTime is how long a gate may be over its limit before it sheds.
const burstTime = 100 * time.Millisecond

// gate bounds the weight of the requests inside it, fairly between tenants.
//
// Under its limit it admits all. Over it, a burst such as follows a short stall is still admitted,
// up to the ceiling; but once the queue stands, only a tenant that holds less than an equal part of
// the limit is. So a flood is shed at the expense of whoever floods. Twice the ceiling is never passed.
type gate struct {
	name           string
	limit, ceiling int

	mu                 sync.Mutex
	held               [shares]int32
	total, holders     int
	overSince, overTil time.Time // the latest stretch in which it was over its limit, but for short dips
}

func (g *gate) enter(who share, weight int, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.total >= g.limit {
		if now.Sub(g.overTil) > burstTime {
			g.overSince = now
		}
		g.overTil = now
		standing := g.total >= g.ceiling || now.Sub(g.overSince) > burstTime
		if standing && int(g.held[who])*g.holders >= g.limit || g.total+weight > 2*g.ceiling {
			return false
		}
	}
	if g.held[who] == 0 {
		g.holders++
	}
	g.held[who] += int32(weight)
	g.total += weight
	return true
}

func (g *gate) leave(who share, weight int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.total -= weight
	g.held[who] -= int32(weight)
	if g.held[who] == 0 {
		g.holders--
	}
}

func (g *gate) inside() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return float64(g.total)
}
