package archive

import "testing"

func TestALineThatCannotBeObeyedInFullIsRefused(t *testing.T) {
	for _, text := range []string{
		`{"tenant": "acme", "home": "east", "epoch": 500, "epoch": 1}`,
		`{"tenant": "acme", "key": "a", "value": 1, "key": "b", "value": 2}`,
		`{"tenant": "acme", "home": "west", "key": "a", "value": 1}`,
		`{"tenant": "acme", "epoch": 7, "key": "a", "value": 1}`,
	} {
		if _, err := parseLine([]byte(text)); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}

func TestHalfOfASurrogatePairIsNotReplaced(t *testing.T) {
	for text, accepted := range map[string]bool{
		`{"tenant": "acme", "key": "a", "text": "\"\ud800\""}`:                    false,
		`{"tenant": "acme", "key": "a", "text": "\"\ud83d\ude00\uDE00\""}`:        false,
		`{"tenant": "acme", "key": "a", "text": "\"\ufffd\ud83d\ude00\\ud800\""}`: true,
		`{"tenant": "acme", "key": "a", "value": "\ud800"}`:                       true,
	} {
		if _, err := parseLine([]byte(text)); (err == nil) != accepted {
			t.Errorf("%s gave %v", text, err)
		}
	}
}
