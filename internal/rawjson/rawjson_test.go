package rawjson

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

const sample = ` {"id" : -10.25e+3, "lines":[0,1E9 , {"é\"\\\/\b\f\n\r\t":true},[ ],{ },false],` +
	"\n\t\r" + `"a longer name, with \u00eF in it":null,"":"x"} `

func agree(t *testing.T, text []byte) {
	if got, want := Valid(text), json.Valid(text); got != want {
		t.Fatalf("%.200q is valid: %v, but json.Valid says %v", text, got, want)
	}
	value, rest, ok := Cut(text)
	if ok && !(json.Valid(value) && bytes.HasSuffix(text, rest) && len(bytes.TrimSpace(value)) == len(value)) {
		t.Fatalf("%.200q was cut into %.200q and %.200q", text, value, rest)
	}
}

func TestEveryChangeOfOneByteIsJudgedAsGoJudgesIt(t *testing.T) {
	for i := range len(sample) {
		for j := i; j <= len(sample); j++ {
			agree(t, []byte(sample[i:j]))
			agree(t, []byte(sample[:i]+sample[j:]))
		}
		for c := range 256 {
			other := string([]byte{byte(c)})
			agree(t, []byte(sample[:i]+other+sample[i+1:]))
			agree(t, []byte(sample[:i]+other+sample[i:]))
		}
	}
}

func FuzzValidAgreesWithGo(f *testing.F) {
	f.Add([]byte(sample))
	for _, depth := range []int{mostDepth, mostDepth + 1} {
		f.Add([]byte(strings.Repeat("[", depth) + strings.Repeat("]", depth)))
		f.Add([]byte(strings.Repeat(`{"a":`, depth) + "1" + strings.Repeat("}", depth)))
	}
	f.Fuzz(agree)
}

func BenchmarkValid(b *testing.B) {
	text := []byte("[" + strings.Repeat(sample+",", 3) + sample + "]")
	for name, valid := range map[string]func([]byte) bool{"rawjson": Valid, "json": json.Valid} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				valid(text)
			}
		})
	}
}
