package repair

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Wanted describes a damaged value in a message.
func Wanted(d *engine.Damage) *replicapb.Wanted {
	return &replicapb.Wanted{
		Key: d.Key, Size: d.Checksum.Size, Crc: d.Checksum.CRC, Remains: d.Remains, ContentBytes: d.ContentBytes,
	}
}

// DamageOf is the inverse of Wanted.
func DamageOf(w *replicapb.Wanted) *engine.Damage {
	return &engine.Damage{Key: w.Key, Checksum: ChecksumOf(w), Remains: w.Remains, ContentBytes: w.ContentBytes}
}

// ChecksumOf returns the checksum that a wanted value must have.
func ChecksumOf(w *replicapb.Wanted) engine.Checksum {
	return engine.Checksum{Size: w.Size, CRC: w.Crc}
}

// SameKey returns a test for damage to the key of another.
func SameKey(as *engine.Damage) func(*engine.Damage) bool {
	return func(d *engine.Damage) bool { return bytes.Equal(d.Key, as.Key) }
}

func sameValue(as *engine.Damage) func(*engine.Damage) bool {
	return func(d *engine.Damage) bool { return bytes.Equal(d.Key, as.Key) && d.Checksum == as.Checksum }
}
