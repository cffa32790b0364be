package keyspace

import (
	"bytes"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAZeroedRunHasNoItems(t *testing.T) {
	if items := ParseRun(1<<20, make([]byte, 4096)).Items; len(items) > 0 {
		t.Fatalf("it has %d", len(items))
	}
}

// Disks hold these bytes, so a change to any of them is a new disk format.
func TestKeysAndRecordsAreAsDisksHaveThem(t *testing.T) {
	k := Keys{Prefix: []byte("p")}
	record := Record{Origin: pb.West, Offset: 300, Epoch: 4, Seq: 5, Compressed: []byte("{}")}
	for want, got := range map[string][]byte{
		"p\x00":                              k.OtherBank().StateKey(),
		"pracme\x00a":                        k.Record("acme", "a"),
		"p\xf2acme\x00a":                     k.OtherBank().Record("acme", "a"),
		"pm\x00\x00\x00\x00\x00\x00\x01\x02": k.Log(pb.West).Key(258),
		"\x02\xac\x02\x04\x05{}":             record.AppendTo(nil),
	} {
		if string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAPortableKeyFitsAnyShardAndBank(t *testing.T) {
	from, to := Keys{Prefix: []byte("one"), Bank: SecondBank}, Keys{Prefix: []byte("another")}
	if got := to.Local(from.Portable(from.Record("acme", "a"))); !bytes.Equal(got, to.Record("acme", "a")) {
		t.Fatalf("it became %q", got)
	}
}

// A row leaves out its last fields when they are zero, so each must bring those before it.
func TestARowKeepsAnyOfItsOptionalFields(t *testing.T) {
	for _, r := range []Row{
		{},
		{Creation: 7},
		{ImportedEpochs: 8},
		{Dictionary: TenantDictionary{Id: 9, Origin: pb.West, Offset: 3, count: 1}},
		{Predecessor: LogEnds{1, 2}},
		{Deleted: true},
	} {
		r.Owner, r.Epoch = pb.East, 3
		if got := ParseRow(r.AppendTo(nil)); *got != r {
			t.Errorf("%+v came back as %+v", r, *got)
		}
	}
}
