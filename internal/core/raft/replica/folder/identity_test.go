package folder

import (
	"reflect"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/release"
)

func TestNoDamagedByteOfAnIdentityIsBelieved(t *testing.T) {
	self := Identity{
		Format: release.SealedIdentity.DiskFormat(), Release: "0.5.0", Cluster: "rehearsal", Region: "east", Node: "a",
		Shards: 48, CopiedFrom: []string{"test"},
	}
	sound, err := self.encode()
	if _, unreadable := decodeIdentity(sound); err != nil || unreadable != nil {
		t.Fatal(err, unreadable)
	}
	for at := range sound {
		for value := range 256 {
			text := slices.Clone(sound)
			text[at] = byte(value)
			if found, err := decodeIdentity(text); err == nil && !reflect.DeepEqual(found, self) {
				t.Fatalf("%s was believed", text)
			}
		}
	}
}
