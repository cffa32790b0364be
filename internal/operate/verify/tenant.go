package verify

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/codec"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// A tenant that differs is looked at this often, and this far apart, before that is believed.
	looks     = 5
	lookEvery = 500 * time.Millisecond
	// arrival is how long a write that East has shown may take to show in West.
	arrival   = 10 * time.Second
	keysNamed = 5
)

// compareTenant says what differs, if anything does.
func (c *comparison) compareTenant(ctx context.Context, tenant string, p pair) (what string, err error) {
	east, west := p.east.GetTenant(), p.west.GetTenant()
	switch {
	case p.alike():
		return "", nil
	case c.apart():
		return p.describe(), nil
	case proto.Equal(east, west) && p.east.RecordsDigest != p.west.RecordsDigest:
		// No write in flight can explain this, so it stands even if the documents turn out alike.
		what, err = c.compareRecords(ctx, tenant)
		return cmp.Or(what, fmt.Sprintf("its stored records differ after write %d", east.Seq)), err
	}
	for range looks {
		what, err = c.lookAgain(ctx, tenant, p)
		if what == "" || err != nil {
			break
		}
		// The link may have been cut since the comparison began, or so shortly before that the nodes asked
		// had not noticed. The operator would then be told that the regions differ though they had caught up.
		_, eastErr := c.checkContact(ctx, c.east, &pb.StatusRequest{})
		_, westErr := c.checkContact(ctx, c.west, &pb.StatusRequest{})
		if err := cmp.Or(eastErr, westErr); err != nil || c.apart() {
			return p.describe(), err
		}
		time.Sleep(lookEvery)
	}
	return what, err
}

// describe says how the digests differ.
func (p pair) describe() string {
	east, west := p.east.GetTenant(), p.west.GetTenant()
	return cmp.Or(compareOwners(east, west), compareSeqs(east, west), compareQuotas(east, west),
		"its records or its stranded writes differ")
}

func (c *comparison) lookAgain(ctx context.Context, tenant string, p pair) (string, error) {
	east, eastErr := c.east.tenant(ctx, tenant)
	west, westErr := c.west.tenant(ctx, tenant)
	if err := cmp.Or(eastErr, westErr); err != nil {
		return "", err
	}
	if what := cmp.Or(compareOwners(east, west), compareQuotas(east, west), compareIndexes(east, west)); what != "" {
		return what, nil
	}
	if east != nil {
		if what, err := c.compareRecords(ctx, tenant); what != "" || err != nil {
			return what, err
		}
	}
	if p.east.GetLedgerDigest() == p.west.GetLedgerDigest() {
		return "", nil
	}
	return c.compareLedgers(ctx, tenant)
}

// tenant returns nil if the region has none of that name.
func (r region) tenant(ctx context.Context, name string) (*pb.Tenant, error) {
	t, err := r.client.Tenant(ctx, name)
	if errors.Is(err, client.ErrTenantNotFound) {
		return nil, nil
	}
	return t, err
}

func compareOwners(east, west *pb.Tenant) string {
	describe := func(t *pb.Tenant) string {
		if t.GetEpoch() == 0 {
			return "no such tenant"
		}
		return fmt.Sprintf("home %s, owner %s, epoch %d", t.Home.Name(), t.Owner.Name(), t.Epoch)
	}
	if describe(east) == describe(west) {
		return ""
	}
	return fmt.Sprintf("east has %s; west has %s", describe(east), describe(west))
}

// compareQuotas compares those in force, so it also shows nodes whose default-quota differs.
func compareQuotas(east, west *pb.Tenant) string {
	describe := func(t *pb.Tenant) string {
		if t == nil || t.MaxBytes == nil {
			return "no quota"
		}
		return fmt.Sprintf("a quota of %d bytes", *t.MaxBytes)
	}
	if describe(east) == describe(west) {
		return ""
	}
	return fmt.Sprintf("east has %s; west has %s", describe(east), describe(west))
}

// compareIndexes compares their names and definitions. A build may be further on in one region.
func compareIndexes(east, west *pb.Tenant) string {
	same := func(a, b *pb.Index) bool { return a.Name == b.Name && proto.Equal(a.Definition(), b.Definition()) }
	if slices.EqualFunc(east.GetIndexes(), west.GetIndexes(), same) {
		return ""
	}
	return "the definitions of its indexes differ"
}

func compareSeqs(east, west *pb.Tenant) string {
	if east.GetSeq() == west.GetSeq() {
		return ""
	}
	return fmt.Sprintf("east is at write %d, and west at write %d", east.GetSeq(), west.GetSeq())
}

// ledgerHashes has a hash of each of a tenant's items, which may together be larger than memory.
type ledgerHashes map[string][sha256.Size]byte

func (c *comparison) compareLedgers(ctx context.Context, tenant string) (string, error) {
	return lastingDifferences(lookEvery, func() (east, west ledgerHashes, _ error) {
		east, eastErr := c.east.ledger(ctx, tenant)
		west, westErr := c.west.ledger(ctx, tenant)
		return east, west, cmp.Or(eastErr, westErr)
	})
}

// lastingDifferences names the items that differ at every look. The ledgers cannot be read at one point of the tenant's
// order, so while an operator works through them, each look finds other decisions in flight.
func lastingDifferences(pause time.Duration, read func() (east, west ledgerHashes, _ error)) (string, error) {
	var suspects map[string]bool
	for look := 1; ; look++ {
		east, west, err := read()
		if err != nil {
			return "", err
		}
		still := map[string]bool{}
		for _, ledger := range []ledgerHashes{east, west} {
			for id := range ledger {
				if east[id] != west[id] && (look == 1 || suspects[id]) {
					still[id] = true
				}
			}
		}
		suspects = still
		if len(suspects) == 0 {
			return "", nil
		}
		if look == looks {
			var found differences
			for _, id := range slices.Sorted(maps.Keys(suspects)) {
				_, inEast := east[id]
				_, inWest := west[id]
				found.add(id, inEast, inWest)
			}
			return "these stranded writes differ: " + found.String(), nil
		}
		time.Sleep(pause)
	}
}

func (r region) ledger(ctx context.Context, tenant string) (ledgerHashes, error) {
	writes := ledgerHashes{}
	for w, err := range r.client.Ledger(ctx, tenant, 0) {
		if err != nil {
			return nil, err
		}
		writes[w.Id] = hashItem(w)
	}
	return writes, nil
}

// hashItem leaves out what an item shows of its records as they are now. That is theirs, and not the ledger's.
func hashItem(w *pb.StrandedWrite) [sha256.Size]byte {
	w.Conflict = 0
	w.ConflictKey = ""
	w.ForceRefusal = ""
	w.CurrentOmitted = false
	w.CurrentDigest = ""
	for _, op := range w.Ops {
		op.Current = nil
		op.NullDocuments = slices.DeleteFunc(op.NullDocuments, func(which string) bool { return which == "current" })
	}
	return sha256.Sum256(codec.Encode(w))
}
