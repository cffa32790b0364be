package verify

import (
	"testing"

	"tidewell.dev/homeport/internal/operate/snapshot"
)

// No fault makes two regions differ at the same write, so test/commands cannot show this.
func TestRecordsThatDifferAreNamed(t *testing.T) {
	at := func(documents map[string]string) *snapshot.Snapshot {
		s := &snapshot.Snapshot{Point: snapshot.Point{Seq: 7}, Records: map[string][]byte{}}
		for key, document := range documents {
			s.Records[key] = []byte(document)
		}
		return s
	}
	east := at(map[string]string{"a": "1", "b": "1", "c": "1", "e": "1", "f": "1", "g": "1"})
	west := at(map[string]string{"a": "1", "b": "1 ", "d": "1"})
	const want = "after write 7 these records differ: b, c (only in east), d (only in west), e (only in east), f (only in east), and 1 more"
	if got := describeRecords(east, west); got != want {
		t.Errorf("got %q", got)
	}
	if got := describeRecords(east, east); got != "" {
		t.Errorf("got %q of the same records", got)
	}
}
