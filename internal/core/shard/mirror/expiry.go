package mirror

import (
	"cmp"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
)

// A leader surveys its shard's indexes with "expire" now and then, and lines up those that have rows whose time has come.
// They take turns, one step each, so one with a million does not hold up another. Surveys and the reads for steps run off the
// loop, and a shard with nothing due proposes nothing. None of this is stored: a new leader begins with a survey.
//
// Expiry acts only on what is settled. A stranded write may have put a record's time off, so nothing expires until the
// ledger has all that was stranded. From then on, a record is spared for as long as an open item names it. The leader
// judges both, and what it has read counts only until the next item is opened.

const (
	// surveyPeriod leaves most of the minute within which a record is promised to go.
	surveyPeriod = 10 * time.Second
	// surveyedAtOnce is in tenants, and about a millisecond's work.
	surveyedAtOnce = 256
	// A step has as many records as admission has room for, which is more if rounds are long and cores are to spare.
	fewestExpired, mostExpired = 128, 1024
)

// sweep is a leader's search for records that are due.
type sweep struct {
	// surveyAt is when the next survey begins. surveyFrom is the tenant that one which is under way has reached, or empty.
	surveyAt   machine.Instant
	surveyFrom string
	// spared has the records that open items name, for each index that the last survey found due.
	spared map[reads.Expiring]*reads.Spared
	// openings is the shard's ItemOpenings when the sweep began to read.
	openings uint64
	// line has the indexes that wait for a step. nextRow has each of those, and the one whose step is being read, with the
	// row that it goes on from.
	line    []reads.Expiring
	nextRow map[reads.Expiring][]byte
	reading bool
	// found is the step that has been read, and is yet to be proposed.
	found *shardpb.Expire
	// foundBytes is what its records take, which its undo will hold.
	foundBytes int
	// notBefore paces the steps on a full disk, and those that clear an index there.
	notBefore machine.Instant
}

func (w *sweep) busy() bool { return len(w.nextRow) > 0 || w.found != nil }

// surveyDue keeps a shard from resting, since a tick may be due at each of the few looks that it would get.
func (s *stream) surveyDue() bool {
	return s.shard.State().ExpiresRecords && (s.sweep.surveyFrom != "" || s.m.Now() >= s.sweep.surveyAt)
}

// mayExpire reports whether the sweep's findings can be acted on. A region without its lease expires nothing: the other
// may have taken over, and put a record's time off.
func (s *stream) mayExpire() bool {
	current := s.sweep.openings == s.shard.ItemOpenings()
	return s.shard.ShardState().Writable() && s.holdsLease() && s.isSettled() && current
}

// isSettled reports whether the ledger has every write that may have put a time off, and the indexes are those that
// were last asked for.
//
// Disks that were found missing or wrong may yet hand over such a write, until an operator clears their loss. A
// restart's loss holds up nothing: one is listed after any loss of power, and nearly always nothing is missing.
func (s *stream) isSettled() bool {
	state := s.shard.State()
	mayReturn := func(r *shardpb.LossRecord) bool { return !r.Loss.Cleared && r.Loss.Cause != apply.CauseRestart }
	complete := state.ShardState.LedgerComplete() && !s.mirror.lease.Standing().Deposed.Valid()
	return complete && state.SettleFrom == nil && !slices.ContainsFunc(state.Losses, mayReturn)
}

// expire takes the sweep one stage further.
func (s *stream) expire() {
	w, now := &s.sweep, s.m.Now()
	if !s.shard.State().ExpiresRecords || w.reading {
		return
	}
	if !s.mayExpire() {
		*w = sweep{surveyAt: w.surveyAt, notBefore: w.notBefore, openings: s.shard.ItemOpenings()}
		if now >= w.surveyAt {
			w.surveyAt = now.Add(surveyPeriod)
		}
		return
	}
	surveys := w.surveyFrom != "" || now >= w.surveyAt
	if !surveys && !w.busy() {
		return
	}
	past, known := s.shard.Group.SurelyPast()
	switch {
	case !known:
	case w.found != nil && s.heldForLag():
	case w.found != nil:
		s.proposeExpiry()
	case surveys:
		s.survey(past.Unix())
	case now >= w.notBefore:
		s.readExpiry(past.Unix())
	}
}

func (s *stream) survey(unixSeconds int64) {
	w, from := &s.sweep, s.sweep.surveyFrom
	var due []reads.Expiring
	var next string
	s.readForSweep(func(r *reads.Reading) { due, next = r.DueIndexes(from, surveyedAtOnce, unixSeconds) }, func(bool) {
		w.surveyFrom = next
		if w.nextRow == nil {
			w.nextRow = map[reads.Expiring][]byte{}
		}
		for _, x := range due {
			if _, waits := w.nextRow[x]; !waits {
				w.line = append(w.line, x)
			}
			w.nextRow[x] = nil // A write may have put a row behind the sweep.
		}
		if next == "" {
			s.endSurvey()
		}
	})
}

// endSurvey counts the period from now, so that the steps get their time however long a survey takes.
func (s *stream) endSurvey() {
	w := &s.sweep
	w.surveyAt = s.m.Now().Add(surveyPeriod)
	spared := make(map[reads.Expiring]*reads.Spared, len(w.line))
	for _, x := range w.line {
		spared[x] = cmp.Or(w.spared[x], &reads.Spared{})
	}
	w.spared = spared
}

// readExpiry gives the first index its turn. If the read fails, the next survey finds that index again.
func (s *stream) readExpiry(unixSeconds int64) {
	w, x := &s.sweep, s.sweep.line[0]
	w.line = w.line[1:]
	from, records := w.nextRow[x], min(max(int(s.mirror.admission.Spare.Room()), fewestExpired), mostExpired)
	spared := w.spared[x]
	var rows []*shardpb.IndexRow
	var next []byte
	var fetched int
	var searching bool
	s.readForSweep(func(r *reads.Reading) {
		searching = !r.GatherSpared(x, spared, from == nil)
		if searching {
			next = from
			return
		}
		before := r.Fetched
		rows, next = r.DueRows(x, spared, from, records, unixSeconds)
		fetched = r.Fetched - before
	}, func(ok bool) {
		delete(w.nextRow, x)
		if !ok {
			*spared = reads.Spared{} // It may have missed an item.
		}
		if ok && (next != nil || searching) {
			w.line, w.nextRow[x] = append(w.line, x), next
		}
		if ok && len(rows) > 0 {
			w.found = &shardpb.Expire{Tenant: x.Tenant, Rows: rows, UnixSeconds: unixSeconds}
			w.foundBytes = fetched
		}
	})
}

func (s *stream) readForSweep(read func(*reads.Reading), done func(ok bool)) {
	s.sweep.reading = true
	var ok bool
	s.m.Go(func() { ok = s.shard.Look(read) }, func() {
		s.sweep.reading = false
		done(ok)
		if !s.ended && (s.sweep.busy() || s.sweep.surveyFrom != "") {
			s.tend(s.mirror.lease.Standing())
		}
	})
}

// proposeExpiry goes on with a full disk, as a client's deletes do, and at their pace.
func (s *stream) proposeExpiry() {
	w, space := &s.sweep, s.shard.Space()
	found, openings := w.found, w.openings
	w.found = nil
	if space.Exhausted || space.Room.Deletes < 0 {
		w.line, w.nextRow = nil, nil
		return
	}
	if space.Full {
		w.notBefore = s.m.Now().Add(space.TimeToDelete(w.foundBytes + replica.DiskCopies*found.SizeVT()))
	}
	s.stepCosting(admission.Cost(len(found.Rows)), func(uint32) *shardpb.Command {
		if !s.mayExpire() || s.sweep.openings != openings { // The step has waited for its turn.
			found.Rows = nil
		}
		return s.shard.Expire(found.Tenant, found.Rows, found.UnixSeconds)
	})
	s.expire() // The next step is read while this one is under way.
}
