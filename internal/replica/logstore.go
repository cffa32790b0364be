package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// logStore keeps every group's log in the store, after all the groups' states.
type logStore struct {
	db    *pebble.DB
	batch *pebble.Batch
}

func headKey(id GroupID) []byte { return []byte{0xff, 0xff, byte(id >> 8), byte(id)} }

func entryKey(id GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(headKey(id), index)
}

func openLogStore(db *pebble.DB) (s *logStore, logs map[GroupID]*raftLog, err error) {
	s = &logStore{db: db, batch: db.NewBatch()}
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: headKey(0)})
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()

	logs = map[GroupID]*raftLog{}
	for it.First(); it.Valid(); it.Next() {
		id := GroupID(binary.BigEndian.Uint16(it.Key()[2:]))
		if len(it.Key()) == len(headKey(id)) {
			logs[id] = newRaftLog(id, s)
			if err := logs[id].head.UnmarshalVT(it.Value()); err != nil {
				return nil, nil, fmt.Errorf("%w: %w", errDamaged, err)
			}
			continue
		}
		d := decoder{rest: it.Value()}
		e := d.entry(binary.BigEndian.Uint64(it.Key()[4:]))
		if l := logs[id]; d.bad || l == nil || e.GetIndex() != l.last().index+1 {
			return nil, nil, fmt.Errorf("%w: the log of group %d, at %d", errDamaged, id, e.GetIndex())
		}
		logs[id].note(e)
	}
	return s, logs, nil
}

// Writes to a batch that is not indexed cannot fail.

func (s *logStore) writeHead(l *raftLog) {
	value, _ := l.head.MarshalVT()
	_ = s.batch.Set(headKey(l.id), value, nil)
}

func (s *logStore) writeEntry(id GroupID, e *raftpb.Entry) {
	_ = s.batch.Set(entryKey(id, e.GetIndex()), appendEntry(nil, e), nil)
}

// dropEntries deletes the entries from lo up to hi.
func (s *logStore) dropEntries(id GroupID, lo, hi uint64) {
	if lo < hi {
		_ = s.batch.DeleteRange(entryKey(id, lo), entryKey(id, hi), nil)
	}
}

func (s *logStore) dropHead(id GroupID) { _ = s.batch.Delete(headKey(id), nil) }

func (s *logStore) readEntry(id GroupID, index uint64) (*raftpb.Entry, error) {
	value, closer, err := s.db.Get(entryKey(id, index))
	if err != nil {
		return nil, err
	}
	d := decoder{rest: append([]byte(nil), value...)}
	return d.entry(index), closer.Close()
}

// commit hands what has been written to the store, unsynced.
func (s *logStore) commit() error {
	if s.batch.Empty() {
		return nil
	}
	err := s.batch.Commit(pebble.NoSync)
	s.batch.Reset()
	return err
}

// seal returns the work that makes all that has been written durable.
func (s *logStore) seal() func() error {
	err := s.commit()
	return func() error { return errors.Join(err, s.db.LogData(nil, pebble.Sync)) }
}
