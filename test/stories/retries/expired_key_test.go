package retries

import (
	"bytes"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// strandUnderAnExpiredKey has a client send a=1 under a key, then a=2, and 80 minutes later another write under that key or a fresh one.
// The first write waited out a cut of 20 minutes, so West still has its key when East has let it expire. East therefore
// takes the last write as a new one, and acknowledges it. It is then stranded. East is left dead.
func strandUnderAnExpiredKey(t *testing.T, last *pb.Request) (*Cluster, *pb.CommitResponse) {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.Create("acme", East)
	c.Cut()
	c.Must(East, Put("acme", "a", "1", "hourly-job"))
	c.Run(20 * time.Minute)
	c.Heal()
	c.Must(East, Put("acme", "a", "2", ""))
	c.Run(60 * time.Minute)

	c.Cut()
	saved := c.Must(East, last).GetCommit()
	Equal(c, "the seq of the last write", saved.Seq, 3)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	return c, saved
}

// Nobody retries the stranded write, so it must wait in the ledger, and a replay must make it.
func TestAnOlderUseOfAKeySupersedesNoStrandedWrite(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]string{"control, a fresh key": "fresh", "a key that had expired": "hourly-job"} {
		t.Run(name, func(t *testing.T) {
			c, _ := strandUnderAnExpiredKey(t, Put("acme", "a", "1", key))
			c.BringBack(East)
			item, open := c.Ledger(West)[0], c.Status(West).StrandedOpen
			c.Must(West, Force(item.Id))
			c.Converge()
			if got := string(c.Must(West, Get("acme", "a", "")).GetGet().Value); got != "1" || open != 1 {
				t.Fatalf("a=1 was acknowledged and never retried. Its item was %v, with %d open; after a forced replay a=%s", item.State, open, got)
			}
		})
	}
}

// docs/reference/api.md: "If the first write was stranded and has not been replayed, the repeat is a new write".
func TestARetryThatMeetsAnOlderUseOfItsKeyLosesNothing(t *testing.T) {
	c, saved := strandUnderAnExpiredKey(t, Put("acme", "a", "1", "hourly-job"))
	c.Eventually("west says that the write is stranded", func() bool {
		return c.Do(West, Get("acme", "a", saved.Token)).GetError().GetCode() == pb.Code_CODE_STRANDED
	})
	retry := c.Must(West, Put("acme", "a", "1", "hourly-job")).GetCommit()
	c.BringBack(East)
	got, item := string(c.Must(West, Get("acme", "a", retry.Token)).GetGet().Value), c.Ledger(West)[0]
	if got != "1" && item.State != pb.StrandedState_STRANDED_STATE_OPEN {
		t.Fatalf("a=1 was acknowledged at seq %d, and its retry at seq %d; but a=%s, and the item is %v", saved.Seq, retry.Seq, got, item.State)
	}
}

// A key is used again in a long cut, once it has expired, so East makes and acknowledges three writes. All are stranded.
// The ledger takes the first and the last for one write.
func TestTwoStrandedUsesOfOneKeyAreTwoWrites(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]string{"control, a fresh key": "fresh", "a key that had expired": "hourly-job"} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.Create("acme", East)
			c.Cut()
			c.Must(East, Put("acme", "a", "1", "hourly-job"))
			c.Must(East, Put("acme", "a", "2", ""))
			c.Run(80 * time.Minute)
			Equal(c, "the seq of the last write", c.Must(East, Put("acme", "a", "1", key)).GetCommit().Seq, 3)
			c.Kill(East)
			c.AwaitOwner("acme", West)
			c.BringBack(East)
			Equal(c, "what was refused", c.ReplayAll(West), "")
			c.Converge()
			if got := string(c.Must(West, Get("acme", "a", "")).GetGet().Value); got != "1" {
				t.Fatalf("the last write was a=1. After a replay of all, a=%s, and the items are %s", got, c.Outline())
			}
		})
	}
}

// A client retries its stranded write at West. East returns, files the write and receives the retry, but the link
// fails before West has the item. East keeps no key for that match, so after a long cut its takeover finds the item open.
func TestARetryClosesItsItemThoughItsKeyHasExpired(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]time.Duration{"control": time.Minute, "80 minutes": 80 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.Create("acme", East)
			c.Cut()
			c.Must(East, Put("acme", "a", "1", "once"))
			c.Isolate(East)
			c.AwaitOwner("acme", West)
			retry := c.Must(West, Put("acme", "a", "1", "once")).GetCommit()
			c.DropFrom(East, CarriesEntries)
			c.Eventually("East has the retry", func() bool {
				return c.Tenant(East, "acme").GetOwner() == West && c.Tenant(East, "acme").Seq == retry.Seq
			})
			c.Cut()
			c.Run(cut)
			c.Kill(West)
			c.Run(10 * time.Second)
			c.Must(East, ConfirmDown(West))
			c.AwaitOwner("acme", East)
			c.BringBack(West)
			c.Run(15 * time.Second)
			inEast, inWest := c.Ledger(East)[0], c.Ledger(West)[0]
			c.Must(East, Force(inEast.Id))
			if seq := c.Tenant(East, "acme").Seq; seq != 1 || inEast.State != pb.StrandedState_STRANDED_STATE_SUPERSEDED {
				t.Fatalf("the write was retried within seconds, but its item was %s, with the conflict %q in East and %q in West. After a forced replay the tenant has it %d times",
					inEast.State.Name(), inEast.Conflict.Name(), inWest.Conflict.Name(), seq)
			}
		})
	}
}

func TestTheRetryOfAFiledWriteIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c, _ := strandUnderAnExpiredKey(t, Put("acme", "a", "1", "hourly-job"))
	c.BringBack(East)
	c.Must(West, Put("acme", "a", "1", "hourly-job"))
	Equal(c, "the record", c.Document("acme", "a"), "1")
	Equal(c, "the ledger", c.Outline(), "superseded")
}

// West has the item and the older use of its key, but has given the tenant back. It must not answer for the owner.
func TestARegionThatIsCutOffFromTheOwnerAnswersNoRetryFromAnOlderUseOfItsKey(t *testing.T) {
	c, _ := strandUnderAnExpiredKey(t, Put("acme", "a", "1", "hourly-job"))
	c.BringBack(East)
	c.Must(West, Failback(East))
	c.AwaitOwner("acme", East)
	c.Cut()
	c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, West, Put("acme", "a", "1", "hourly-job"))
	c.Heal()
	c.Converge()
	c.Must(West, Put("acme", "a", "1", "hourly-job"))
	c.Converge()
	Equal(c, "the record", c.Document("acme", "a"), "1")
	Equal(c, "the ledger", c.Outline(), "superseded")
}

// docs/reference/api.md: "If the first write was stranded and has not been replayed, the repeat is a new write". West cannot yet know that East used the key again.
func TestARetryBeforeTheRejoinIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c, _ := strandUnderAnExpiredKey(t, Put("acme", "a", "1", "hourly-job"))
	retry := c.Must(West, Put("acme", "a", "1", "hourly-job")).GetCommit()
	if got := string(c.Must(West, Get("acme", "a", retry.Token)).GetGet().Value); got != "1" {
		t.Fatalf("the retry was answered with seq %d, and a=%s", retry.Seq, got)
	}
}

// East's expiry of the key cannot reach West, so East goes on answering from the key, and strands no second use of it.
func TestAnOwnerKeepsAKeyUntilTheOtherRegionHasLetItExpire(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.Create("acme", East)
	job := func() uint64 { return c.Must(East, Put("acme", "a", "1", "hourly-job")).GetCommit().Seq }
	job()
	c.Converge()
	c.Run(61 * time.Minute)
	c.Cut()
	Equal(c, "the seq of a repeat in West after an hour", c.Must(West, Put("acme", "a", "1", "hourly-job")).GetCommit().Seq, 1)
	c.Run(35 * time.Minute)
	Equal(c, "the seq of a repeat in the cut", job(), 1)
	c.Heal()
	c.Run(3 * time.Minute)
	Equal(c, "the seq of a repeat after the cut", job(), 2)
}

// West receives the first use late, and East never hears that it did. So East lets the key expire in the cut, as if it had not arrived.
func TestARetryIsNotAnsweredFromAnOlderUseOfItsKeyWhoseDeliveryWasNotAcknowledged(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.Create("acme", East)
	c.Cut()
	c.Must(East, Put("acme", "a", "1", "hourly-job"))
	c.Must(East, Put("acme", "a", "2", ""))
	c.Run(20 * time.Minute)
	var crossed bool
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		crossed = crossed || from.Site == machine.East && topic == machine.TopicMirror && bytes.Contains(body, []byte("hourly-job"))
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return crossed && from.Site == machine.West && to.Site == machine.East
	}
	c.Eventually("West has the writes", func() bool { return c.Tenant(West, "acme").GetSeq() == 2 })
	c.Cut()
	c.Run(60 * time.Minute)
	Equal(c, "the seq of the last write", c.Must(East, Put("acme", "a", "1", "hourly-job")).GetCommit().Seq, 3)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	retry := c.Must(West, Put("acme", "a", "1", "hourly-job")).GetCommit()
	if got := string(c.Must(West, Get("acme", "a", retry.Token)).GetGet().Value); got != "1" {
		t.Fatalf("the retry was answered with seq %d, and a=%s", retry.Seq, got)
	}
}

func TestTheRetryOfADiscardedWriteIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c, _ := strandUnderAnExpiredKey(t, Put("acme", "a", "1", "hourly-job"))
	c.BringBack(East)
	c.Must(West, Resolve(c.Ledger(West)[0].Id, true))
	c.Must(West, Put("acme", "a", "1", "hourly-job"))
	Equal(c, "the record", c.Document("acme", "a"), "1")
}

// East's takeover ends its wait for West to let the key expire. West is down, and then takes over in turn without having heard of either.
func TestARivalThatWasDownAnswersNoRetryFromAnOlderUseOfItsKey(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.Create("acme", East)
	c.Cut()
	c.Must(East, Put("acme", "a", "1", "hourly-job"))
	c.Run(20 * time.Minute)
	c.Heal()
	c.Converge()
	c.Run(20 * time.Minute)
	c.Must(East, Put("acme", "a", "2", "another"))
	c.Run(30 * time.Minute)
	c.Cut()
	c.Run(10 * time.Minute)
	c.Kill(West)
	c.Eventually("East takes over", func() bool { return c.Status(East).Deposed == West })
	c.Run(10 * time.Second)
	Equal(c, "the seq of the last write", c.Must(East, Put("acme", "a", "1", "hourly-job")).GetCommit().Seq, 3)
	c.Kill(East)
	c.Witness.Kill()
	c.StartRegion(West)
	c.Run(30 * time.Second)
	c.Must(West, Vouch("disks"))
	c.Run(10 * time.Second)
	c.Must(West, ConfirmWitnessStoppedToo(East))
	c.Run(20 * time.Second)
	c.Must(West, Vouch("disks"))
	c.AwaitOwner("acme", West)
	retry := c.Must(West, Put("acme", "a", "1", "hourly-job")).GetCommit()
	if got := string(c.Must(West, Get("acme", "a", retry.Token)).GetGet().Value); got != "1" {
		t.Fatalf("the retry was answered with seq %d, and a=%s", retry.Seq, got)
	}
}
