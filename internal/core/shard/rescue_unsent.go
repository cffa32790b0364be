package shard

import (
	"bytes"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Summary implements replica.Summarizer. A reassembled state may not know how far its logs went, so it leaves the last
// one in force.
func (s *Shard) Summary() []byte {
	summary := salvage.SummaryOf(s.state)
	if summary == nil {
		return nil
	}
	return codec.Encode(summary)
}

// unsentEntries looks through a reassembled replica for the entries that the other region lacks.
// It need not find their dictionaries (apply/dictionaries.go).
type unsentEntries struct {
	keyspace.Keys
	// missing has, for each log, the offsets that are yet to be seen.
	missing map[schema.Table]*reads.OffsetRange
	// kept is the bank that a re-seed has left, if any. Its runs may have the same offsets, and are of another branch.
	kept      engine.Range
	entrusted []byte
	holdings  []byte
}

// Unsent returns the check for what some replicas' checkpoints had and the peer shard lacks. Each summary is the shard
// state of one checkpoint.
func Unsent(id replica.GroupID, peer *ownership.ShardState, summaries []*ownership.ShardState) repair.Checklist {
	u := &unsentEntries{Keys: keyspace.Keys{Prefix: id.Prefix()}, missing: map[schema.Table]*reads.OffsetRange{}}
	u.entrusted = codec.Encode(ownership.Entrust(peer, summaries))
	u.holdings = codec.Encode(&ownership.ShardState{Region: peer.Region.Other(), Outbox: peer.Inbox, Inbox: peer.Outbox})
	for t, origin := range map[schema.Table]pb.Region{schema.EastLog: pb.East, schema.WestLog: pb.West} {
		for _, a := range summaries {
			first, last := a.Log(origin).Common(peer.Log(origin))+1, a.Log(origin).End
			if m := u.missing[t]; first <= last && m == nil {
				u.missing[t] = &reads.OffsetRange{First: first, Last: last}
			} else if first <= last {
				m.First, m.Last = min(m.First, first), max(m.Last, last)
			}
		}
	}
	return u
}

// See counts a value that is damaged on every replica as seen. Waiting would not bring it back, and the salvage makes
// up for it.
func (u *unsentEntries) See(key, value []byte) {
	portable := u.Portable(key)
	if state := (&shardpb.State{}); bytes.Equal(key, u.StateKey()) && state.UnmarshalVT(value) == nil && state.OldBankKept {
		old := keyspace.Keys{Prefix: u.Prefix, Bank: keyspace.SecondBank}
		if state.SecondBank {
			old = old.OtherBank()
		}
		u.kept.Start, u.kept.End = old.Span()
	}
	m := u.missing[keyspace.TableOf(portable)]
	if m == nil || keyspace.OffsetOf(key) < m.First || u.kept.Contains(key) {
		return
	}
	items := keyspace.ParseRun(keyspace.OffsetOf(key), value).From(m.First)
	if value != nil && items == nil {
		return
	}
	m.First = keyspace.OffsetOf(key) + 1
	if m.First > m.Last {
		delete(u.missing, keyspace.TableOf(portable))
	}
}

func (u *unsentEntries) Complete() bool { return len(u.missing) == 0 }

func (u *unsentEntries) Entrusted() []byte { return u.entrusted }
func (u *unsentEntries) Holdings() []byte  { return u.holdings }
