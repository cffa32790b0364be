package rival

import (
	"sync"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// growth follows one region's writes into the other.
type growth struct {
	sync.Mutex
	// pending is the counts that the origin has shown and the other region has not reached, and when.
	pending  []count
	received uint64
}

type count struct {
	writes uint64
	at     time.Time
}

// wrote notes the origin's count, and returns its backlog.
func (g *growth) wrote(writes uint64) uint64 {
	g.Lock()
	defer g.Unlock()
	g.pending = append(g.pending, count{writes, time.Now()})
	return writes - min(writes, g.received)
}

// reached notes the other region's count, and returns its lag.
func (g *growth) reached(writes uint64) time.Duration {
	g.Lock()
	defer g.Unlock()
	for g.received = writes; len(g.pending) > 0 && g.pending[0].writes <= writes; {
		g.pending = g.pending[1:]
	}
	if len(g.pending) == 0 {
		return 0
	}
	return time.Since(g.pending[0].at)
}

func (t *Target) status(call *client.Call) {
	here, there := call.Prefer, call.Prefer.Other()
	t.regions[here].admin.enqueue(Statement{Status, here, nil, func(rows [][][]byte) {
		row := rows[0] // the regions' numbers are also their columns
		status := &pb.StatusResponse{Region: here, State: "serving", Link: &pb.Link{
			Up:            string(row[0]) == "t",
			BacklogEvents: t.logs[here].wrote(number(row[here])),
			LagSeconds:    t.logs[there].reached(number(row[there])).Seconds(),
		}}
		call.Done(client.Result{Response: &pb.Response{Body: &pb.Response_Status{Status: status}}})
	}, call})
}

func (t *Target) digest(call *client.Call) {
	t.regions[call.Prefer].readers[0].enqueue(Statement{Digest, call.Prefer, nil, func(rows [][][]byte) {
		digest := &pb.DigestResponse{Digest: string(rows[0][0]), Records: number(rows[0][1])}
		call.Done(client.Result{Response: &pb.Response{Body: &pb.Response_Digest{Digest: digest}}})
	}, call})
}
