package directory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/storage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// After the group's prefix, a key's first byte says what it holds.
const (
	keyCredential = 'c' // then the name, a zero and the hash
	keyDocument   = 'd' // then the name
	keyGroup      = 'g' // then the id
	keyMember     = 'm' // then the name
	keyCounters   = 'n'
	keyAudit      = 'z' // then the record's number. Last, because Load stops short of it.
)

func key(kind byte, rest []byte) []byte {
	return append(append(replica.DirectoryGroup.Prefix(), kind), rest...)
}

// state is this node's replica of the directory. All but the audit trail is also held in memory.
type state struct {
	service *Service
	group   *replica.Group

	clusterMap *clusterMap
	documents  map[string]*directorypb.Document
	counters   *directorypb.Counters
	// outcomes are those of the commands in the batch being applied.
	outcomes []outcome
	effects  replica.Effects
	loaded   *state // between Load and Loaded
}

type outcome struct {
	id  uint64
	err error
}

func (s *state) reset() {
	s.clusterMap, s.documents, s.counters = &clusterMap{}, map[string]*directorypb.Document{}, &directorypb.Counters{}
}

// Load implements replica.StateMachine, as do Loaded, Apply, Applied, Settle, Changed and Close.
func (s *state) Load() error {
	s.loaded = &state{}
	s.loaded.reset()
	prefix := replica.DirectoryGroup.Prefix()
	var damage error
	err := s.group.Store().Scan(prefix, key(keyAudit, nil), func(key, value []byte) bool {
		damage = s.loaded.load(key[len(prefix):], value)
		return damage == nil
	})
	return errors.Join(err, damage)
}

func (s *state) Loaded() {
	s.clusterMap, s.documents, s.counters, s.loaded = s.loaded.clusterMap, s.loaded.documents, s.loaded.counters, nil
	s.clusterMap.Version, s.clusterMap.Levels, s.clusterMap.Refounded = s.counters.ClusterMapVersion, s.counters.Levels, s.counters.Refounded
	s.clusterMap.Ancestry = s.counters.Ancestry
}

func (s *state) load(key, value []byte) error {
	switch key[0] {
	case keyCredential:
		return grow(&s.clusterMap.Credentials).UnmarshalVT(value)
	case keyGroup:
		return grow(&s.clusterMap.Groups).UnmarshalVT(value)
	case keyMember:
		return grow(&s.clusterMap.Members).UnmarshalVT(value)
	case keyCounters:
		return s.counters.UnmarshalVT(value)
	case keyDocument:
		d := &directorypb.Document{}
		s.documents[string(key[1:])] = d
		return d.UnmarshalVT(value)
	}
	return fmt.Errorf("directory: unknown key %q", key)
}

func grow[T any](list *[]*T) *T {
	*list = append(*list, new(T))
	return (*list)[len(*list)-1]
}

func (s *state) Apply(b storage.Batch, entries iter.Seq[replica.Entry]) error {
	for e := range entries {
		if e.Restart != nil {
			s.restart(b, *e.Restart)
			continue
		}
		c := &directorypb.Command{}
		if err := c.UnmarshalVT(e.Data); err != nil {
			return fmt.Errorf("directory: command: %w", err)
		}
		s.effects.Counted = s.effects.Counted || c.AfterSecondRelease
		s.outcomes = append(s.outcomes, outcome{c.Id, s.execute(b, c)})
	}
	b.Set(key(keyCounters, nil), codec.Encode(s.counters))
	return nil
}

func (s *state) execute(b storage.Batch, c *directorypb.Command) error {
	if c.Swap != nil {
		return s.swap(b, c.Swap)
	}
	if c.BeginHistory != 0 {
		s.restart(b, replica.Restart{Nonce: c.BeginHistory, Whole: true, Lossy: true})
	}
	if c.Amendment != nil {
		s.amend(b, c.Amendment)
	}
	if c.Audit != nil {
		s.record(b, c.Audit)
	}
	return nil
}

// restart marks every placement unsure, since the entries that changed them last may have been forgotten.
func (s *state) restart(b storage.Batch, r replica.Restart) {
	s.counters.ProvedRestart = r.Nonce
	if r.Whole && r.Lossy {
		s.beginHistory(r)
	}
	unsure := &clusterMap{}
	for _, g := range s.clusterMap.Groups {
		unsure.Groups = append(unsure.Groups, &group{Id: g.Id, Nodes: g.Nodes, Unsure: true})
	}
	// The version stays, so that a node that knows of a later one can still tell.
	unsure.Version = s.clusterMap.Version
	s.amend(b, unsure)
}

func (s *state) amend(b storage.Batch, change *clusterMap) {
	s.clusterMap, s.counters.ClusterMapVersion = amended(s.clusterMap, change), change.Version
	s.counters.Levels, s.counters.Refounded = s.clusterMap.Levels, s.clusterMap.Refounded
	s.counters.Ancestry = s.clusterMap.Ancestry
	for _, m := range change.Members {
		s.set(b, key(keyMember, []byte(m.Name)), codec.Encode(m))
	}
	for _, name := range change.Removed {
		s.delete(b, key(keyMember, []byte(name)))
	}
	for _, g := range change.Groups {
		s.set(b, key(keyGroup, binary.BigEndian.AppendUint32(nil, g.Id)), codec.Encode(g))
	}
	for _, c := range change.Credentials {
		s.set(b, key(keyCredential, append([]byte(c.Name+"\x00"), c.SecretHash...)), codec.Encode(c))
	}
}

func (s *state) swap(b storage.Batch, swap *directorypb.Swap) error {
	if s.documents[swap.Name].GetVersion() != swap.Version {
		return ErrConflict
	}
	k := key(keyDocument, []byte(swap.Name))
	if swap.Value == nil {
		delete(s.documents, swap.Name)
		s.delete(b, k)
		return nil
	}
	s.counters.DocumentVersion++
	s.documents[swap.Name] = &directorypb.Document{Version: s.counters.DocumentVersion, Value: swap.Value}
	s.set(b, k, codec.Encode(s.documents[swap.Name]))
	return nil
}

func (s *state) record(b storage.Batch, r *pb.AuditRecord) {
	s.counters.AuditRecords++
	n := s.counters.AuditRecords
	s.set(b, auditKey(n), codec.Encode(r))
	if n > auditRecords {
		s.delete(b, auditKey(n-auditRecords))
	}
}

func (s *state) Settle(storage.Batch) error { return nil }

func (s *state) Applied(b storage.Batch) {
	b.Commit()
	outcomes := s.outcomes
	s.outcomes = nil
	if st := s.service.controller; st != nil {
		st.applied(outcomes)
	}
}

func (s *state) Changed(status replica.Status) { s.service.changed(status) }

func (s *state) Close() {
	s.service.state = nil
	s.service.changed(replica.Status{})
}
