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

func TestAListThatAnEarlierReleaseHasChangedIsRead(t *testing.T) {
	for _, first := range []*leasepb.WitnessedHistories{noHistories(), someHistories} {
		list := noHistories()
		if err := list.UnmarshalVT(encodeHistories(first)); err != nil || !slices.Equal(codec.Encode(list), codec.Encode(first)) {
			t.Fatalf("0.4.0 would read %v as %v: %v", first, list, err)
		}
		list.West.Retired = append(list.West.Retired, 8)
		if read, err := decodeHistories(codec.Encode(list)); err != nil || !slices.Equal(read.West.Retired, []uint64{8}) {
			t.Errorf("%v was read as %v: %v", list, read, err)
		}
	}
}
