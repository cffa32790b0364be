package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// populate gives West so many tenants of one record. A name is a prefix of up to ten others.
func (l *lone) populate(tenants int) {
	pending := 0
	done := func(Result) { pending-- }
	for i := range tenants {
		name := fmt.Sprint("a-small-shop-", i)
		pending += 3
		l.Propose(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: name, Home: pb.East}}}, done)
		l.ProposeCommit(l.Compress(&pb.CommitRequest{Tenant: name, Ops: []*pb.Op{{Key: "a", Value: []byte("1")}}}), done)
		l.Propose(&shardpb.Command{Body: &shardpb.Command_Move{Move: &shardpb.Move{Order: uint64(i + 1), To: pb.West, Tenants: []string{name}}}}, done)
		if i%100 == 0 || i == tenants-1 {
			l.world.RunUntil(time.Minute, func() bool { return pending == 0 })
		}
	}
}

func TestADigestHasEachTenantOnce(t *testing.T) {
	const tenants = 2001
	east := startLone(t, pb.East, loneMemoryBytes)
	east.populate(tenants)
	response, _ := east.Read(&pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{Shard: new(uint32(0))}}})
	digest, last := response.GetDigest(), ""
	if digest.GetTenants() != tenants || len(digest.ByTenant) != tenants {
		t.Fatalf("it counts %d tenants, and lists %d", digest.GetTenants(), len(digest.GetByTenant()))
	}
	for _, each := range digest.ByTenant {
		if each.Records != 1 || each.Tenant.Name <= last {
			t.Fatalf("after %q it has %v", last, each)
		}
		last = each.Tenant.Name
	}
}

func TestATenantsDigestTellsOfItsIndexesAndSequences(t *testing.T) {
	east := startLone(t, pb.East, loneMemoryBytes)
	east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "acme", Home: pb.East}}})
	east.put("a", `{"n":1}`)
	east.setIndex("by-n", &pb.IndexDefinition{Fields: []string{"/n"}})
	east.finishIndexes()
	east.do(commitOf(&pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Next: &pb.Next{Sequence: "no"}}}}))
	response, _ := east.Read(&pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{Shard: new(uint32(0))}}})
	tables := response.GetDigest().GetByTenant()[0].Tables
	for _, name := range []string{"tenants", "indexes", "index_rows", "sequences"} {
		if !slices.ContainsFunc(tables, func(d *pb.TableDigest) bool { return d.Table == name }) {
			t.Errorf("it has no digest of %s, but %v", name, tables)
		}
	}
}

// BenchmarkTakeover hands over one shard's part of a million tenants, with the cache that a node of 512 MiB has for it.
func BenchmarkTakeover(b *testing.B) {
	const tenants = 1_000_000 / 48
	east := startLone(b, pb.East, 100<<20)
	east.TenantMemory.Bytes = 32 << 20 / 48
	east.populate(tenants)
	b.ReportAllocs()
	for term := uint64(2); b.Loop(); term += 2 { // It has missed a term, so it takes its own tenants too.
		east.takeOverIn(term)
		east.world.Run(100 * time.Millisecond) // for the checkpoint
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*tenants), "µs/tenant")
}
