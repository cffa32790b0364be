package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func putOp(key, document string) *pb.Op { return &pb.Op{Key: key, Value: []byte(document)} }
func mergeOp(key, patch string) *pb.Op  { return &pb.Op{Key: key, Merge: true, Value: []byte(patch)} }
func checkOp(key, holds string) *pb.Op  { return &pb.Op{Key: key, Check: true, If: []byte(holds)} }

// addOp has a min of zero.
func addOp(key, path string, by int64) *pb.Op {
	return &pb.Op{Key: key, Add: &pb.Add{Path: path, By: by, Min: new(int64(0))}}
}

func (l *lone) ask(idempotencyKey string, ops ...*pb.Op) *pb.Response {
	commit := &pb.CommitRequest{Tenant: "acme", IdempotencyKey: pb.NilIfEmpty(idempotencyKey), Ops: ops}
	return l.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: commit}})
}

func (l *lone) make(ops ...*pb.Op) *pb.CommitResponse {
	l.t.Helper()
	response := l.ask("", ops...)
	if response.GetCommit() == nil {
		l.t.Fatalf("%.200s was answered %v", fmt.Sprint(ops), response)
	}
	return response.GetCommit()
}

func (l *lone) mustHold(key, want string) {
	l.t.Helper()
	if got := l.get(key); got != want {
		l.t.Fatalf("%s has %.200s in %s, want %.200s", l.Region.Name(), got, key, want)
	}
}

func sums(saved *pb.CommitResponse) (text string) {
	for _, result := range saved.GetResults() {
		if result.Value == nil {
			text += "_ "
		} else {
			text += fmt.Sprint(*result.Value, " ")
		}
	}
	return text
}

func TestARepeatGetsTheSameResultsInEitherRegion(t *testing.T) {
	east, west := peerShards(t)
	east.put("stock", `{"n": 100}`)
	order := []*pb.Op{
		addOp("stock", "/n", -3), putOp("order", `{"n":0}`), checkOp("stock", `{"/n":100}`), addOp("stock", "/n", -4),
		{Key: "order", Add: &pb.Add{Path: "/n", By: -7}},
	}
	first := east.ask("once", order...).GetCommit()
	if got := sums(first); got != "97 _ _ 93 -7 " {
		t.Fatalf("the results are %s", got)
	}
	east.make(addOp("stock", "/n", -93))
	east.deliverAll(west)
	west.takeOver()
	for _, l := range []*lone{east, west} {
		if again := l.ask("once", order...); !proto.Equal(again.GetCommit(), first) {
			t.Errorf("%s answers the repeat %v, want %v", l.Region.Name(), again, first)
		}
		l.mustHold("stock", `{"n": 0}`)
	}
}

func TestAKeyIsForOneKindOfChange(t *testing.T) {
	east, _ := peerShards(t)
	ops := []*pb.Op{
		addOp("a", "/n", 1), addOp("a", "/n", 2), addOp("a", "/m", 1), {Key: "a", Add: &pb.Add{Path: "/n", By: 1}},
		mergeOp("a", `{}`), putOp("a", `{}`), checkOp("a", ""), putOp("a", ""),
	}
	for i, first := range ops {
		east.put("a", `{"n":0,"m":0}`)
		east.ask(fmt.Sprint(i), first)
		for _, second := range ops[i+1:] {
			if got := east.ask(fmt.Sprint(i), second); got.GetError().GetCode() != pb.Code_CODE_IDEMPOTENCY_MISMATCH {
				t.Errorf("%v after %v was answered %v", second, first, got)
			}
		}
	}
}

func TestARefusalListsEveryOperationThatFailed(t *testing.T) {
	east, _ := peerShards(t)
	etag := east.make(putOp("a", `{"n":1}`)).Etag
	for _, ops := range [][]*pb.Op{
		{addOp("a", "/n", -1), checkOp("none", ""), putOp("b", "1"), addOp("a", "/n", -1)},
		{putOp("b", "1"), {Key: "none", IfMatch: new("*")}, putOp("a", "1"), {Key: "a", IfAbsent: true}},
	} {
		var got string
		for _, f := range east.ask("", ops...).GetError().GetFailed() {
			got += fmt.Sprintf("%d %s %s;", f.Op, f.Key, f.Etag)
		}
		if want := "1 none ;3 a " + etag + ";"; got != want {
			t.Errorf("%v failed as %s, want %s", ops, got, want)
		}
		east.mustHold("a", `{"n":1}`)
		east.mustHold("b", "")
	}
}

func TestLimitsHoldOnWhatIsWorkedOut(t *testing.T) {
	east, _ := peerShardsWithMemory(t, 1<<30)
	largest := `{"n":9,"s":"` + strings.Repeat("x", limits.RecordBytes-len(`{"n":9,"s":""}`)) + `"}`
	var adds, checks []*pb.Op
	for i := range limits.InspectedBytes/limits.RecordBytes + 1 {
		east.put(fmt.Sprint(i), largest)
		adds = append(adds, addOp(fmt.Sprint(i), "/n", -1))
		checks = append(checks, checkOp(fmt.Sprint(i), `{"/n":9}`))
	}
	const fit = limits.CommitBytes / limits.RecordBytes
	for _, ops := range [][]*pb.Op{{addOp("0", "/n", 1)}, {mergeOp("0", `{"a":1}`)},
		append(adds[:fit:fit], putOp("new", "1")), checks} {
		if got := east.ask("", ops...); got.GetError().GetCode() != pb.Code_CODE_TOO_LARGE {
			t.Errorf("%v was answered %v", ops, got)
		}
	}
	east.mustHold("0", largest)
	east.make(checks[1:]...)
	east.make(adds[:fit]...)
	dearest := &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: adds[:fit]}}}
	if most := east.MayRead(dearest); most != limits.OverwrittenBytes {
		t.Errorf("admission is told that the dearest adds may read %d bytes", most)
	}

	// One record counts once, however many operations it has. Its tenant pays for its full size.
	var result Result
	commit := &pb.CommitRequest{Tenant: "acme", Ops: slices.Repeat([]*pb.Op{addOp("0", "/n", 0)}, limits.CommitOps)}
	east.ProposeCommit(east.Compress(commit), func(r Result) { result = r })
	east.make(checkOp("0", ""))
	if result.Response.GetCommit() == nil || result.ReadBytes/limits.RecordBytes != 1+rules.ChargePerByteLeft {
		t.Errorf("a thousand adds read %d bytes, and were refused with %v", result.ReadBytes,
			result.Response.GetError())
	}
}

func TestNothingIsWorkedOutOnALostRecord(t *testing.T) {
	east, _, _ := stocked(t)
	east.inOneBatch(func(c *apply.Change) { c.SetRecord("acme", "a", keyspace.StandIn(1, engine.Checksum{})) })
	for _, op := range []*pb.Op{addOp("a", "", 1), mergeOp("a", "{}"), checkOp("a", `{"":0}`)} {
		if got := east.ask("", op); got.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
			t.Errorf("%v was answered %v", op, got)
		}
	}
}

// Each replica compresses what it works out, and they repair each other by checksums. If a new library or setting
// changes these bytes, replicas of two releases would differ, so the change needs a feature level.
func TestWhatIsWorkedOutIsStoredAlikeByEveryRelease(t *testing.T) {
	east, _, _ := stocked(t)
	var lots strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&lots, `{"lot":"%x","cost":%d},`, i*i*7919, i%89)
	}
	east.make(mergeOp("a", `{"lots":[`+lots.String()+`0]}`))
	compressed := keyspace.ParseRecord(east.source(east.Group.Store()).Get(east.keys.Record("acme", "a"))).Compressed
	if got, want := engine.ChecksumOf(compressed), (engine.Checksum{Size: 12728, CRC: 3289568253}); got != want {
		t.Errorf("it is stored as %+v, and was as %+v", got, want)
	}
}
