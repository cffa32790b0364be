package ledger

import (
	"bytes"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

func TestNamesSortByTenantAndThenInTheOrderOfItsWrites(t *testing.T) {
	var names [][]byte
	for i, e := range []*shardpb.Entry{
		{Tenant: "a", Epoch: 1}, {Tenant: "a", Epoch: 1, Seq: 255}, {Tenant: "a", Epoch: 1, Seq: 256},
		{Tenant: "a", Epoch: 1 << 62, Seq: 1}, {Tenant: "a-", Epoch: 1},
	} {
		names = append(names, Name(ownership.Position{Incarnation: uint64(9 - i), Offset: uint64(9 - i)}, e))
		if got := EpochOf(names[i]); got != e.Epoch {
			t.Errorf("the name of %v has the epoch %d", e, got)
		}
	}
	if !slices.IsSortedFunc(names, bytes.Compare) {
		t.Fatalf("out of order: %q", names)
	}
}

func TestAnIDMustSpellATenantsItem(t *testing.T) {
	for name, want := range map[string]bool{"acme\x00rest": true, "acme": false, "\x00rest": false} {
		got, tenant, ok := ParseID(IDSpelling.EncodeToString([]byte(name)))
		if ok != want || ok && (string(got) != name || tenant != "acme") {
			t.Errorf("%q was read as %q of %q: %v", name, got, tenant, ok)
		}
	}
}
