package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// restoration is the restore of one tenant, a slice at a time.
type restoration struct {
	*restorer
	*goal
	failed bool
	// undone is what nameUndoneWrites has named, or nil.
	undone *pb.Seqs

	tenant *pb.Tenant
	reader *client.Client
	// unique are the unique indexes that the tenant keeps throughout.
	unique []*indexRows
	// weight is that of the records that the tenant had.
	weight int
	// token is of the last read or write, and the next read is after it.
	token string
}

func (t *restoration) take(ctx context.Context, s *slice) {
	if t.failed {
		return
	}
	err := t.restore(ctx, s)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastToken = t.token
	if err == nil {
		return
	}
	t.failed, t.lastToken = true, ""
	t.made.drop(t.own.Tenant)
	if errors.Is(err, errDeleted) {
		t.skipped = append(t.skipped, t.own.Tenant)
		return
	}
	failure := fmt.Errorf("tenant %s: %w", t.own.Tenant, err)
	if errors.Is(err, client.ErrDiskFull) && t.present != nil && !t.onlyDeleting {
		t.cramped = append(t.cramped, cramped{s.name, t.goal, failure})
		return
	}
	t.failures = append(t.failures, failure)
	if errors.Is(err, ErrAnother) || errors.Is(err, ErrMayBeDeleted) ||
		errors.Is(err, ErrGone) || errors.Is(err, client.ErrConflict) {
		t.spared++
	}
}

func (t *restoration) restore(ctx context.Context, s *slice) error {
	if s.start == "" {
		if err := t.begin(ctx); err != nil {
			return err
		}
		if err := t.prepare(ctx); err != nil {
			return err
		}
	}
	weight := min(t.weight, s.weight+sliceBytes)
	if err := t.compared.enter(ctx, weight); err != nil {
		return err
	}
	defer t.compared.leave(weight)
	var kept map[string][]byte
	free := func() (err error) {
		kept, err = t.freeRoom(ctx, s)
		return err
	}
	err := pastDamage(s.records, free, func(from, to map[string][]byte) error { return t.change(ctx, from, to) })
	if err != nil || t.onlyFreeing {
		return err
	}
	if err := t.change(ctx, kept, s.records); err != nil || s.end != "" {
		return err
	}
	if err := t.declareEnd(ctx); err != nil {
		return err
	}
	if err := t.settle(ctx, t.tenant, &t.own); err != nil {
		return err
	}
	t.done.add(Totals{Tenants: 1})
	return nil
}

// begin finds a token that is no older than the owner's last write, so that the latest writes are undone too.
func (t *restoration) begin(ctx context.Context) error {
	present, err := t.findOrCreate(ctx)
	if err != nil {
		return err
	}
	t.tenant = present
	t.made.keepTenant(present)
	t.reader, t.weight = t.ownerOf(present).Client, weightOfTenant(present)
	if present.Token == "" {
		return errors.New("the cluster runs an earlier release; restore with that release's program")
	}
	t.token = present.Token
	return nil
}

// prepare removes whatever could refuse or delete a restored record, or give one of its numbers or epochs again.
func (t *restoration) prepare(ctx context.Context) error {
	pass := &pb.Next{RestoreOnlyDeletes: t.onlyDeleting}
	if t.raisesEpoch {
		above, err := t.skipByDate(ctx, t.own.Tenant, t.own.Epoch, t.tenant.Epoch, t.backup.Taken)
		if err != nil {
			return err
		}
		pass.RestoresEpochAbove = min(above, limits.RestoredEpoch)
	}
	passed, err := t.passNumbers(ctx, t.tenant, &t.own, t.backup.Taken, pass)
	if err != nil {
		return err
	}
	if passed != nil {
		t.token, t.tenant.Epoch = passed.Token, passed.Epoch
	}
	if err := t.dropOtherIndexes(ctx, t.tenant, t.own.Indexes); err != nil {
		return err
	}
	for _, x := range t.tenant.Indexes {
		if x.Unique && t.own.Indexes.has(x) {
			t.unique = append(t.unique, newIndexRows(x.Definition()))
		}
	}
	if room := t.room(t.tenant); lacksRoom(t.tenant, room) {
		return t.widenQuota(ctx, t.tenant, room)
	}
	return nil
}

// changesUniqueValues reports whether a record holds values that another may be about to get.
func (t *restoration) changesUniqueValues(record *pb.Record, wanted []byte) bool {
	return len(t.unique) > 0 && !bytes.Equal(record.Value, wanted) &&
		slices.ContainsFunc(t.unique, func(x *indexRows) bool { return x.differ(record.Key, record.Value, wanted) })
}

func (t *restoration) findOrCreate(ctx context.Context) (*pb.Tenant, error) {
	if was := t.plan.present[t.own.Tenant]; was != nil {
		now, err := t.again(ctx, was)
		if err == nil && t.plan.unused[was.Name] && now.Seq > 0 {
			return nil, ErrAnother
		}
		return now, err
	}
	// Clients may know epochs that the saved tenant had after it was saved.
	above, err := t.skipByDate(ctx, t.own.Tenant, t.own.Epoch, 0, t.backup.Taken)
	if err != nil {
		return nil, err
	}
	found, created, err := t.ensure(ctx, &t.own, &pb.CreateTenantRequest{
		AfterEpoch:     above,
		IdempotencyKey: pb.NilIfEmpty(t.own.restoreKey()), Restores: true,
		UnlessDeleted: !t.plan.Named, UnlessRegionAway: !t.plan.Named,
	})
	switch {
	case errors.Is(err, client.ErrPreconditionFailed):
		return nil, t.whyLeftOut(ctx, &t.own)
	case err != nil || created || t.own.isRestoredAs(found):
		return found, err
	case t.plan.Named:
		return nil, errors.New("it was created after the restore was planned; run that again to overwrite it")
	}
	return found, t.prove(ctx, &t.own, found)
}

// pastDamage repeats a read of the records that are to become the wanted ones, and replaces those that fail it. A
// refusal names only one, and takes long to come, so it puts all that are wanted. If the quota or a unique index has
// no room for those yet, it puts that one, or else deletes it.
func pastDamage(wanted map[string][]byte, read func() error, change func(from, to map[string][]byte) error) error {
	replaced := map[string][]byte{}
	for {
		err := read()
		refusal, _ := errors.AsType[*pb.Error](err)
		key := refusal.GetDamagedKey()
		if _, again := replaced[key]; key == "" || again {
			return err
		}
		for _, toPut := range []map[string][]byte{wanted, {key: wanted[key]}, nil} {
			err = change(map[string][]byte{key: nil}, without(toPut, replaced))
			if !errors.Is(err, client.ErrQuotaExceeded) && !errors.Is(err, client.ErrPreconditionFailed) {
				maps.Copy(replaced, toPut)
				break
			}
		}
		if err != nil {
			return err
		}
		replaced[key] = nil
	}
}

func without(records, others map[string][]byte) map[string][]byte {
	records = maps.Clone(records)
	for key := range others {
		delete(records, key)
	}
	return records
}

// freeRoom goes through the records that the tenant has in a slice's range, and makes the changes that shrink it.
// It deletes those whose unique values are to change, so that no order of the later puts is refused.
// It returns what is then there, which is no more than the slice and a page.
func (t *restoration) freeRoom(ctx context.Context, s *slice) (kept map[string][]byte, _ error) {
	kept = map[string][]byte{}
	request := &pb.ListRequest{Tenant: t.own.Tenant, Start: pb.NilIfEmpty(s.start), End: pb.NilIfEmpty(s.end), Limit: limits.PageItems}
	for more := true; more; more = request.Cursor != "" {
		request.After = pb.NilIfEmpty(t.token)
		page, err := t.list(ctx, request)
		if err != nil {
			return nil, err
		}
		// What is left alone is right only for as long as the writes that made it so are in force.
		t.made.keep(t.own.Tenant, &pb.CommitResponse{Token: page.Token, Epoch: page.Epoch, Seq: page.Seq})
		t.token, request.Cursor = page.Token, page.Next
		larger, smaller := map[string][]byte{}, map[string][]byte{}
		for _, record := range page.Items {
			switch wanted := s.records[record.Key]; {
			case wanted == nil || t.changesUniqueValues(record, wanted):
				larger[record.Key] = record.Value
			case len(wanted) >= len(record.Value):
				kept[strings.Clone(record.Key)] = bytes.Clone(record.Value) // They would keep their whole page in memory.
			default:
				larger[record.Key], smaller[strings.Clone(record.Key)] = record.Value, wanted
			}
		}
		if page.Next == "" && len(larger) > 0 && !t.onlyFreeing {
			present := maps.Clone(kept)
			maps.Copy(present, larger)
			if len(differences(present, s.records)) == 1 { // One commit needs no room made, and shows no state in between.
				return present, nil
			}
		}
		if err := t.change(ctx, larger, smaller); err != nil {
			return nil, err
		}
		maps.Copy(kept, smaller)
	}
	return kept, nil
}

// list waits for none of the client's earlier writes, which a takeover may have stranded.
func (t *restoration) list(ctx context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	response, err := t.reader.Do(ctx, &pb.Request{Body: &pb.Request_List{List: request}})
	return response.GetList(), err
}

func (t *restoration) change(ctx context.Context, present, wanted map[string][]byte) error {
	commits := differences(present, wanted)
	if len(commits) == 0 {
		return nil
	}
	if err := t.nameUndoneWrites(ctx); err != nil {
		return err
	}
	last, err := t.commitAll(ctx, t.tenant, commits)
	if err == nil {
		t.token, t.tenant.Epoch = last.Token, last.Epoch
	}
	return err
}

// nameUndoneWrites comes before the first change of a record. It has the cluster refuse the repeats of the writes that
// came after the backup, which would otherwise be confirmed though nothing is left of them.
func (t *restoration) nameUndoneWrites(ctx context.Context) error {
	undone := &pb.Seqs{First: t.lastInForce(t.tenant) + 1, Last: t.tenant.Seq, Epoch: t.tenant.Epoch}
	if t.undone != nil || undone.First > undone.Last {
		return nil
	}
	t.undone = undone
	return t.declare(ctx, &pb.Next{RestoreUndoes: undone})
}

// declareEnd comes after the last change of a record. It has the cluster confirm again the repeats of the writes that
// an earlier restore undid and this one has brought back. Those are known only if the saved records are exactly what
// one of the tenant's own writes left.
func (t *restoration) declareEnd(ctx context.Context) error {
	if t.undone == nil || !t.inPlace || !t.backup.ExactTime || t.lastInForce(t.tenant) < t.own.Seq {
		return nil
	}
	return t.declare(ctx, &pb.Next{RestoreUndoes: t.undone, RestoreEnded: true})
}

func (t *restoration) declare(ctx context.Context, what *pb.Next) error {
	what.RestoreOnlyDeletes = t.onlyDeleting
	_, err := t.commitTo(ctx, t.tenant, []*pb.Op{{Next: what}})
	if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrInvalid) {
		return nil // The upgrade is not finished, or the node runs the previous release.
	}
	return err
}

// differences returns the commits that turn one set of records into another.
func differences(present, wanted map[string][]byte) (commits []*batch) {
	var keys []string
	for key := range present {
		if wanted[key] == nil {
			keys = append(keys, key)
		}
	}
	for key, document := range wanted {
		if !bytes.Equal(document, present[key]) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if len(commits) == 0 || commits[len(commits)-1].full() {
			commits = append(commits, new(batch))
		}
		last := commits[len(commits)-1]
		last.add(&pb.Op{Key: key, Value: wanted[key]})
		last.size += len(present[key]) // its undo holds what it replaces
	}
	return commits
}
