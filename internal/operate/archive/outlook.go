package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Outlook is what a restore finds out before its first write. A dry run finds it by the same code, and stops there.
type Outlook struct {
	// Notes say what a restore changes beside records, and which later writes it keeps.
	Notes []string

	// tenants has the planned ones, by their names in the backup.
	tenants map[string]*goal
	cluster circumstances
}

// goal is what one tenant is to become.
type goal struct {
	// own is the backup's line, with the tenant's new name and the indexes that it is to have.
	own line
	// present is the tenant as its owner has it, or nil.
	present *pb.Tenant
	// inPlace says that this is the very tenant that was saved.
	inPlace bool
	// parting is nil unless its last saved writes are not in force. Nothing then shows which items it lacks.
	parting *pb.EpochChange
	// raisesEpoch is as judgeEpoch finds.
	raisesEpoch bool
	// remade are the writes of replays.go, and amended has the records that they name, after them.
	remade  []*pb.StrandedWrite
	amended documents
	// bytes and rowBytes are what its records and its indexes will count toward its quota.
	bytes, rowBytes uint64

	notes []string
	// obstacle keeps the tenant from being restored at all. After a shortfall it is restored, and the command fails.
	obstacle, shortfall error
	// unreachable says that the obstacle is only that its owner could not be asked.
	unreachable bool
}

func (g *goal) note(format string, args ...any) {
	g.notes = append(g.notes, fmt.Sprintf("tenant %s: ", g.own.Tenant)+fmt.Sprintf(format, args...))
}

// Err says what would make the restore fail, as far as the cluster could be asked.
func (o *Outlook) Err() error { return errors.Join(o.failures(false)...) }

// Outage says what would make it fail only for as long as a region or the link is down. That is no fault of the backup.
func (o *Outlook) Outage() error {
	if o.cluster.isCut() && len(o.tenants) > 0 {
		return errors.Join(append(o.failures(true), ErrNotSafe)...)
	}
	return errors.Join(o.failures(true)...)
}

func (o *Outlook) failures(unreachable bool) (all []error) {
	for _, name := range slices.Sorted(maps.Keys(o.tenants)) {
		g := o.tenants[name]
		if err := errors.Join(g.obstacle, g.shortfall); err != nil && g.unreachable == unreachable {
			all = append(all, fmt.Errorf("tenant %s: %w", g.own.Tenant, err))
		}
	}
	return all
}

// Foresee finds what a restore would do, and what would stop it. It changes nothing.
func (c Cluster) Foresee(ctx context.Context, b *Backup, plan *Plan) (*Outlook, error) {
	o := &Outlook{tenants: map[string]*goal{}, cluster: c.circumstances(ctx)}
	for tenant, name := range plan.Targets {
		g := &goal{own: *b.own[tenant], bytes: b.sizes[tenant]}
		g.own.Tenant, g.own.setsQuota = name, true
		o.tenants[tenant] = g
	}
	c.lookAtTenants(ctx, b, plan, o.tenants)
	if err := errors.Join(b.tryRecords(o.tenants), ctx.Err()); err != nil {
		return nil, err
	}
	if o.cluster.isCut() && slices.ContainsFunc(slices.Collect(maps.Values(o.tenants)), (*goal).needsLink) {
		now := c.awaitLink(ctx)
		o.cluster.linkDown, o.cluster.survivor = now.linkDown, now.survivor
	}
	for _, tenant := range slices.Sorted(maps.Keys(o.tenants)) {
		g := o.tenants[tenant]
		if g.obstacle == nil {
			g.obstacle = cmp.Or(o.cluster.obstacleTo(b, tenant, g), g.judgeEpoch(plan, o.cluster))
		}
		if g.obstacle == nil {
			g.nameLaterReplays(tenant, b.LaterReplays[tenant])
			g.noteSettings()
			if o.cluster.lacks(release.UndoneByRestore) && g.inPlace && g.present.Seq > g.own.Seq {
				g.note("the repeats of the writes that it loses are still confirmed, since the upgrade is not finished")
			}
			o.Notes = append(o.Notes, g.notes...)
		}
	}
	return o, nil
}

// lookAtTenants asks the owner of each that the plan saw.
func (c Cluster) lookAtTenants(ctx context.Context, b *Backup, plan *Plan, goals map[string]*goal) {
	hasNoLedger := sync.OnceValue(func() bool { return c.hasUndoneNothing(ctx) })
	var asking, listing errgroup.Group
	asking.SetLimit(confirmationsAtOnce)
	listing.SetLimit(listingsAtOnce)
	var silent atomic.Int64
	for tenant, g := range goals {
		was := plan.present[g.own.Tenant]
		if was == nil {
			continue
		}
		asking.Go(func() error {
			if silent.Load() >= mostFailures {
				g.obstacle = errors.New("so many tenants have failed that it was not tried")
				g.unreachable = true
				return nil
			}
			g.present, g.obstacle = c.again(ctx, was)
			if g.obstacle == nil {
				g.inPlace, g.obstacle = c.isSaved(ctx, &g.own, g.present)
			}
			if g.obstacle != nil && !errors.Is(g.obstacle, ErrGone) {
				silent.Add(1)
				g.unreachable = !errors.Is(g.obstacle, client.ErrForbidden)
			}
			if g.obstacle == nil && tenant == was.Name && !hasNoLedger() {
				listing.Go(func() error {
					owner := c.ownerOf(g.present)
					if g.inPlace {
						g.obstacle = owner.judgeStranded(ctx, g, b.Taken)
					}
					if g.obstacle == nil {
						g.remade, g.obstacle = owner.remadeSince(ctx, g, b.Taken.UnixMilli())
					}
					return nil
				})
			}
			return nil
		})
	}
	_ = errors.Join(asking.Wait(), listing.Wait()) // Failures are in the goals.
}

// eachSlice reads the backup again, unless no tenant is wanted.
func (b *Backup) eachSlice(goals map[string]*goal, wanted func(*goal) bool, take func(*goal, *slice)) error {
	if !slices.ContainsFunc(slices.Collect(maps.Values(goals)), wanted) {
		return nil
	}
	return b.slices(func(s *slice) bool {
		if g := goals[s.name]; g != nil && wanted(g) {
			take(g, s)
		}
		return true
	})
}

// tryRecords works out each tenant's indexes and amended records. The saved records alone decide which indexes it
// gets, and a write of replays.go must then fit those.
func (b *Backup) tryRecords(goals map[string]*goal) error {
	for _, g := range goals {
		g.chooseIndexes()
	}
	var tried map[string]*indexRows
	wanted := func(g *goal) bool { return len(g.own.Indexes)+len(g.remade) > 0 }
	return b.eachSlice(goals, wanted, func(g *goal, s *slice) {
		if s.start == "" {
			g.amended, tried = namedBy(g.remade), map[string]*indexRows{}
			for name, definition := range g.own.Indexes {
				tried[name] = newIndexRows(definition)
			}
		}
		g.amended.takeFrom(s)
		g.tryIndexes(tried, s.records)
		if s.end == "" {
			g.amend(tried, b.ExactTime)
			for _, rows := range tried {
				g.rowBytes += rows.bytes
			}
		}
	})
}

// amend makes the writes of replays.go on the saved records.
func (g *goal) amend(indexes map[string]*indexRows, exactTime bool) {
	var kept, undone []string
	for _, item := range g.remade {
		if g.own.hasStranded(item) || g.parting == nil && g.keep(item, indexes, exactTime) {
			kept = append(kept, item.Id)
		} else {
			undone = append(undone, item.Id)
		}
	}
	for key, document := range g.amended {
		g.bytes += uint64(len(key) + len(document))
	}
	if len(kept) > 0 {
		g.note("it keeps these earlier writes, which were stranded and later replayed: %s", strings.Join(kept, " "))
	}
	if len(undone) > 0 {
		named := fmt.Errorf("%w, stranded, and made again later; look at each with `homeport stranded show`, "+
			"and make it again if they lack it: %s", ErrUndoesWrite, strings.Join(undone, " "))
		g.shortfall = errors.Join(g.shortfall, named)
	}
}

// keep is documents.keep for a write that every index must allow.
func (g *goal) keep(item *pb.StrandedWrite, indexes map[string]*indexRows, exactTime bool) bool {
	before, after := g.amended.of(item), g.amended.of(item)
	if !after.keep(item, exactTime) {
		return false
	}
	for _, rows := range indexes {
		if !rows.allows(before, after) {
			return false
		}
	}
	for _, rows := range indexes {
		rows.replace(before, after)
	}
	maps.Copy(g.amended, after)
	return true
}

// tryIndexes takes from a tenant the indexes that would fail on some saved records. Such an index was still being
// built when it was saved.
func (g *goal) tryIndexes(tried map[string]*indexRows, records map[string][]byte) {
	for _, name := range g.own.Indexes.names() {
		if err := tried[name].addAll(records); err != nil {
			g.note("it does not get the index %s, which would fail on %v", name, err)
			delete(g.own.Indexes, name)
			delete(tried, name)
		}
	}
}

// chooseIndexes gives the goal a map of its own. A release that saved no numbers saved no indexes either, so after its
// backup a tenant keeps those that cannot delete the restored records.
func (g *goal) chooseIndexes() {
	g.own.Indexes = maps.Clone(g.own.Indexes)
	if g.own.Numbers == nil && g.own.Indexes == nil {
		g.own.Indexes = definitionsOf(g.present)
		maps.DeleteFunc(g.own.Indexes, func(_ string, d *pb.IndexDefinition) bool { return d.Expire })
	}
}

// room returns a quota under which no step of the restore of a tenant is refused. Records are deleted and shrunk before
// others grow, but the rows of a deleted index leave only later.
func (g *goal) room(t *pb.Tenant) uint64 {
	if rows := g.rowBytes + t.GetIndexBytes(); rows > 0 {
		return max(g.bytes, t.GetBytes()) + rows
	}
	return g.bytes
}

// judgeEpoch is for a tenant that exists, and is not proved to be the saved one. Its epoch is to pass all that the
// saved tenant's clients may know. If it cannot, a tenant that was only made ready is filled only if it is named.
func (g *goal) judgeEpoch(plan *Plan, now circumstances) error {
	switch t := g.present; {
	case t == nil || g.inPlace:
	case !now.lacks(release.RestoresRaiseEpochs) && g.own.creatable(limits.RestoredEpoch) == nil:
		g.raisesEpoch = true
	case plan.unused[t.Name]:
		return errors.New("its epoch cannot be raised past the saved tenant's, as a rule since the cluster's upgrade " +
			"is not finished; finish that, or name it with --tenant if no client sends epochs")
	case t.Epoch < g.own.Epoch:
		g.note("it keeps epoch %d, though the saved tenant had reached %d", t.Epoch, g.own.Epoch)
	}
	return nil
}

func (g *goal) changesIndexes() bool {
	return len(g.own.Indexes.missingFrom(g.present))+len(g.own.Indexes.othersOf(g.present)) > 0
}

// needsLink reports whether the tenant needs a safe write, which a cut refuses.
func (g *goal) needsLink() bool { return g.obstacle == nil && (g.changesIndexes() || !g.inPlace) }

func (g *goal) noteSettings() {
	if others := g.own.Indexes.othersOf(g.present); len(others) > 0 {
		g.note("it loses these indexes: %s", strings.Join(others, ", "))
	}
	switch {
	case g.present == nil || hasQuota(g.present, g.own.MaxBytes):
	case g.own.MaxBytes == nil:
		g.note("it loses its own quota")
	default:
		g.note("its quota becomes %d bytes", *g.own.MaxBytes)
	}
}

var errNeedsAdmin = pb.Errorf(pb.Code_CODE_FORBIDDEN,
	"only an admin's token may change a quota, or restore a tenant's numbers into another")

// obstacleTo says why a tenant cannot be made whole, given its name in the backup.
func (now circumstances) obstacleTo(b *Backup, tenant string, g *goal) error {
	changesQuota := !hasQuota(g.present, g.own.MaxBytes) || lacksRoom(g.present, g.room(g.present))
	switch {
	case g.present == nil && b.uncreatable[tenant] != nil:
		return b.uncreatable[tenant]
	case now.lacks(release.Rolling) && (g.changesIndexes() || b.needRolling[tenant]):
		return errors.New("its indexes, keys or sequences need the cluster's upgrade to be finished")
	case now.isCut() && g.changesIndexes():
		return errors.New("its indexes cannot be changed while the link is down")
	case now.isCut() && !g.inPlace && !now.lacks(release.Rolling):
		return errors.New("its sequences could not be restored while the link is down")
	case now.notAdmin && (changesQuota || !g.inPlace):
		return errNeedsAdmin
	}
	return nil
}
