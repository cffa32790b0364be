package rival

import (
	"context"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// sendGap is the least time between two batches on a connection, as in Homeport's client.
	sendGap     = time.Millisecond
	mostInBatch = 512
	// Beyond these, a connection refuses as overloaded.
	writesQueued = 1024
	readsQueued  = 8192
)

// Kind says what a statement's arguments and rows are.
type Kind int

const (
	// Create takes a tenant and its epoch.
	Create Kind = iota
	// Write takes those, an idempotency key, the keys, their documents, and a condition on the first key: nil for none,
	// 0 for absent, or else the ETag. An empty document is a delete. It gives its seq, or nil if the condition fails.
	Write
	// Get takes a tenant and a key. It gives the tenant's seq, and the record's seq and document.
	Get
	// List takes a tenant, a start, an end and a limit. Each row is as for Get, with the key. There is at least one.
	List
	// Status gives "t" if the link is up, and how many of East's writes and of West's the region has.
	Status
	// Digest gives a hash of the region's records, and their count.
	Digest
)

// Statement is one query of an owner's data, and what to do with its rows, which are in text form.
type Statement struct {
	Kind  Kind
	Owner pb.Region
	Args  []any
	Rows  func([][][]byte)
	call  *client.Call // told of a failure
}

// Conn is a connection to one region.
type Conn interface {
	// Exchange runs a batch, and returns how many of its statements were answered. A write is answered once it is durable.
	Exchange(batch []Statement) (done int, err error)
	Close()
}

// pipeline sends all its waiting statements in one packet.
type pipeline struct {
	conn  Conn
	queue chan Statement
}

func (p *pipeline) enqueue(s Statement) {
	select {
	case p.queue <- s:
	default:
		s.call.Done(client.Result{Err: pb.Errorf(pb.Code_CODE_OVERLOADED, "the connection's queue is full")})
	}
}

func (p *pipeline) serve(ctx context.Context) {
	defer p.conn.Close()
	for last := time.Now(); ; {
		var batch []Statement
		select {
		case <-ctx.Done():
			return
		case s := <-p.queue:
			batch = append(batch, s)
		}
		time.Sleep(sendGap - time.Since(last))
		for last = time.Now(); len(batch) < mostInBatch && len(p.queue) > 0; {
			batch = append(batch, <-p.queue)
		}
		done, err := p.conn.Exchange(batch)
		for _, s := range batch[done:] {
			s.call.Done(client.Result{Err: pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "%v", err)})
		}
	}
}
