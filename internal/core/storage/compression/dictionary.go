package compression

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/storage/compression/phrases"
)

// ID names a dictionary. It is never zero.
//
// That of a tenant's dictionary is a marker and 47 bits that a node chose. Two of them need differ only if they are
// of one tenant, which has a few dozen at most. That of a shard's was 32 bits of its hash.
type ID uint64

const (
	sharedIDBytes = 4
	tenantIDBytes = 6
	tenantMarker  = 1 << (8*tenantIDBytes - 1)
)

// OfTenant reports whether the dictionary is one tenant's.
func (id ID) OfTenant() bool { return id >= tenantMarker }

func (id ID) appendTo(b []byte) []byte {
	if id.OfTenant() {
		b = binary.BigEndian.AppendUint16(b, uint16(id>>32))
	}
	return binary.BigEndian.AppendUint32(b, uint32(id))
}

// readID returns zero unless the bytes begin with an ID of the kind that a document with this tag has.
func readID(tag byte, b []byte) ID {
	switch {
	case tag == tagTenant && len(b) >= tenantIDBytes:
		return tenantMarker | ID(binary.BigEndian.Uint16(b))<<32 | ID(binary.BigEndian.Uint32(b[2:]))
	case tag == tagShared && len(b) >= sharedIDBytes:
		return ID(binary.BigEndian.Uint32(b))
	default:
		return 0
	}
}

// Dictionary is what some documents have in common. It is safe from any goroutine.
//
// Stored, a tenant's is the byte tenantFormat, its ID, its share, and its table.
type Dictionary struct {
	id    ID
	table *phrases.Table
	// share is how much of their size its samples kept, in 256ths.
	share  uint8
	shared *sharedCode // in place of the table, if it is a shard's
}

const (
	tenantFormat = 0xd1 // which no shard's dictionary begins with
	shareAt      = 1 + tenantIDBytes
	tableAt      = shareAt + 1
)

// ID returns the dictionary's name, or zero for nil.
func (d *Dictionary) ID() ID {
	if d == nil {
		return 0
	}
	return d.id
}

// Bytes returns what Parse reads. It must not be changed.
func (d *Dictionary) Bytes() []byte {
	if d.shared != nil {
		return d.shared.stored
	}
	return slices.Concat(d.id.appendTo([]byte{tenantFormat}), []byte{d.share}, d.table.Bytes())
}

// StoredBytes returns the length of a tenant's dictionary as it is stored.
func (d *Dictionary) StoredBytes() int { return tableAt + len(d.table.Bytes()) }

// IDOf returns the name of a stored dictionary.
func IDOf(stored []byte) ID {
	if len(stored) > tableAt && stored[0] == tenantFormat {
		return readID(tagTenant, stored[1:])
	}
	return max(1, ID(uint32(xxh3.Hash(stored))))
}

// Parse reads a stored dictionary, which it copies.
func Parse(stored []byte) (*Dictionary, error) {
	d := &Dictionary{id: IDOf(stored)}
	var err error
	if d.id.OfTenant() {
		d.share = stored[shareAt]
		d.table, err = phrases.Parse(stored[tableAt:])
	} else {
		d.shared, err = parseShared(stored)
	}
	if err != nil {
		return nil, ErrMalformed
	}
	return d, nil
}

func (d *Dictionary) memoryBytes() int {
	if d.shared != nil {
		return 100 << 10
	}
	return d.table.MemoryBytes()
}
