package phrases

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

type failer interface{ Fatalf(string, ...any) }

func trained(t failer, samples [][]byte) *Table {
	table, err := Parse(Train(samples))
	if err != nil {
		t.Fatalf("the table of %q does not parse: %v", samples, err)
	}
	return table
}

func roundTrip(t failer, table *Table, document []byte) {
	code := table.Encode([]byte("head"), document)
	if got := table.Decode([]byte("kept"), code[len("head"):], len(document)); string(got) != "kept"+string(document) {
		t.Fatalf("%q came back as %q", document, got)
	}
}

func TestAnyBytesComeBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		run := rapid.OneOf(rapid.StringMatching(`[a-f0-9]{1,70}`), rapid.StringMatching(`[",: {}]{1,70}`), rapid.String())
		noise := rapid.Map(rapid.SliceOf(rapid.Byte()), func(b []byte) string { return string(b) })
		repeated := rapid.SampledFrom(rapid.SliceOfN(run, 1, 12).Draw(t, "repeated"))
		text := rapid.Map(rapid.SliceOfN(rapid.OneOf(repeated, repeated, run, noise), 0, 40), func(pieces []string) []byte {
			return []byte(strings.Join(pieces, ""))
		})
		samples := rapid.SliceOfN(text, 0, 12).Draw(t, "samples")
		table := trained(t, samples)
		for _, document := range append(samples, text.Draw(t, "other"), slices.Concat(samples...)) {
			roundTrip(t, table, document)
		}
	})
}

func TestATableIsBoundedWhateverItsSamples(t *testing.T) {
	for _, format := range []string{"w%d ", "w%060d" + strings.Repeat(" ", 60)} {
		var sample []byte
		for word := range 2 * mostPhrases {
			sample = fmt.Appendf(sample, format, word)
		}
		roundTrip(t, trained(t, [][]byte{sample, sample, sample}), sample)
	}
}

func lines(n int) (samples [][]byte) {
	for i := range uint32(n) {
		samples = append(samples, fmt.Appendf(nil, `{"sku":"%08x","qty":%d}`, i*0x9e3779b1, i*37%500))
	}
	return samples
}

func TestATableKeepsNoWordOfOnlyTwoDocuments(t *testing.T) {
	private := []byte(strings.Repeat(`"Okafor",`, 50))
	if stored := Train(append(lines(20), private, private)); bytes.Contains(stored, []byte("Okafor")) {
		t.Errorf("it would outlive them in %q", stored)
	}
}

// Disks hold tables and codes, and a Raft log that is applied again must give the same code.
func TestTheFormatStays(t *testing.T) {
	const (
		stored = "011030313233343536373839616263646566080000000004000001030000000203000000030300000803080500" +
			"7b22736b75223a220803030700222c22717479223a01000000007d01000000007d"
		document = `{"sku":"0badf00d","qty":7}{"sku":"a","qty":1234567, "Größe":"XL"}`
		code     = "c06a3f408b2bfdbda8ccd7f522d2892e743f4286caaeb040a2f938921bb61dfe2c2b229da80acbac12f501"
	)
	raw, _ := hex.DecodeString(stored)
	table, err := Parse(raw)
	if err != nil {
		t.Fatal(err)
	}
	if got := table.Encode(nil, []byte(document)); hex.EncodeToString(got) != code {
		t.Errorf("the code is now %x", got)
	}
	roundTrip(t, table, []byte(document))
}

func FuzzTrain(f *testing.F) {
	f.Add(bytes.Join(lines(8), []byte("\n")), lines(9)[8])
	f.Fuzz(func(t *testing.T, samples, document []byte) {
		table := trained(t, bytes.Split(samples, []byte("\n")))
		roundTrip(t, table, document)
		roundTrip(t, table, samples)
	})
}

func FuzzDecode(f *testing.F) {
	table, document := trained(f, lines(20)), lines(21)[20]
	f.Add(table.Bytes(), table.Encode(nil, document), uint16(len(document)))
	f.Fuzz(func(t *testing.T, stored, code []byte, size uint16) {
		table, err := Parse(stored)
		if err != nil {
			return
		}
		if got := table.Decode(nil, code, int(size)); got != nil && len(got) != int(size) {
			t.Fatalf("%d bytes were asked for, and %d came", size, len(got))
		}
		roundTrip(t, table, code)
		roundTrip(t, table, document)
	})
}
