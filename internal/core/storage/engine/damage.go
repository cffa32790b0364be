package engine

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
)

// ErrDamaged marks an error that says that bytes which were written to a file cannot be read back: they fail their
// checksum, are missing, or the disk refuses the read. A failed write never has it, and neither does a broken
// invariant of our own, since that is a bug which every replica may share.
var ErrDamaged = errors.New("damaged data")

// ErrChecksum is the cause of damage that will last: the disk has returned the wrong bytes.
var ErrChecksum = errors.New("they fail their checksum")

// Checksum identifies a value by its contents. The index holds it apart from the value, so a replica still knows
// exactly what it has lost, and can tell whether what another offers is that.
type Checksum struct{ Size, CRC uint32 }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ChecksumOf returns a value's checksum.
func ChecksumOf(value []byte) Checksum {
	return Checksum{uint32(len(value)), crc32.Checksum(value, castagnoli)}
}

// Damage is a part of a space that cannot be read. It is the error of every read that needs that part.
type Damage struct {
	// Key has a value that is damaged. It is nil if the damage is to the index, which only Replace can mend.
	Key      []byte
	Checksum Checksum
	// ContentBytes is what Config.ContentBytes said of the value, or zero.
	ContentBytes uint32
	// PageEnd is the key from which an iterator can go on past damage to the index. It is nil if none can.
	PageEnd []byte
	// PageStart is where the page begins that an iterator could not read, if that is known.
	PageStart []byte
	// Remains are the bytes that failed the checksum, if the disk returned any. Space.Damage leaves them out.
	Remains []byte
	File    string
	Cause   error
}

func (d *Damage) Error() string   { return fmt.Sprintf("%v: %s: %v", ErrDamaged, d.File, d.Cause) }
func (d *Damage) Unwrap() []error { return []error{ErrDamaged, d.Cause} }

// Lasting reports whether the bytes are wrong or gone. Otherwise the disk has refused the read, and may yet return
// them.
func (d *Damage) Lasting() bool { return !refused(d.Cause) }

func refused(err error) bool {
	switch e := err.(type) { //nolint:errorlint // this is the walk through the tree
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(e.Unwrap(), refused)
	case interface{ Unwrap() error }:
		return refused(e.Unwrap())
	}
	return !slices.ContainsFunc([]error{ErrChecksum, io.EOF, fs.ErrNotExist}, func(gone error) bool {
		return errors.Is(err, gone)
	})
}

// DamagedValue returns the damage that an error tells of, if that is to one value, and otherwise nil.
func DamagedValue(err error) *Damage {
	if d, ok := errors.AsType[*Damage](err); ok && d.Key != nil {
		return d
	}
	return nil
}
