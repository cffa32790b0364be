package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// strandUnderAnExpiredKey has a client send a=1 under a key, then a=2, and 80 minutes later another write under that key or a fresh one.
// The first write waited out a cut of 20 minutes, so West still has its key when East has let it expire. East therefore
// takes the last write as a new one, and acknowledges it. It is then stranded. East is left dead.
func strandUnderAnExpiredKey(t *testing.T, last *pb.Request) (*cluster, *pb.CommitResponse) {
	c := newCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.create("acme", east)
	c.cut()
	c.must(east, put("acme", "a", "1", "hourly-job"))
	c.Run(20 * time.Minute)
	c.heal()
	c.must(east, put("acme", "a", "2", ""))
	c.Run(60 * time.Minute)

	c.cut()
	saved := c.must(east, last).GetCommit()
	equal(c, "the seq of the last write", saved.Seq, 3)
	c.kill(east)
	c.awaitOwner("acme", west)
	return c, saved
}

// Nobody retries the stranded write, so it must wait in the ledger, and a replay must make it.
func TestAnOlderUseOfAKeySupersedesNoStrandedWrite(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]string{"control, a fresh key": "fresh", "a key that had expired": "hourly-job"} {
		t.Run(name, func(t *testing.T) {
			c, _ := strandUnderAnExpiredKey(t, put("acme", "a", "1", key))
			c.bringBack(east)
			item, open := c.ledger(west)[0], c.status(west).StrandedOpen
			c.must(west, force(item.Id))
			c.converge()
			if got := string(c.must(west, get("acme", "a", "")).GetGet().Value); got != "1" || open != 1 {
				t.Fatalf("a=1 was acknowledged and never retried. Its item was %v, with %d open; after a forced replay a=%s", item.State, open, got)
			}
		})
	}
}

// docs/api.md: "If the first was stranded and not replayed, the repeat is a new write".
func TestARetryThatMeetsAnOlderUseOfItsKeyLosesNothing(t *testing.T) {
	c, saved := strandUnderAnExpiredKey(t, put("acme", "a", "1", "hourly-job"))
	c.eventually("west says that the write is stranded", func() bool {
		return c.do(west, get("acme", "a", saved.Token)).GetError().GetCode() == pb.Code_CODE_STRANDED
	})
	retry := c.must(west, put("acme", "a", "1", "hourly-job")).GetCommit()
	c.bringBack(east)
	got, item := string(c.must(west, get("acme", "a", retry.Token)).GetGet().Value), c.ledger(west)[0]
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
			c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.create("acme", east)
			c.cut()
			c.must(east, put("acme", "a", "1", "hourly-job"))
			c.must(east, put("acme", "a", "2", ""))
			c.Run(80 * time.Minute)
			equal(c, "the seq of the last write", c.must(east, put("acme", "a", "1", key)).GetCommit().Seq, 3)
			c.kill(east)
			c.awaitOwner("acme", west)
			c.bringBack(east)
			equal(c, "what was refused", c.replayAll(west), "")
			c.converge()
			if got := string(c.must(west, get("acme", "a", "")).GetGet().Value); got != "1" {
				t.Fatalf("the last write was a=1. After a replay of all, a=%s, and the items are %s", got, c.outline())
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
			c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.create("acme", east)
			c.cut()
			c.must(east, put("acme", "a", "1", "once"))
			c.isolate(east)
			c.awaitOwner("acme", west)
			retry := c.must(west, put("acme", "a", "1", "once")).GetCommit()
			c.dropFrom(east, carriesEntries)
			c.eventually("East has the retry", func() bool {
				return c.tenant(east, "acme").GetOwner() == west && c.tenant(east, "acme").Seq == retry.Seq
			})
			c.cut()
			c.Run(cut)
			c.kill(west)
			c.Run(10 * time.Second)
			c.must(east, confirmDown(west))
			c.awaitOwner("acme", east)
			c.bringBack(west)
			c.Run(15 * time.Second)
			inEast, inWest := c.ledger(east)[0], c.ledger(west)[0]
			c.must(east, force(inEast.Id))
			if seq := c.tenant(east, "acme").Seq; seq != 1 || inEast.State != pb.StrandedState_STRANDED_STATE_SUPERSEDED {
				t.Fatalf("the write was retried within seconds, but its item was %s, with the conflict %q in East and %q in West. After a forced replay the tenant has it %d times",
					inEast.State.Name(), inEast.Conflict.Name(), inWest.Conflict.Name(), seq)
			}
		})
	}
}

func TestTheRetryOfAFiledWriteIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c, _ := strandUnderAnExpiredKey(t, put("acme", "a", "1", "hourly-job"))
	c.bringBack(east)
	c.must(west, put("acme", "a", "1", "hourly-job"))
	equal(c, "the record", c.document("acme", "a"), "1")
	equal(c, "the ledger", c.outline(), "superseded")
}

// West has the item and the older use of its key, but has given the tenant back. It must not answer for the owner.
func TestARegionThatIsCutOffFromTheOwnerAnswersNoRetryFromAnOlderUseOfItsKey(t *testing.T) {
	c, _ := strandUnderAnExpiredKey(t, put("acme", "a", "1", "hourly-job"))
	c.bringBack(east)
	c.must(west, failback(east))
	c.awaitOwner("acme", east)
	c.cut()
	c.expect(pb.Code_CODE_OWNER_UNREACHABLE, west, put("acme", "a", "1", "hourly-job"))
	c.heal()
	c.converge()
	c.must(west, put("acme", "a", "1", "hourly-job"))
	c.converge()
	equal(c, "the record", c.document("acme", "a"), "1")
	equal(c, "the ledger", c.outline(), "superseded")
}

// docs/api.md: "If the first was stranded and not replayed, the repeat is a new write". West cannot yet know that East used the key again.
func TestARetryBeforeTheRejoinIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c, _ := strandUnderAnExpiredKey(t, put("acme", "a", "1", "hourly-job"))
	retry := c.must(west, put("acme", "a", "1", "hourly-job")).GetCommit()
	if got := string(c.must(west, get("acme", "a", retry.Token)).GetGet().Value); got != "1" {
		t.Fatalf("the retry was answered with seq %d, and a=%s", retry.Seq, got)
	}
}

// East's expiry of the key cannot reach West, so East goes on answering from the key, and strands no second use of it.
func TestAnOwnerKeepsAKeyUntilTheOtherRegionHasLetItExpire(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.create("acme", east)
	job := func() uint64 { return c.must(east, put("acme", "a", "1", "hourly-job")).GetCommit().Seq }
	job()
	c.converge()
	c.Run(61 * time.Minute)
	c.cut()
	equal(c, "the seq of a repeat in West after an hour", c.must(west, put("acme", "a", "1", "hourly-job")).GetCommit().Seq, 1)
	c.Run(35 * time.Minute)
	equal(c, "the seq of a repeat in the cut", job(), 1)
	c.heal()
	c.Run(3 * time.Minute)
	equal(c, "the seq of a repeat after the cut", job(), 2)
}

// West receives the first use late, and East never hears that it did. So East lets the key expire in the cut, as if it had not arrived.
func TestARetryIsNotAnsweredFromAnOlderUseOfItsKeyWhoseDeliveryWasNotAcknowledged(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.create("acme", east)
	c.cut()
	c.must(east, put("acme", "a", "1", "hourly-job"))
	c.must(east, put("acme", "a", "2", ""))
	c.Run(20 * time.Minute)
	c.dropFrom(west, carriesEntries)
	c.eventually("West has the writes", func() bool { return c.tenant(west, "acme").GetSeq() == 2 })
	c.cut()
	c.Run(60 * time.Minute)
	equal(c, "the seq of the last write", c.must(east, put("acme", "a", "1", "hourly-job")).GetCommit().Seq, 3)
	c.kill(east)
	c.awaitOwner("acme", west)
	retry := c.must(west, put("acme", "a", "1", "hourly-job")).GetCommit()
	if got := string(c.must(west, get("acme", "a", retry.Token)).GetGet().Value); got != "1" {
		t.Fatalf("the retry was answered with seq %d, and a=%s", retry.Seq, got)
	}
}

func TestTheRetryOfADiscardedWriteIsNotAnsweredFromAnOlderUseOfItsKey(t *testing.T) {
	c, _ := strandUnderAnExpiredKey(t, put("acme", "a", "1", "hourly-job"))
	c.bringBack(east)
	c.must(west, resolve(c.ledger(west)[0].Id, true))
	c.must(west, put("acme", "a", "1", "hourly-job"))
	equal(c, "the record", c.document("acme", "a"), "1")
}

// East's takeover ends its wait for West to let the key expire. West is down, and then takes over in turn without having heard of either.
func TestARivalThatWasDownAnswersNoRetryFromAnOlderUseOfItsKey(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.create("acme", east)
	c.cut()
	c.must(east, put("acme", "a", "1", "hourly-job"))
	c.Run(20 * time.Minute)
	c.heal()
	c.converge()
	c.Run(20 * time.Minute)
	c.must(east, put("acme", "a", "2", "another"))
	c.Run(30 * time.Minute)
	c.cut()
	c.Run(10 * time.Minute)
	c.kill(west)
	c.eventually("East takes over", func() bool { return c.status(east).Deposed == west })
	c.Run(10 * time.Second)
	equal(c, "the seq of the last write", c.must(east, put("acme", "a", "1", "hourly-job")).GetCommit().Seq, 3)
	c.kill(east)
	c.witness.Kill()
	c.start(west)
	c.Run(30 * time.Second)
	c.must(west, vouch("disks"))
	c.Run(10 * time.Second)
	c.must(west, confirmWitnessStoppedToo(east))
	c.Run(20 * time.Second)
	c.must(west, vouch("disks"))
	c.awaitOwner("acme", west)
	retry := c.must(west, put("acme", "a", "1", "hourly-job")).GetCommit()
	if got := string(c.must(west, get("acme", "a", retry.Token)).GetGet().Value); got != "1" {
		t.Fatalf("the retry was answered with seq %d, and a=%s", retry.Seq, got)
	}
}
