package damage

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// In these stories a former leader is found to differ only once the outboxes have been trimmed.

func withShortLogs(t *testing.T) *Cluster {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, time.Second })
	c.Create("acme", East)
	return c
}

// missADelete has the former leader delete another record than its group does.
func missADelete(t *testing.T, key string) {
	c := withShortLogs(t)
	c.Must(East, Put("acme", "right", "1", key))
	misinformAfterAnOutage(c, func() {
		c.Must(East, Put("acme", "right", "", ""))
		c.Run(40 * time.Second)
	})
	Equal(c, "the ledger", doubtedPuts(c), "")
}

func TestADeleteThatADivergedLeaderMissedIsNotFiledAsAPut(t *testing.T) { missADelete(t, "first") }

func TestADeleteThatADivergedLeaderMissedIsNotFiledAsAPutWithNoKey(t *testing.T) {
	knownissue.Expect(t, 1302, "the ledger is right=1")
	missADelete(t, "")
}

// overwriteWhatOnlyOneMade has the former leader put "wrong" where its group puts "right". The group then puts "wrong".
func overwriteWhatOnlyOneMade(t *testing.T, key string) {
	c := withShortLogs(t)
	odd, _ := c.LeaderOf(East, "acme")
	odd.Kill()
	c.Run(3 * time.Second)
	c.Must(East, Put("acme", "right", "1", key))
	c.Run(40 * time.Second)
	misinform(c, "right", "wrong", odd)
	c.RestartNode(East, odd)
	c.RunUntil(time.Minute, func() bool {
		return slices.ContainsFunc(slices.Collect(odd.Core.Replicas), (*shard.Shard).Doubted)
	})
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGap })
	c.Eventually("it has set its writes aside", func() bool { return c.HasAlarm(East, "files_kept") })
	c.Must(East, Put("acme", "wrong", "2", ""))
	c.Heal()
	c.Run(time.Minute)
	c.Converge()
	Equal(c, "the ledger", doubtedPuts(c), "wrong=1")
}

func TestADivergedLeadersWriteIsFiledThoughItsRecordWasWrittenSince(t *testing.T) {
	overwriteWhatOnlyOneMade(t, "right-1")
}

func TestADivergedLeadersWriteWithNoKeyIsFiledThoughItsRecordWasWrittenSince(t *testing.T) {
	knownissue.Expect(t, 1302, "the ledger is , want wrong=1")
	overwriteWhatOnlyOneMade(t, "")
}
