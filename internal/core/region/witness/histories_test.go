package witness

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
)

var someHistories = &leasepb.WitnessedHistories{
	East: &leasepb.DirectoryHistories{Present: 7, Retired: []uint64{5, 6}}, West: &leasepb.DirectoryHistories{Present: 9},
}

func TestNoDamagedByteOfTheHistoriesIsBelieved(t *testing.T) {
	sound := encodeHistories(someHistories)
	for at := range sound {
		for value := range 256 {
			file := slices.Clone(sound)
			file[at] = byte(value)
			if _, err := decodeHistories(file); (err == nil) != (file[at] == sound[at]) {
				t.Fatalf("with %#x at %d: %v", value, at, err)
			}
		}
	}
}

func TestTheHistoriesOfEveryReleaseAreRead(t *testing.T) {
	for _, file := range [][]byte{codec.Encode(someHistories), encodeHistories(someHistories)} {
		list, err := decodeHistories(file)
		if err != nil || !slices.Equal(codec.Encode(list), codec.Encode(someHistories)) {
			t.Errorf("%x was read as %v: %v", file, list, err)
		}
	}
}
