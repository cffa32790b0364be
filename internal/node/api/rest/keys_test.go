package rest

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"
)

// FuzzKeyText demands that a key is what encoding/json reads, and is refused only where that would have put U+FFFD.
func FuzzKeyText(f *testing.F) {
	for _, text := range []string{`"a/\u00e9\ud83d\ude00"`, `"\ud800"`, "\"\xff\"", `1`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var got keyText
		var decoded any
		refusal := json.Unmarshal(text, &got)
		_ = json.Unmarshal(text, &decoded)
		want, isString := decoded.(string)
		if refusal == nil && (!isString || string(got) != want || !utf8.Valid(text)) ||
			refusal != nil && isString && !strings.ContainsRune(want, utf8.RuneError) {
			t.Fatalf("%q was read as %q (%v), and by encoding/json as %q", text, got, refusal, decoded)
		}
	})
}
