package reads

import (
	"strconv"
	"testing"
)

// A response is cloned to outlive its reader's next read, and a clone shares its strings.
func TestALaterReadOverwritesNoStringOfAResponse(t *testing.T) {
	var m responseMemory
	var kept []string
	for i := range sharedTextBytes {
		m.beginRead()
		kept = append(kept, m.text([]byte(strconv.Itoa(i))))
	}
	for i, text := range kept {
		if text != strconv.Itoa(i) {
			t.Fatalf("%d has become %q", i, text)
		}
	}
}
