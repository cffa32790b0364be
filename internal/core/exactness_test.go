package core_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAnAnsweredVouchIsAuditedThoughTheLeaderDiesAtOnce(t *testing.T) {
	for _, what := range []string{"region", "disks"} {
		t.Run(what, func(t *testing.T) {
			c := newCluster(t, twoSites)
			c.create("acme", east)
			c.cut()
			c.restartWith(east, c.disks(east))
			c.Run(10 * time.Second)
			leader := c.leader(east, replica.DirectoryGroup)
			equal(c, "the vouch's error", c.doAt(leader, vouch(what)).GetError(), nil)
			leader.crash()
			c.startNode(east, leader, leader.disk)
			c.Run(10 * time.Second)

			trail := c.must(east, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}}).GetListAudit().GetItems()
			if !slices.ContainsFunc(trail, func(r *pb.AuditRecord) bool { return r.Action == "vouch" }) {
				t.Errorf("a vouch for the %s is missing from the audit trail: %v", what, trail)
			}
		})
	}
}

func TestACommitThatWritesOneRecordManyTimesReplacesItOnce(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	etag := c.must(east, put("acme", "cart", noise(0, 15_000), "")).GetCommit().GetEtag()
	commit := func(conditions ...string) *pb.Request {
		r := &pb.CommitRequest{Tenant: "acme", IdempotencyKey: "many"}
		for i := range 1000 {
			r.Ops = append(r.Ops, &pb.Op{Key: "cart", Value: fmt.Append(nil, i)})
		}
		for i, condition := range conditions {
			r.Ops[i].IfMatch = condition
		}
		return &pb.Request{Body: &pb.Request_Commit{Commit: r}}
	}
	for _, conditions := range [][]string{{"stale"}, {"*", "stale", "*"}, {"stale", etag}, {etag, "stale"}} {
		c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, commit(conditions...))
	}
	token := c.must(east, commit("*", etag, "", etag)).GetCommit().GetToken()
	equal(c, "the repeat's token", c.must(east, commit()).GetCommit().GetToken(), token)
	equal(c, "the record", string(c.must(west, get("acme", "cart", token)).GetGet().GetValue()), "999")
	c.converge()
}

// withALengthLost returns a stocked cluster in which no replica has record "a", or the bytes that say how long it was.
func withALengthLost(t *testing.T) *cluster {
	c := stocked(t)
	c.must(east, setQuota("acme", new(uint64(200))))
	c.spoilEverywhere("a", east, west)
	for _, n := range c.everyNode() {
		names, _ := n.disk.List(storeFolder)
		for _, name := range names {
			_ = n.disk.Spoil(storeFolder+name, func(data []byte) {
				if at := bytes.Index(data, []byte(scrambled("a")[:15])); at >= 0 {
					clear(data[max(0, at-24) : at+len(scrambled("a"))])
				}
			})
		}
	}
	c.do(east, get("acme", "a", ""))
	c.Run(70 * time.Second)
	return c
}

func TestTheDeletionOfARecordWhoseLengthWasLostFreesItsBytes(t *testing.T) {
	c := withALengthLost(t)
	before := c.tenant(east, "acme").Bytes
	c.insist(east, put("acme", "a", "", ""), "")
	c.Run(2 * time.Minute)
	equal(c, "the bytes that were freed", before-c.tenant(east, "acme").Bytes, uint64(len("a"+scrambled("a"))))
}

func TestATenantThatIsEmptiedHasNoBytesThoughARecordsLengthWasLost(t *testing.T) {
	c := withALengthLost(t)
	for _, key := range stock {
		c.insist(east, put("acme", key, "", ""), "")
	}
	c.Run(2 * time.Minute)
	c.holds("acme", 0, 0, 200)
	c.must(east, put("acme", "a", scrambled("a"), ""))
}

func TestAChangeOfQuotaIsNotAnsweredAsDoneUntilItIsAudited(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	change := setQuota("acme", new(uint64(10)))
	change.GetSetQuota().IdempotencyKey = "key"
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicLeaseRaft })
	equal(c, "whether the outcome is unknown", c.expect(pb.Code_CODE_UNAVAILABLE, east, change).GetError().GetOutcomeUnknown(), true)
	c.heal()
	c.holds("acme", 0, 0, 10)

	c.must(east, change)
	c.Run(time.Second)
	trail := c.must(east, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}}).GetListAudit().GetItems()
	if !slices.ContainsFunc(trail, func(r *pb.AuditRecord) bool { return r.Action == "set_quota" }) {
		t.Errorf("the change is missing from the audit trail: %v", trail)
	}
}
