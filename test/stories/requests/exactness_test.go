package requests

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAnAnsweredVouchIsAuditedThoughTheLeaderDiesAtOnce(t *testing.T) {
	for _, what := range []string{"region", "disks"} {
		t.Run(what, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Create("acme", East)
			c.Cut()
			c.RestartWith(East, c.Disks(East))
			c.Run(10 * time.Second)
			leader := c.Leader(East, replica.DirectoryGroup)
			Equal(c, "the vouch's error", c.DoAt(leader, Vouch(what)).GetError(), nil)
			leader.Crash()
			c.StartNode(East, leader, leader.Disk)
			c.Run(10 * time.Second)

			trail := c.Must(East, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}}).GetListAudit().GetItems()
			if !slices.ContainsFunc(trail, func(r *pb.AuditRecord) bool { return r.Action == "vouch" }) {
				t.Errorf("a vouch for the %s is missing from the audit trail: %v", what, trail)
			}
		})
	}
}

func TestACommitThatWritesOneRecordManyTimesReplacesItOnce(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	etag := c.Must(East, Put("acme", "cart", Noise(0, 15_000), "")).GetCommit().GetEtag()
	commit := func(conditions ...string) *pb.Request {
		r := &pb.CommitRequest{Tenant: "acme", IdempotencyKey: new("many")}
		for i := range 1000 {
			r.Ops = append(r.Ops, &pb.Op{Key: "cart", Value: fmt.Append(nil, i)})
		}
		for i, condition := range conditions {
			r.Ops[i].IfMatch = pb.NilIfEmpty(condition)
		}
		return &pb.Request{Body: &pb.Request_Commit{Commit: r}}
	}
	for _, conditions := range [][]string{{"stale"}, {"*", "stale", "*"}, {"stale", etag}, {etag, "stale"}} {
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, commit(conditions...))
	}
	token := c.Must(East, commit("*", etag, "", etag)).GetCommit().GetToken()
	Equal(c, "the repeat's token", c.Must(East, commit()).GetCommit().GetToken(), token)
	Equal(c, "the record", string(c.Must(West, Get("acme", "cart", token)).GetGet().GetValue()), "999")
	c.Converge()
}

// withALengthLost returns a stocked cluster in which no replica has record "a", or the bytes that say how long it was.
func withALengthLost(t *testing.T) *Cluster {
	c := Stocked(t)
	c.Must(East, SetQuota("acme", new(uint64(200))))
	loseWithItsLength(c, "a")
	return c
}

func loseWithItsLength(c *Cluster, key string) {
	c.SpoilEverywhere(key, East, West)
	for _, n := range c.EveryNode() {
		names, _ := n.Disk.List(StoreFolder)
		for _, name := range names {
			_ = n.Disk.Spoil(StoreFolder+name, func(data []byte) {
				if at := bytes.Index(data, []byte(Scrambled(key)[:15])); at >= 0 {
					clear(data[max(0, at-24) : at+len(Scrambled(key))])
				}
			})
		}
	}
	c.Do(East, Get("acme", key, ""))
	c.Run(70 * time.Second)
}

func TestTheDeletionOfOneOfTwoLostRecordsFreesItsBytes(t *testing.T) {
	c := withALengthLost(t)
	loseWithItsLength(c, "e")
	before := c.Tenant(East, "acme").Bytes
	c.Insist(East, Put("acme", "a", "", ""), "")
	Equal(c, "the bytes that were freed", before-c.Tenant(East, "acme").Bytes, uint64(len("a"+Scrambled("a"))))
}

func TestTheDeletionOfARecordWhoseLengthWasLostFreesItsBytes(t *testing.T) {
	c := withALengthLost(t)
	before := c.Tenant(East, "acme").Bytes
	c.Insist(East, Put("acme", "a", "", ""), "")
	c.Run(2 * time.Minute)
	Equal(c, "the bytes that were freed", before-c.Tenant(East, "acme").Bytes, uint64(len("a"+Scrambled("a"))))
}

func TestATenantThatIsEmptiedHasNoBytesThoughARecordsLengthWasLost(t *testing.T) {
	c := withALengthLost(t)
	for _, key := range Stock {
		c.Insist(East, Put("acme", key, "", ""), "")
	}
	c.Run(2 * time.Minute)
	c.Holds("acme", 0, 0, 200)
	c.Must(East, Put("acme", "a", Scrambled("a"), ""))
}

func TestAChangeOfQuotaIsNotAnsweredAsDoneUntilItIsAudited(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	change := SetQuota("acme", new(uint64(10)))
	change.GetSetQuota().IdempotencyKey = new("key")
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicLeaseRaft })
	Equal(c, "whether the outcome is unknown", c.Expect(pb.Code_CODE_UNAVAILABLE, East, change).GetError().GetOutcomeUnknown(), true)
	c.Heal()
	c.Holds("acme", 0, 0, 10)

	c.Must(East, change)
	c.Run(time.Second)
	trail := c.Must(East, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}}).GetListAudit().GetItems()
	if !slices.ContainsFunc(trail, func(r *pb.AuditRecord) bool { return r.Action == "set_quota" }) {
		t.Errorf("the change is missing from the audit trail: %v", trail)
	}
}

func TestAQuotaIsSetOnlyUnderTheEpochThatItNames(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	change := SetQuota("acme", new(uint64(10)))
	change.GetSetQuota().Epoch = c.Tenant(East, "acme").Epoch
	c.Must(East, change)
	c.Must(East, Move(West, "acme"))
	c.AwaitOwner("acme", West)
	change.GetSetQuota().MaxBytes = new(uint64(20))
	c.Expect(pb.Code_CODE_STALE_EPOCH, East, change)
	c.Holds("acme", 0, 0, 10)
}
