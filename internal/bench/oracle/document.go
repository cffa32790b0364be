package oracle

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"strconv"

	"github.com/zeebo/xxh3"
)

// A document starts {"ref":"SUM RUN SERIAL", in hexadecimal and without the spaces. The sum covers all
// that follows it, the tenant and the key, so the document itself proves who saved it and where.
const (
	opening = `{"ref":"`
	sumAt   = len(opening)
	stampAt = sumAt + 16
	bodyAt  = stampAt + 16

	// SmallestDocument is the size of a document that has only its ref.
	SmallestDocument = bodyAt + len(`"}`)
)

// Stamp says which write saved a document. The load's is zero.
type Stamp struct {
	Run    uint32
	Serial uint32
}

// Version returns what the document stands for in the given run.
func (s Stamp) Version(run uint32) Version {
	switch s.Run {
	case run:
		return Version(s.Serial)
	case 0:
		return Loaded
	}
	return earlier | Version(2+(s.Run^s.Serial)%(pinnedAbsent-2))
}

// Seal returns what binds documents to a tenant.
func Seal(tenant string) uint64 { return xxh3.HashString(tenant) }

func sum(doc []byte, seal uint64, key uint32) uint64 {
	return xxh3.Hash(doc[stampAt:]) ^ seal ^ uint64(key)*0x9e3779b97f4a7c15
}

// Open returns the stamp of a document, if it is whole and was made for this tenant and key.
func Open(doc []byte, seal uint64, key uint32) (Stamp, error) {
	var ref [16]byte
	if len(doc) < SmallestDocument || string(doc[:sumAt]) != opening {
		return Stamp{}, errors.New("not a document that the benchmark wrote")
	}
	if _, err := hex.Decode(ref[:], doc[sumAt:bodyAt]); err != nil || binary.BigEndian.Uint64(ref[:]) != sum(doc, seal, key) {
		return Stamp{}, errors.New("a document that is damaged, or belongs under another key")
	}
	return Stamp{Run: binary.BigEndian.Uint32(ref[8:]), Serial: binary.BigEndian.Uint32(ref[12:])}, nil
}

// Document makes a wholesale order of the given size, or of SmallestDocument if that is larger.
func Document(random *rand.Rand, size int, seal uint64, key uint32, stamp Stamp) []byte {
	return Shape(appendOrder).Document(random, size, seal, key, stamp)
}

// Document is like the package's, for an order of this shape.
func (s Shape) Document(random *rand.Rand, size int, seal uint64, key uint32, stamp Stamp) []byte {
	var ref [16]byte
	binary.BigEndian.PutUint32(ref[8:], stamp.Run)
	binary.BigEndian.PutUint32(ref[12:], stamp.Serial)
	doc := make([]byte, 0, max(size, SmallestDocument)+longestField)
	doc = append(hex.AppendEncode(append(doc, opening...), ref[:]), '"')
	doc = append(s(doc, random, size-len("}")), '}')
	binary.BigEndian.PutUint64(ref[:], sum(doc, seal, key))
	hex.Encode(doc[sumAt:], ref[:8])
	return doc
}

// longestField bounds what is appended on trial, and taken back if it does not fit.
const longestField = 160

var (
	statuses = []string{"draft", "placed", "confirmed", "picking", "packed", "shipped", "invoiced", "on_hold"}
	terms    = []string{"net15", "net30", "net60", "prepaid"}
	cities   = []string{"Portland", "Tacoma", "Savannah", "Oakland", "Norfolk", "Duluth", "Mobile", "Newark"}
	goods    = []string{
		"arabica beans", "oat milk", "paper cups", "olive oil", "rye flour", "sea salt", "basmati rice", "green tea",
		"cane sugar", "dish soap", "tinned tomatoes", "smoked paprika", "bin liners", "cocoa nibs", "red lentils",
		"cider vinegar",
	}
)

// appendOrder adds an order's fields until doc has the given length: a heading, as many lines as
// fit, and a note for the rest. Codes and amounts are random enough that a block of orders
// compresses a little worse than 3 to 1.
func appendOrder(doc []byte, random *rand.Rand, length int) []byte {
	const note, closing = len(`,"note":""`), len("]")
	whole := len(doc)
	for field := 0; len(doc)+note+closing <= length; field++ {
		whole = len(doc)
		doc = appendField(doc, random, field)
	}
	doc = doc[:whole]
	if doc[whole-1] == '}' {
		doc = append(doc, ']')
	}
	if len(doc)+note > length {
		return append(doc, "          "[:max(0, length-len(doc))]...)
	}
	doc = append(doc, `,"note":"`...)
	for len(doc) < length {
		doc = append(append(doc, goods[random.IntN(len(goods))]...), ' ')
		doc = append(appendCode(doc, random, 10), ' ')
	}
	return append(doc[:length-1], '"')
}

func appendField(doc []byte, random *rand.Rand, field int) []byte {
	word := func(before string, words []string) {
		doc = append(append(doc, before...), words[random.IntN(len(words))]...)
	}
	code := func(before string, n int) { doc = appendCode(append(doc, before...), random, n) }
	number := func(before string, least, span int64) {
		doc = strconv.AppendInt(append(doc, before...), least+random.Int64N(span), 10)
	}
	switch field {
	case 0:
		word(`,"status":"`, statuses)
		code(`","buyer":"`, 12)
		code(`","po":"`, 20)
		number(`","placed":`, 1_790_000_000, 30_000_000)
	case 1:
		word(`,"terms":"`, terms)
		word(`","city":"`, cities)
		number(`","zip":`, 10_000, 90_000)
	default:
		if field == 2 {
			code(`,"lines":[{"sku":"`, 12)
		} else {
			code(`,{"sku":"`, 12)
		}
		word(`","item":"`, goods)
		code(`","lot":"`, 20)
		number(`","qty":`, 1, 500)
		number(`,"cents":`, 100, 90_000)
		doc = append(doc, '}')
	}
	return doc
}

// appendCode adds n random letters and digits.
func appendCode(doc []byte, random *rand.Rand, n int) []byte {
	var bits uint64
	for i := range n {
		bits >>= 5
		if i%12 == 0 {
			bits = random.Uint64()
		}
		doc = append(doc, "0123456789ABCDEFGHJKMNPQRSTVWXYZ"[bits&31])
	}
	return doc
}
