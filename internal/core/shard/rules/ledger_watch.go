package rules

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// MostTombstones bounds what is kept of one tenant after one takeover, at about 4 MB. Past it, a
// stranded write that needs to know of deletes is in doubt, and must be forced.
const MostTombstones = 100_000

func (s *Source) scanTombstones(tenant, key string) (seq uint64) {
	s.Scan(s.Tombstone(tenant, key, ^uint64(0)), s.Tombstone(tenant, key, 0), func(key, _ []byte) bool {
		seq = ^binary.BigEndian.Uint64(key[len(key)-8:])
		return false
	})
	return seq
}

func (s *Source) scanRemakes(tenant string, seq uint64) (names [][]byte) {
	start := s.Remake(tenant, seq, nil)
	s.Scan(start, s.Remake(tenant, seq+1, nil), func(key, _ []byte) bool {
		names = append(names, bytes.Clone(key[len(start):]))
		return true
	})
	return names
}

func FindFork(w *shardpb.Watch, item *shardpb.Item) *shardpb.Fork {
	branch := ledger.BranchOf(item)
	if i := slices.IndexFunc(w.Forks, func(f *shardpb.Fork) bool { return bytes.Equal(f.Branch, branch) }); i >= 0 {
		return w.Forks[i]
	}
	return nil
}

// forkOf returns the seq after which a tenant's surviving writes are unknown to a stranded
// write, and whether every delete since then has a tombstone.
//
// The watch usually began at that very seq. It began later if the other region took the tenant over,
// unnoticed, and then lost to a rival takeover: say West takes acme at seq 4, while East writes it up
// to seq 9 and only then takes over. East kept no tombstones for writes 5 to 9.
//
// A branch that an earlier takeover had cut off is no part of this one, even if that takeover has no period here. Say West
// then undoes its writes, receives East's up to seq 7, and takes over again. East's write 8 knows all that came before it.
func forkOf(w *shardpb.Watch, item *shardpb.Item) (afterSeq uint64, complete bool) {
	term := FindFork(w, item).GetTerm()
	first := slices.IndexFunc(w.Periods, func(p *shardpb.WatchPeriod) bool { return p.Term > term })
	if first < 0 {
		return 0, false
	}
	began := w.Periods[first]
	afterSeq = began.AfterSeq
	for _, f := range w.Forks { // a re-seed that interrupts a rejoin files the rest of a branch as another
		cutOffEarlier := ledger.StrandedBy(f.Branch) < min(began.Term, item.StrandedBy)
		if !cutOffEarlier && f.Term < began.Term && (first == 0 || f.Term >= w.Periods[first-1].Term) {
			afterSeq = min(afterSeq, f.AfterSeq)
		}
	}
	return afterSeq, afterSeq == began.AfterSeq && !Overflowed(w.Periods[first:])
}

// Overflowed reports whether some deletes of these periods have no tombstone.
func Overflowed(periods []*shardpb.WatchPeriod) bool {
	return slices.ContainsFunc(periods, func(p *shardpb.WatchPeriod) bool { return p.Deletes > MostTombstones })
}

// TakenOverAt returns the seq of a watched tenant at the last takeover.
func TakenOverAt(w *shardpb.Watch) uint64 {
	if len(w.Periods) == 0 {
		return 0
	}
	return w.Periods[len(w.Periods)-1].AfterSeq
}
