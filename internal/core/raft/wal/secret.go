package wal

import (
	"encoding/binary"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/storage/durable"
)

func saltOf(secret uint64, segment uint32) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint32(nil, segment), secret)
}

// secretFile holds the secret (8) and its checksum (8).
const secretFile = "SECRET"

func (s Files) readSecret() (secret uint64, found bool) {
	data, err := durable.ReadFile(s.fs, filepath.Join(s.dir, secretFile))
	if err != nil || len(data) != 16 || binary.LittleEndian.Uint64(data[8:]) != xxh3.Hash(data[:8]) {
		return 0, false
	}
	return binary.LittleEndian.Uint64(data), true
}

func (s Files) writeSecret() error {
	data := binary.LittleEndian.AppendUint64(nil, s.secret)
	return durable.WriteFile(s.fs, filepath.Join(s.dir, secretFile), binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)))
}
