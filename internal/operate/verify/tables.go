package verify

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Only a digest tells of a tenant's sequences, of its indexes' rows, and of whatever else no request reads whole. Such a
// difference is believed if the same two digests are seen at every look, since work that is under way changes one.

// tableDifference is a table's two digests, for one tenant or, with no tenant, for the whole shard.
type tableDifference struct{ tenant, table, east, west string }

// atOneWrite reports whether both regions were scanned after the same write of the tenant.
func (p pair) atOneWrite() bool {
	east, west := p.east.GetTenant(), p.west.GetTenant()
	return east != nil && west != nil && east.Epoch == west.Epoch && east.Seq == west.Seq
}

// alike leaves the digests of tables to differingTables.
func (p pair) alike() bool {
	return proto.Equal(p.east.GetTenant(), p.west.GetTenant()) &&
		p.east.GetRecords() == p.west.GetRecords() &&
		p.east.GetRecordsDigest() == p.west.GetRecordsDigest() &&
		p.east.GetLedgerDigest() == p.west.GetLedgerDigest()
}

// differingTables compares each tenant that is at one write. If nothing differs for any tenant, it compares the shard's
// whole tables, some of which are not divided by tenant.
func differingTables(pairs map[string]pair, east, west *pb.DigestResponse) (found []tableDifference) {
	allAlike := true
	for tenant, p := range pairs {
		allAlike = allAlike && p.alike()
		// A tenant's row is among its tables, so a region that gives none is on an earlier release.
		if p.atOneWrite() && len(p.east.Tables) > 0 && len(p.west.Tables) > 0 {
			found = append(found, compareTables(tenant, p.east.Tables, p.west.Tables)...)
		}
	}
	if len(found) > 0 || !allAlike {
		return found
	}
	return compareTables("", east.Tables, west.Tables)
}

// compareTables takes a table that has no digest for an empty one.
func compareTables(tenant string, east, west []*pb.TableDigest) (found []tableDifference) {
	all := map[string]tableDifference{}
	for _, t := range east {
		all[t.Table] = tableDifference{tenant: tenant, table: t.Table, east: t.Digest}
	}
	for _, t := range west {
		all[t.Table] = tableDifference{tenant: tenant, table: t.Table, east: all[t.Table].east, west: t.Digest}
	}
	for _, table := range slices.Sorted(maps.Keys(all)) {
		if d := all[table]; d.east != d.west {
			found = append(found, d)
		}
	}
	return found
}

// namesByTenant lists each tenant's tables for a message.
func namesByTenant(tables []tableDifference) map[string]string {
	named := map[string]string{}
	for _, d := range tables {
		named[d.tenant] = strings.TrimPrefix(named[d.tenant]+", "+d.table, ", ")
	}
	return named
}
