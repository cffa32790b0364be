package verify

import (
	"maps"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// No fault makes two regions differ at the same write, so test/commands cannot show this.
func TestRecordsThatDifferAreNamed(t *testing.T) {
	at := func(documents map[string]string) pages {
		return func(yield func([]*pb.Op, error) bool) {
			for _, key := range slices.Sorted(maps.Keys(documents)) {
				if !yield(nil, nil) || !yield([]*pb.Op{{Key: key, Value: []byte(documents[key])}}, nil) {
					return
				}
			}
		}
	}
	east := at(map[string]string{"a": "1", "b": "1", "c": "1", "e": "1", "f": "1", "g": "1"})
	west := at(map[string]string{"a": "1", "b": "1 ", "d": "1"})
	const want = "after write 7 these records differ: b, c (only in east), d (only in west), e (only in east), f (only in east), and 1 more"
	if got, _ := describeRecords(east, nil, west, 7); got != want {
		t.Errorf("got %q", got)
	}
	if got, _ := describeRecords(east, nil, east, 7); got != "" {
		t.Errorf("got %q of the same records", got)
	}
	changes := snapshot.Changes{"b": []byte("1 "), "c": nil, "d": []byte("1"), "e": nil, "f": nil, "g": nil, "h": {1}}
	if got, _ := describeRecords(east, changes, west, 7); got != "after write 7 these records differ: h (only in east)" {
		t.Errorf("got %q after the changes", got)
	}
	broken := func(yield func([]*pb.Op, error) bool) { yield(nil, snapshot.ErrBroken) }
	if got, err := describeRecords(at(nil), nil, broken, 7); err == nil {
		t.Errorf("got %q of records that could not be read", got)
	}
}

func TestAnItemIsAlikeWhateverItsRecordHoldsNow(t *testing.T) {
	item := func(value, current, digest string, null ...string) *pb.StrandedWrite {
		return &pb.StrandedWrite{CurrentDigest: digest, Ops: []*pb.StrandedOp{{Key: "a", Value: []byte(value), Current: []byte(current), NullDocuments: null}}}
	}
	if hashItem(item("1", "2", "x")) != hashItem(item("1", "null", "y", "current")) {
		t.Error("an item differs because its record was written")
	}
	if hashItem(item("1", "2", "x")) == hashItem(item("3", "2", "x")) {
		t.Error("items with different documents are alike")
	}
}

func TestOnlyAnItemThatDiffersAtEveryLookIsNamed(t *testing.T) {
	for _, lacking := range []string{"", "z"} {
		decided := 0
		got, err := lastingDifferences(0, func() (east, west ledgerHashes, _ error) {
			east, west = ledgerHashes{"z": {1}}, ledgerHashes{"z": {1}}
			for i, id := range []string{"a", "b", "c", "d", "e", "f"} {
				east[id], west[id] = [32]byte{1}, [32]byte{1}
				if i == decided {
					west[id] = [32]byte{2} // its decision is in flight
				}
			}
			decided++
			delete(west, lacking)
			return east, west, nil
		})
		if want := map[string]string{"z": "these stranded writes differ: z (only in east)"}[lacking]; got != want || err != nil {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
}
