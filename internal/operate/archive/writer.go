package archive

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// writer is what the tenants of one import or restore share. It is safe from any goroutine.
type writer struct {
	Cluster
	held, sent window
	done       counter
	made       receipts
	// nodeAhead is how far a node's calendar is ahead of this machine's, once one has been asked.
	nodeAhead atomic.Pointer[time.Duration]
}

func (c Cluster) newWriter() *writer {
	return &writer{
		Cluster: c, held: newWindow(heldBytes), sent: newWindow(sentBytes), done: counter{progress: c.Progress},
	}
}

// commit makes one, counts it and keeps its receipt.
func (w *writer) commit(
	ctx context.Context, tenant string, ops []*pb.Op, options ...client.WriteOption,
) (*pb.CommitResponse, error) {
	var changed Totals
	bytes := 0
	for _, op := range ops {
		bytes += len(op.Key) + len(op.Value)
		switch op.Verb() {
		case "delete":
			changed.Deleted++
		case "put":
			changed.Records++
		}
	}
	bytes = max(bytes, len(ops)*recordBytes)
	if err := w.sent.enter(ctx, bytes); err != nil {
		return nil, err
	}
	defer w.sent.leave(bytes)
	saved, err := w.Client.Commit(ctx, tenant, ops, options...)
	if err != nil {
		return nil, err
	}
	w.made.keep(tenant, saved)
	w.done.add(changed)
	return saved, nil
}

func (w *writer) commitTo(
	ctx context.Context, t *pb.Tenant, ops []*pb.Op, options ...client.WriteOption,
) (saved *pb.CommitResponse, err error) {
	err = w.underEpoch(ctx, t, func(epoch uint64) (err error) {
		saved, err = w.commit(ctx, t.Name, ops, append(options, client.Epoch(epoch))...)
		return err
	})
	return saved, err
}

// put commits the operations, in halves if need be: only the cluster knows how much they replace. It returns the answer
// to the last commit.
func (w *writer) put(ctx context.Context, tenant *pb.Tenant, ops []*pb.Op) (*pb.CommitResponse, error) {
	saved, err := w.commitTo(ctx, tenant, ops)
	half := len(ops) / 2
	if !errors.Is(err, client.ErrTooLarge) || half == 0 {
		return saved, err
	}
	if _, err := w.put(ctx, tenant, ops[:half]); err != nil {
		return nil, err
	}
	return w.put(ctx, tenant, ops[half:])
}

// underEpoch has a write name the tenant's epoch, which no later tenant of its name can have.
func (w *writer) underEpoch(ctx context.Context, t *pb.Tenant, write func(epoch uint64) error) error {
	err := write(max(t.Epoch, w.made.lastEpoch(t.Name)))
	for errors.Is(err, client.ErrStaleEpoch) {
		t, err = w.again(ctx, t)
		if err != nil {
			return err
		}
		err = write(t.Epoch)
	}
	return err
}
