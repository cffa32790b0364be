package requests

import (
	"fmt"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func keyedCommit(key string, ops ...*pb.Op) *pb.Request {
	return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{
		Tenant: "acme", IdempotencyKey: pb.NilIfEmpty(key), Ops: ops,
	}}}
}

func TestACondensedCommitNamesTheOperationsThatFailed(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	etag := c.Must(East, Put("acme", "large", `"`+strings.Repeat("x", 900_000)+`"`, "")).GetCommit().Etag
	other := c.Must(East, Put("acme", "small", "1", "")).GetCommit().Etag
	for want, guard := range map[string]func([]*pb.Op){
		"[30]":  func(ops []*pb.Op) { ops[30].IfAbsent = true },
		"[7 9]": func(ops []*pb.Op) { ops[7].IfAbsent, ops[9].IfMatch = true, pb.NilIfEmpty(other) },
		"[12 30]": func(ops []*pb.Op) {
			ops[3].IfMatch, ops[12].IfMatch, ops[30].IfMatch = pb.NilIfEmpty(etag), pb.NilIfEmpty(other), pb.NilIfEmpty(etag)
		},
	} {
		var ops []*pb.Op
		for range 31 {
			ops = append(ops, &pb.Op{Key: "large", Value: []byte("1")})
		}
		ops[30].Key = "small"
		guard(ops)
		var named []uint32
		for _, failed := range c.Do(East, keyedCommit("", ops...)).GetError().GetFailed() {
			named = append(named, failed.Op)
		}
		Equal(c, "the operations that failed", fmt.Sprint(named), want)
	}
}

func TestACommitOfChecksIsNoRepeatOfOneThatCheckedSomethingElse(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	stale := c.Must(East, Put("acme", "order", "{}", "")).GetCommit().Etag
	c.Must(East, Put("acme", "order", `{"status":"open"}`, ""))
	isOpen := func() *pb.Request {
		return keyedCommit("once", &pb.Op{Key: "order", Check: true, If: []byte(`{"/status":"open"}`)})
	}
	first := c.Must(East, isOpen()).GetCommit()
	for _, op := range []*pb.Op{{If: []byte(`{"/status":"paid"}`)}, {IfAbsent: true}, {IfMatch: pb.NilIfEmpty(stale)}} {
		op.Key, op.Check = "order", true
		c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, East, keyedCommit("once", op))
	}
	Equal(c, "the seq of a repeat", c.Must(East, isOpen()).GetCommit().Seq, first.Seq)
}
