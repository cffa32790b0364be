package compression

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/compression/phrases"
)

// ID names a dictionary. It is a marker, so that it is never zero, and 47 bits that a node chose. Two of them need
// differ only if they are of one tenant, which has a few dozen at most.
type ID uint64

const (
	idBytes  = 6
	idMarker = 1 << (8*idBytes - 1)
)

func (id ID) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(id>>32))
	return binary.BigEndian.AppendUint32(b, uint32(id))
}

// readID returns zero if there are too few bytes.
func readID(b []byte) ID {
	if len(b) < idBytes {
		return 0
	}
	return idMarker | ID(binary.BigEndian.Uint16(b))<<32 | ID(binary.BigEndian.Uint32(b[2:]))
}

// Dictionary is what some documents have in common. It is safe from any goroutine.
//
// Stored, it is the byte storedFormat, its ID, its share, and its table.
type Dictionary struct {
	id    ID
	table *phrases.Table
	// share is how much of their size its samples kept, in 256ths.
	share uint8
}

const (
	storedFormat = 0xd1
	shareAt      = 1 + idBytes
	tableAt      = shareAt + 1
)

// ID returns the dictionary's name, or zero for nil.
func (d *Dictionary) ID() ID {
	if d == nil {
		return 0
	}
	return d.id
}

// Bytes returns what Parse reads.
func (d *Dictionary) Bytes() []byte {
	return slices.Concat(d.id.appendTo([]byte{storedFormat}), []byte{d.share}, d.table.Bytes())
}

// StoredBytes returns the length of that.
func (d *Dictionary) StoredBytes() int { return tableAt + len(d.table.Bytes()) }

// IDOf returns the name of a stored dictionary, or zero if the bytes are none.
func IDOf(stored []byte) ID {
	if len(stored) <= tableAt || stored[0] != storedFormat {
		return 0
	}
	return readID(stored[1:])
}

// Parse reads a stored dictionary, which it copies.
func Parse(stored []byte) (*Dictionary, error) {
	id := IDOf(stored)
	if id == 0 {
		return nil, ErrMalformed
	}
	table, err := phrases.Parse(stored[tableAt:])
	if err != nil {
		return nil, ErrMalformed
	}
	return &Dictionary{id: id, table: table, share: stored[shareAt]}, nil
}

func (d *Dictionary) memoryBytes() int { return d.table.MemoryBytes() }
