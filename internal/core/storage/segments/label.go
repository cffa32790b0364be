package segments

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/storage/durable"
)

// Only the index says where a value lies and whose it is. Some values may be the only copy of a write, and must outlive
// the index. Each of those that engine.Config.Labelled names follows a label, in its segment or inline in its page:
//
//	tag (4)  seal (8)  length of the value (4)  length of the key (a varint)  the key, without its space's bytes
//
// The seal is a hash of all that follows it, with the value. Both it and the tag come from a secret that never leaves
// this disk. Otherwise a tenant could put a label in a document, and have a write filed in another tenant's name.
//
// A label does not say whether its value is still in force. It is live for as long as the value is.

const (
	tagBytes    = 4
	sealedFrom  = tagBytes + 8
	keyLengthAt = sealedFrom + 4
	spaceBytes  = 2
)

// MostSavedBytes is about what a key and its value add to the files, if they have a label and share no prefix with
// their neighbours. A page is written twice, and with it a value that is inline.
func MostSavedBytes(keyBytes, valueBytes int) int {
	const pageEntryBytes, locationBytes = 5, 16
	labelled := keyLengthAt + keyBytes + valueBytes
	if valueBytes <= MostInlineBytes {
		return 2 * (pageEntryBytes + keyBytes + labelled)
	}
	return 2*(pageEntryBytes+keyBytes+locationBytes) + labelled
}

func (s *Space) labels(key []byte) bool { return s.store.labelled != nil && s.store.labelled(key) }

// labelledKey returns where the key begins in a label, and where the label ends. It takes any bytes, and then may
// return any end.
func labelledKey(label []byte) (start, end int) {
	length, size := binary.Uvarint(label[keyLengthAt:])
	start = keyLengthAt + max(size, 1)
	return start, start + int(min(length, uint64(len(label))))
}

func (s *Space) salt() uint64 { return xxh3.HashSeed(s.id.Span().Start, s.store.secret) }
func (s *Space) tag() []byte  { return binary.LittleEndian.AppendUint32(nil, uint32(s.salt())) }

// storeLabelled keeps a label and its value together.
func (d *draft) storeLabelled(key, value []byte) payload {
	b := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(d.labelBuffer[:0], uint32(d.salt)), 0)
	b = binary.AppendUvarint(binary.LittleEndian.AppendUint32(b, uint32(len(value))), uint64(len(key)-spaceBytes))
	b = append(b, key[spaceBytes:]...)
	labelBytes := len(b)
	b = append(b, value...)
	binary.LittleEndian.PutUint64(b[tagBytes:], xxh3.HashSeed(b[sealedFrom:], d.salt))
	d.labelBuffer = b
	if len(value) <= MostInlineBytes {
		return append(append(d.payload[:0], labelledInline...), b...)
	}
	at := d.writeAfter(d.values, b, labelBytes)
	if measure := d.space.store.contentBytes; measure != nil {
		at.contentBytes = measure(key, value)
	}
	return appendLocated(d.payload[:0], at, labelBytes)
}

// SearchLabels yields every whole value that has a label in any of the space's files, and does not read the index. A
// key may come many times, and with values that have since been overwritten or deleted. It blocks, as does every change
// to the space meanwhile.
func (s *Space) SearchLabels(yield func(key, value []byte)) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	tag := s.tag()
	for _, path := range s.pathsOnDisk() {
		data, err := durable.ReadFile(s.store.fs, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for at := bytes.Index(data, tag); at >= 0; at = bytes.Index(data, tag) {
			if key, value := s.openLabel(data[at:]); key != nil {
				yield(key, value)
			}
			data = data[at+1:]
		}
	}
	return nil
}

// openLabel returns nothing unless the data begins with a label and its value, both whole.
func (s *Space) openLabel(data []byte) (key, value []byte) {
	if len(data) <= keyLengthAt {
		return nil, nil
	}
	keyStart, start := labelledKey(data)
	end := start + int(binary.LittleEndian.Uint32(data[sealedFrom:]))
	if end > len(data) || xxh3.HashSeed(data[sealedFrom:end], s.salt()) != binary.LittleEndian.Uint64(data[tagBytes:]) {
		return nil, nil
	}
	return slices.Concat(s.id.Span().Start[:spaceBytes], data[keyStart:start]), data[start:end:end]
}
