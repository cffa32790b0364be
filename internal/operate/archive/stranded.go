package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A backup that is taken just before a takeover may have writes which that strands. A restore would put them back
// without their idempotency keys, so a client's repeat or a replay would make them twice. So the ledger comes first.

// ErrSavedStranded means that a backup has stranded writes on which nobody has decided.
var ErrSavedStranded = errors.New("the backup has writes that a takeover has stranded, and a repeat or a replay " +
	"would make them twice after a restore")

// parting returns the change of epoch from which a tenant's order may not be the saved one, or nil. A takeover may have
// stranded the last saved writes, or even their epoch, and given their seqs to others.
func (saved *line) parting(t *pb.Tenant) *pb.EpochChange {
	next := slices.IndexFunc(t.History, func(change *pb.EpochChange) bool { return change.Epoch > saved.Epoch })
	if next > 0 && t.History[next-1].Epoch != saved.Epoch {
		next--
	}
	if next < 0 || t.History[next].AfterSeq >= saved.Seq {
		return nil
	}
	return t.History[next]
}

// lastSavedSeq returns a write up to which a tenant's order is the saved one.
func (saved *line) lastSavedSeq(t *pb.Tenant) uint64 {
	if change := saved.parting(t); change != nil {
		return change.AfterSeq
	}
	return saved.Seq
}

// lastInForce is lastSavedSeq with what judgeStranded has found. It is zero unless the tenant is the saved one.
func (g *goal) lastInForce(t *pb.Tenant) uint64 {
	switch {
	case !g.inPlace:
		return 0
	case g.parting != nil:
		return min(g.parting.AfterSeq, g.own.lastSavedSeq(t))
	}
	return g.own.lastSavedSeq(t)
}

// judgeStranded returns an obstacle to a restore in place, or nil.
func (c Cluster) judgeStranded(ctx context.Context, g *goal, taken time.Time) error {
	parting := g.own.parting(g.present)
	if history := g.present.History; len(history) > 0 && history[0].Epoch > g.own.Epoch {
		// The history does not reach back, so only the token tells whether the orders parted, and nothing tells where.
		if _, err := c.atOwner(ctx, g.own.Tenant, g.own.Token); err != nil {
			parting = &pb.EpochChange{UnixMs: math.MaxInt64}
		}
	}
	if parting == nil {
		return nil
	}
	g.parting = parting
	inForce := parting.AfterSeq
	if parting.UnixMs <= taken.UnixMilli() && g.present.Seq > inForce {
		g.shortfall = fmt.Errorf("%w: they are of a region that had been taken over by then, and lack the "+
			"survivor's writes from seq %d on", ErrUndoesWrite, inForce+1)
	}
	var open []string
	request := &pb.ListStrandedRequest{
		Tenant: &g.own.Tenant, State: pb.StrandedState_STRANDED_STATE_OPEN, Limit: limits.PageItems,
	}
	for more := true; more; more = request.Cursor != "" {
		response, err := c.Client.Do(ctx, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: request}})
		if err != nil {
			return fmt.Errorf("its ledger cannot be read: %w", err)
		}
		page := response.GetListStranded()
		if !page.Complete && !hasMovedSince(g.present, parting) {
			return fmt.Errorf("%w; wait until the other region has rejoined, or restore a copy with --as",
				ErrSavedStranded)
		}
		for _, item := range page.Items {
			if item.Epoch <= g.own.Epoch && inForce < item.Seq && item.Seq <= g.own.Seq {
				open = append(open, item.Id)
			}
		}
		request.Cursor = page.Next
	}
	if len(open) > 0 {
		return fmt.Errorf("%w; replay these first, by force if need be: %s", ErrSavedStranded, strings.Join(open, " "))
	}
	g.note("it gets its saved writes %d to %d, which may have been stranded or lost; "+
		"unless one was replayed, its repeat is a new write", inForce+1, g.own.Seq)
	return nil
}

// hasMovedSince shows that a takeover's stranded writes have all been filed, since no tenant moves before the rejoin.
func hasMovedSince(t *pb.Tenant, takeover *pb.EpochChange) bool {
	return slices.ContainsFunc(t.History, func(change *pb.EpochChange) bool {
		return change.Epoch > takeover.Epoch && change.Cause == "move"
	})
}
