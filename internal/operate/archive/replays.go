package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/internal/edit"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A write may have been acknowledged before a backup's time, stranded, and made again from the ledger after that time.
// The backup lacks it, and its item is closed. So a restore makes it once more, on the saved records, before it
// compares those with the tenant's. If they do not allow that, it names the item and fails.
//
// That takes the saved tenant's ledger. Where that is gone, the restore names the replays that an archive has.

// ErrUndoesWrite means that a restored tenant may lack a write that was acknowledged before the backup's time.
var ErrUndoesWrite = errors.New("the restored records may lack a write that was acknowledged before their time")

// Replay is the write that made a stranded one again.
type Replay struct {
	// Item is the stranded write's id.
	Item       string
	Epoch, Seq uint64
	// Time is as `restore --at` takes it.
	Time string
}

// errLacksReplays names some, for a tenant that has no ledger to keep them by.
func errLacksReplays(replays []Replay) error {
	var named []string
	for _, r := range replays {
		named = append(named, fmt.Sprintf("%s (seq %d, at %s)", r.Item, r.Seq, r.Time))
	}
	return fmt.Errorf("%w, stranded, and replayed later; `homeport history` shows a record's replays, and a copy as of "+
		"a replay's time has it; make each again that the records lack: %s", ErrUndoesWrite, strings.Join(named, ", "))
}

// nameLaterReplays takes an archive's, and follows amend. A copy is only for looking at, so it gets a note.
func (g *goal) nameLaterReplays(savedName string, replays []Replay) {
	inLedger := g.remadeIDs()
	replays = slices.DeleteFunc(slices.Clone(replays), func(r Replay) bool { return inLedger[r.Item] })
	switch {
	case g.inPlace || len(replays) == 0:
	case g.own.Tenant == savedName:
		g.shortfall = errors.Join(g.shortfall, errLacksReplays(replays))
	default:
		g.note("%v", errLacksReplays(replays))
	}
}

func (g *goal) remadeIDs() map[string]bool {
	ids := map[string]bool{}
	for _, item := range g.remade {
		ids[item.Id] = true
	}
	return ids
}

// nameReplaysMeanwhile comes after a restore's last write. It returns an error for each tenant whose ledger has made an
// earlier write again since Foresee read it, as a bulk replay does with no client. The restore may have undone that.
func (c Cluster) nameReplaysMeanwhile(ctx context.Context, b *Backup, goals map[string]*goal) []error {
	if c.hasUndoneNothing(ctx) {
		return nil
	}
	names := slices.Sorted(maps.Keys(goals))
	failures := make([]error, len(names))
	var listing errgroup.Group
	listing.SetLimit(listingsAtOnce)
	for i, name := range names {
		if g := goals[name]; g.present != nil && g.own.Tenant == name {
			listing.Go(func() error {
				if err := c.nameUnforeseen(ctx, g, b.Taken.UnixMilli()); err != nil {
					failures[i] = fmt.Errorf("tenant %s: %w", name, err)
				}
				return nil
			})
		}
	}
	_ = listing.Wait() // They are in failures.
	return failures
}

func (c Cluster) nameUnforeseen(ctx context.Context, g *goal, takenUnixMs int64) error {
	owned, err := c.again(ctx, g.present)
	if err != nil {
		return err
	}
	items, err := c.ownerOf(owned).remadeSince(ctx, g, takenUnixMs)
	foreseen := g.remadeIDs()
	var ids []string
	for _, item := range items {
		if !foreseen[item.Id] {
			ids = append(ids, item.Id)
		}
	}
	if len(ids) == 0 {
		return err
	}
	return fmt.Errorf("%w, and was replayed while the command ran; run it again once the replays have ended, "+
		"which keeps them: %s", ErrUndoesWrite, strings.Join(ids, " "))
}

// listingsAtOnce of the ledger are asked for, since each may take megabytes of a node's memory.
const listingsAtOnce = 2

// remadeSince returns a tenant's stranded writes from before a time that were made again after it, in that order.
// An item whose retry came before the rejoin is closed only then, so its date is not enough.
func (c Cluster) remadeSince(ctx context.Context, g *goal, unixMs int64) (items []*pb.StrandedWrite, _ error) {
	saved := g.lastInForce(g.present)
	for _, state := range []pb.StrandedState{replayed, pb.StrandedState_STRANDED_STATE_SUPERSEDED} {
		for item, err := range c.Client.Stranded(ctx, g.own.Tenant, state) {
			if err != nil {
				return nil, fmt.Errorf("its ledger cannot be read: %w", err)
			}
			isRetry := func(of *pb.StrandedWrite) bool { return of.IdempotencyKey == item.IdempotencyKey }
			if state != replayed && item.IdempotencyKey != "" && slices.ContainsFunc(items, isRetry) {
				continue
			}
			isSaved := 0 < item.RemadeBy && item.RemadeBy <= saved
			if !isSaved && item.WrittenUnixMs <= unixMs && unixMs < item.ResolvedUnixMs {
				items = append(items, item)
			}
		}
	}
	slices.SortStableFunc(items, func(a, b *pb.StrandedWrite) int {
		return cmp.Compare(a.ResolvedUnixMs, b.ResolvedUnixMs)
	})
	return items, nil
}

const replayed = pb.StrandedState_STRANDED_STATE_REPLAYED

// documents has some of a tenant's records. One that is absent has a nil document.
type documents map[string][]byte

// namedBy returns the records that some writes name, as absent.
func namedBy(items []*pb.StrandedWrite) documents {
	named := documents{}
	for _, item := range items {
		for _, op := range item.Ops {
			named[op.Key] = nil
		}
		for _, op := range item.Asked {
			named[op.Key] = nil
		}
	}
	delete(named, "")
	return named
}

// of returns a copy of those that a write names.
func (d documents) of(item *pb.StrandedWrite) documents {
	some := namedBy([]*pb.StrandedWrite{item})
	for key := range some {
		some[key] = d[key]
	}
	return some
}

// takeFrom copies those that a slice has.
func (d documents) takeFrom(s *slice) {
	for key := range d {
		if s.spans(key) {
			d[key] = s.records[key]
		}
	}
}

// giveTo puts these in the place of a slice's own.
func (d documents) giveTo(s *slice) {
	for key, document := range d {
		switch {
		case !s.spans(key):
		case len(document) == 0:
			delete(s.records, key)
		default:
			s.records[key] = document
		}
	}
}

// hasStranded reports whether a tenant was saved with a write, before a takeover stranded that.
func (l *line) hasStranded(item *pb.StrandedWrite) bool {
	return !item.OutcomeUnknown && item.Epoch == l.Epoch && 0 < item.Seq && item.Seq <= l.Seq
}

// keep reports whether the records have a write, after making it if that is safe. A backup's file is not of one exact
// time, so it may have the write already. Only records that are just as the write found them show that it has not.
//
// Records that look like the write's may be a rival's. That is as good only if a replay would leave just the same.
// The ledger does not say what a write that superseded another has made, so nothing shows that the records have that.
func (d documents) keep(item *pb.StrandedWrite, exactTime bool) bool {
	if item.State != replayed || item.Emptied || item.Incomplete || item.BeforeUnknown || item.BeforeOmitted {
		return false
	}
	asFound := map[string]bool{}
	allAsFound, allAsLeft := true, true
	for _, op := range item.Ops {
		asFound[op.Key] = bytes.Equal(d[op.Key], op.Before)
		allAsFound = allAsFound && asFound[op.Key]
		allAsLeft = allAsLeft && bytes.Equal(d[op.Key], op.Value)
	}
	switch {
	case allAsLeft && len(item.Asked) == 0:
		return true
	case !allAsFound && (len(item.Asked) == 0 || !exactTime):
		return false
	case len(item.Asked) > 0:
		return d.workOut(item.Asked, asFound)
	}
	for _, op := range item.Ops {
		d[op.Key] = op.Value
	}
	return true
}

// workOut makes all of a write's operations or none. Only adds are made on a record that has changed since the write.
func (d documents) workOut(ops []*pb.Op, asFound map[string]bool) bool {
	commit, refusal := edit.Parse(ops)
	if refusal != nil {
		return false
	}
	after := documents{}
	for _, record := range commit.Records {
		for _, op := range record.Ops {
			commutes := (op.Add != nil || op.Check) && op.IfMatch == nil
			unmet := op.IfAbsent && len(d[record.Key]) > 0 || op.Check && !op.IfAbsent && len(d[record.Key]) == 0
			if unmet || !commutes && !asFound[record.Key] || op.Next != nil && op.Next.Number == 0 {
				return false
			}
			if op.Next != nil {
				op.Sum = new(int64(op.Next.Number))
			}
		}
		after[record.Key] = record.Apply(d[record.Key])
		if slices.ContainsFunc(record.Ops, func(op *edit.Op) bool { return op.Failure != nil }) {
			return false
		}
	}
	maps.Copy(d, after)
	return true
}
