package rebuild

import (
	"bytes"
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
)

// Splice is replica.Config.Splice. Replicas cut a series into different runs, so one replica's run may begin with items
// that are in another's run before it.
func Splice(id replica.GroupID, previous, key, value []byte) []byte {
	k := keyspace.Keys{Prefix: id.Prefix()}
	if len(previous) != len(key) || !keyspace.IsRun(k.Portable(key)) || !bytes.HasPrefix(previous, key[:len(k.Prefix)+1]) {
		return value
	}
	in, spliced := keyspace.ParseRun(keyspace.OffsetOf(key), value), []byte(nil)
	if !in.Holds(keyspace.OffsetOf(previous)) {
		return value
	}
	for _, item := range in.From(keyspace.OffsetOf(previous) + 1) {
		spliced = append(binary.AppendUvarint(spliced, uint64(len(item))), item...)
	}
	return spliced
}

// Adjoins is replica.Config.Adjoins. Replicas have the same keys but for their runs, and the same last run in each
// series. So only a run can show that its replica had a key which the other had not, and then only if the point lies
// within its series.
func Adjoins(id replica.GroupID, previous, from, key, value []byte) bool {
	k := keyspace.Keys{Prefix: id.Prefix()}
	if len(key) <= len(k.Prefix) || !keyspace.IsRun(k.Portable(key)) {
		return true
	}
	in := key[:len(k.Prefix)+1]
	return bytes.Compare(from, in) <= 0 ||
		bytes.HasPrefix(previous, in) && keyspace.ParseRun(keyspace.OffsetOf(key), value).Holds(keyspace.OffsetOf(previous)+1)
}
