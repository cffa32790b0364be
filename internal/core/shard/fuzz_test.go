package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// FuzzStoredValue reads any bytes as each of the values that are not protobuf. A re-seed brings them
// over the link.
func FuzzStoredValue(f *testing.F) {
	f.Add([]byte("\x01\x02\x01\x01\x03\x04\x05\x06\x07\x08\x09\x0a"))
	f.Add([]byte("0"))
	f.Fuzz(func(_ *testing.T, b []byte) {
		keyspace.ParseRecord(b)
		keyspace.ParseRow(b)
		keyspace.ParseRun(1, b)
		keyspace.ParseIdempotencyRecord(b)
		keyspace.ParseCondemnation(b)
		rules.DecodeResults(string(b))
		(&cache.BloomFilter{}).AddKey(b, nil)
		apply.SiftSameKeyItems(&cache.BloomFilter{}, b, b)
	})
}

// FuzzEntry gives an inbox any bytes as its next entry, and reads all that may show it. It may halt
// the shard, but a panic would come again in every replica, at every restart.
func FuzzEntry(f *testing.F) {
	write := &shardpb.Entry{Tenant: "acme", Epoch: 1, Seq: 1, IdempotencyKey: "key", Ops: []*pb.Op{{Key: "a", Value: []byte("1")}}}
	move := &shardpb.Entry{Kind: shardpb.Kind_KIND_MOVE, Handovers: []*shardpb.Handover{{Tenant: "acme", Owner: pb.West, Epoch: 2, WasEpoch: 1}}}
	creation := &shardpb.Entry{Kind: shardpb.Kind_KIND_CREATION, Handovers: []*shardpb.Handover{{Tenant: "new", Owner: pb.East, Epoch: 1}}}
	shortUndo := write.CloneVT()
	shortUndo.Undo = &shardpb.Undo{LastOffset: 1}
	for _, e := range []*shardpb.Entry{write, move, creation, shortUndo} {
		f.Add(codec.Encode(e), false)
		f.Add(codec.Encode(e), true)
	}
	f.Fuzz(func(t *testing.T, entry []byte, stranded bool) {
		east, west := peerShards(t)
		b := east.NewBatch(east.ShardState().Outbox.End+1, [][]byte{entry})
		if stranded {
			west.takeOver()
			b.Term, b.StrandedBy = west.ShardState().Term, west.ShardState().Term
		}
		west.receive(b)
		for _, request := range []*pb.Request{
			{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme"}}},
			{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: pb.East}}},
			{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{}}},
			{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Kind: pb.KindAny}}},
			{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}},
			{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}},
		} {
			west.Read(request)
		}
	})
}
