package ledger

import (
	"fmt"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// spelled makes a commit of letters. A small one puts that record, and a capital merges into it.
func spelled(n int, letters string) *pb.Request {
	commit := &pb.CommitRequest{Tenant: "acme", IdempotencyKey: pb.NilIfEmpty(fmt.Sprint("key-", n))}
	for letter := range strings.SplitSeq(letters, "") {
		key := strings.ToLower(letter)
		commit.Ops = append(commit.Ops, &pb.Op{Key: key, Value: fmt.Appendf(nil, `{"n":%d}`, n), Merge: key != letter})
	}
	return &pb.Request{Body: &pb.Request_Commit{Commit: commit}}
}

// All of a run are stranded, and their client retries all but the last. Another may write before one of the retries.
func TestRetriesOfEarlierWritesAreNoConflictAndHideNone(t *testing.T) {
	t.Parallel()
	const nobody = -1
	for _, run := range []string{"A A A A", "A A a", "A a a", "A A a A", "ab ab ab", "ab ac ad", "a b ab a", "aB a a"} {
		for _, other := range []int{nobody, 0, 1} {
			t.Run(fmt.Sprint(run, " ", other), func(t *testing.T) {
				c := NewCluster(t, WithOneLog)
				c.Create("acme", East)
				c.Must(East, spelled(100, "ab"))
				c.Converge()
				commits := strings.Fields(run)
				var stranded []*pb.Request
				for i, letters := range commits {
					stranded = append(stranded, spelled(i, letters))
				}
				c.Strand("acme", stranded...)
				want := strings.Repeat("superseded, ", len(commits)-1) + "open"
				for i, letters := range commits[:len(commits)-1] {
					if i == other {
						c.Must(West, spelled(200, "A"))
						want += " written"
					}
					c.Must(West, spelled(i, letters))
				}
				c.BringBack(East)
				Equal(c, "the ledger", c.Outline(), want)
			})
		}
	}
}

func TestAStrandedRetryOfAnEarlierWriteIsNoConflict(t *testing.T) {
	t.Parallel()
	for name, retriedAgain := range map[string]bool{"it is replayed": false, "it is retried again": true} {
		t.Run(name, func(t *testing.T) {
			first := func() *pb.Request { return Put("acme", "order", "1", "first") }
			c := NewCluster(t, WithOneLog)
			c.Create("acme", East)
			c.Strand("acme", first(), Put("acme", "order", "2", "second"))
			c.BringBack(East)
			c.StrandInWest(first())
			c.BringBack(West)
			if retriedAgain {
				c.Must(East, first())
			}
			Equal(c, "the replays that are refused", c.ReplayAll(East), "")
			Equal(c, "the record", c.Document("acme", "order"), "2")
		})
	}
}

func TestTheReplayOfASecondAttemptHidesNoNewerWrite(t *testing.T) {
	put := func(n string) *pb.Request { return Put("acme", "order", n, "key-"+n) }
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Strand("acme", put("1"), put("2"))
	c.BringBack(East)
	c.StrandInWest(put("3"), put("1"), put("4"))
	c.BringBack(West)
	for _, item := range c.Ledger(East)[2:4] {
		c.Must(East, Resolve(item.Id, false))
	}
	c.Converge()
	Equal(c, "the ledger", c.Outline(), "superseded, open written, replayed, replayed, open")
}
