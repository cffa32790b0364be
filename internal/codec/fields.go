package codec

import "encoding/binary"

// AppendNumbers appends varints, for the few formats that are too hot for protobuf.
func AppendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// AppendBytes appends a length and so many bytes.
func AppendBytes(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// Decoder reads fields off a buffer. After the first that is malformed it is bad, and empty.
type Decoder struct {
	Rest []byte
	Bad  bool
}

// Require makes the decoder bad unless ok, which it returns.
func (d *Decoder) Require(ok bool) bool {
	if !ok {
		d.Rest, d.Bad = nil, true
	}
	return ok
}

// Number reads a varint.
func (d *Decoder) Number() uint64 {
	n, size := binary.Uvarint(d.Rest)
	if !d.Require(size > 0) {
		return 0
	}
	d.Rest = d.Rest[size:]
	return n
}

// Fixed reads eight bytes, big-endian.
func (d *Decoder) Fixed() uint64 {
	if b := d.Take(8); b != nil {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}

// Bytes reads what AppendBytes wrote, without copying it.
func (d *Decoder) Bytes() []byte { return d.Take(d.Number()) }

// Take reads so many bytes, without copying them.
func (d *Decoder) Take(n uint64) []byte {
	if n == 0 || !d.Require(n <= uint64(len(d.Rest))) {
		return nil
	}
	b := d.Rest[:n:n]
	d.Rest = d.Rest[n:]
	return b
}
