package rest

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"
)

// FuzzExactText demands that a key is what encoding/json reads, and is refused only where that would have put U+FFFD.
func FuzzExactText(f *testing.F) {
	for _, text := range []string{`"a/\u00e9\ud83d\ude00"`, `"\ud800"`, "\"\xff\"", `1`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var got exactText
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

func TestHalfOfASurrogatePairInAPathNamesNoOtherMember(t *testing.T) {
	for text, into := range map[string]any{
		`{"add": "k", "path": "/%s", "by": 1}`:      new(op),
		`{"next": "n", "into": "k", "path": "/%s"}`: new(op),
		`{"fields": ["/a", "/%s"]}`:                 new(indexDefinition),
	} {
		if err := json.Unmarshal(fmt.Appendf(nil, text, `\ufffd`), into); err != nil {
			t.Errorf("%s was refused with a whole character: %v", text, err)
		}
		if json.Unmarshal(fmt.Appendf(nil, text, `\ud800`), into) == nil {
			t.Errorf("%s was taken with half of a pair", text)
		}
	}
}
