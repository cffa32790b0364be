package peers

import "testing"

// Without the address, a node that has just started would hear whichever process of that name spoke first.
func TestANodeRemembersEachPeersDiskAndWhereItWasHeard(t *testing.T) {
	saved := diskRecords{latest: map[string]diskRecord{}}
	saved.set("b", diskID{generation: 2, name: 7}, "b:1")
	var s Set
	s.LoadDisks(saved.encode())
	if got, want := s.Disk("b"), saved.describe("b"); got.String() != want.String() {
		t.Fatalf("%v came back as %v", want, got)
	}
}
