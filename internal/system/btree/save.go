package btree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime/debug"

	"go.etcd.io/bbolt"

	"tidewell.dev/homeport/internal/core/engine"
)

// Each record that changes costs a page. As one commit, a Save would put 40 MB of scattered pages in front
// of the Raft log's next sync. So its first commit only queues the changes, which is one sequential write and
// makes them durable. Later commits apply them a step at a time, while readers keep their older view.

const (
	stepPairs = 1024
	// stepDrops is larger, since the keys of a range share their pages.
	stepDrops = 16 << 10
	// fillPercent leaves a page room for its records to grow a little.
	fillPercent    = 0.9
	smallPairBytes = 64
)

var keysBucket, queueBucket = []byte("keys"), []byte("queue")

// A step is a list of operations, each a kind and two fields.
const (
	opSet    = 's' // a key and its value
	opDelete = 'd' // a key and nothing
	opDrop   = 'r' // a range, alone in its step
)

func appendOp(step []byte, kind byte, a, b []byte) []byte {
	step = append(binary.AppendUvarint(append(step, kind), uint64(len(a))), a...)
	return append(binary.AppendUvarint(step, uint64(len(b))), b...)
}

func cutField(b []byte) (field, rest []byte) {
	size, n := binary.Uvarint(b)
	return b[n:][:size], b[n:][size:]
}

func stepsOf(c engine.Changes) (steps [][]byte) {
	for _, r := range c.Dropped {
		steps = append(steps, appendOp(nil, opDrop, r.Start, r.End))
	}
	n := 0
	for key, value := range c.Pairs {
		if n%stepPairs == 0 {
			steps = append(steps, nil)
		}
		kind, last := byte(opSet), &steps[len(steps)-1]
		if n++; value == nil {
			kind = opDelete
		}
		*last = appendOp(*last, kind, key, value)
	}
	return steps
}

func (s *space) Save(c engine.Changes) error {
	if s.file == nil {
		empty := s.NewBuilder()
		err := empty.Finish()
		if err == nil {
			err = s.Replace(empty)
		}
		if err != nil {
			return errors.Join(err, empty.Discard())
		}
	}
	if err := s.enqueue(stepsOf(c)); err != nil {
		return err
	}
	if err := s.drain(); err != nil {
		return err
	}
	return s.publish()
}

func (s *space) enqueue(steps [][]byte) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	return s.file.update(func(tx *bbolt.Tx) (err error) {
		for i, step := range steps {
			key := binary.BigEndian.AppendUint32(nil, uint32(i))
			err = errors.Join(err, tx.Bucket(queueBucket).Put(key, seal(nil, key, step)))
		}
		return err
	})
}

func (s *space) drain() (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	for more := true; more && err == nil; {
		err = s.file.update(func(tx *bbolt.Tx) error {
			queue := tx.Bucket(queueBucket).Cursor()
			key, sealed := queue.First()
			if more = key != nil; !more {
				return errIdle
			}
			done, err := apply(tx.Bucket(keysBucket), unseal(key, sealed))
			if done && err == nil {
				err = queue.Delete()
			}
			return err
		})
	}
	if errors.Is(err, errIdle) {
		return nil
	}
	return err
}

var errIdle = errors.New("there is nothing to commit")

// apply carries out a step, or part of one.
func apply(keys *bbolt.Bucket, step []byte) (done bool, err error) {
	// Small pairs are idempotency records, which come in no order. A page of them is best split in the middle.
	if keys.FillPercent = fillPercent; len(step) < stepPairs*smallPairBytes {
		keys.FillPercent = bbolt.DefaultFillPercent
	}
	sealed := make([]byte, 0, len(step)+stepPairs*checksumBytes)
	for len(step) > 0 && err == nil {
		var a, b []byte
		kind := step[0]
		a, step = cutField(step[1:])
		b, step = cutField(step)
		switch kind {
		case opDrop:
			return drop(keys, a, b)
		case opDelete:
			err = keys.Delete(a)
		default:
			sealed = seal(sealed[len(sealed):], a, b)
			err = keys.Put(a, sealed)
		}
	}
	return true, err
}

// drop deletes keys one by one, since bbolt knows no ranges.
func drop(keys *bbolt.Bucket, start, end []byte) (done bool, err error) {
	var doomed [][]byte
	c := keys.Cursor()
	for key, _ := c.Seek(start); key != nil && bytes.Compare(key, end) < 0 && len(doomed) < stepDrops; key, _ = c.Next() {
		doomed = append(doomed, key)
	}
	for _, key := range doomed {
		if err := keys.Delete(key); err != nil {
			return false, err
		}
	}
	return len(doomed) < stepDrops, nil
}
