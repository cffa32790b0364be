package stories

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func HourlyJob() *pb.Request { return Put("acme", "a", "1", "hourly-job") }

// LoseTheSecondUseOfAKey has East use a key again in a cut, and come back on disks from between the two uses.
func LoseTheSecondUseOfAKey(t *testing.T, meanwhile func(*Cluster)) *Cluster {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })
	c.Attend()
	c.Create("acme", East)
	c.Cut()
	c.Must(East, HourlyJob())
	c.Must(East, Put("acme", "a", "2", ""))
	oldDisks := c.Disks(East)
	c.Run(80 * time.Minute)
	Equal(c, "the seq of the second use", c.Must(East, HourlyJob()).GetCommit().Seq, 3)
	meanwhile(c)
	c.RestartWith(East, oldDisks)
	c.Heal()
	c.Converge()
	Equal(c, "whether a possible loss is listed", c.Status(East).LossesOpen > 0, true)
	return c
}

// In each story a key is used a second time, that write is lost with its disks, and its client retries it.

// CorrectCalendars is for after every start, since each boot has a calendar that is wrong at random.
func (c *Cluster) CorrectCalendars() {
	for _, n := range slices.Concat(c.Nodes[East], c.Nodes[West]) {
		n.Machine.WallError = c.Now() - time.Duration(n.Machine.Now())
	}
}

func NewClusterForKeys(t *testing.T, configure ...func(*core.Config)) *Cluster {
	c := NewCluster(t, append(configure, func(config *core.Config) { config.Shards, config.LogRetention = 1, 3*time.Hour })...)
	c.Attend()
	c.Create("acme", East)
	return c
}

func (c *Cluster) UseAKey() {
	c.Must(East, HourlyJob())
	c.Must(East, Put("acme", "a", "2", ""))
}

func (c *Cluster) UseTheKeyAgain(region pb.Region) {
	c.Helper()
	Equal(c, "the seq of the second use", c.Must(region, HourlyJob()).GetCommit().Seq, 3)
}

// WantTheRetryRefused first waits until the region takes other writes, so that the key is the only reason.
func (c *Cluster) WantTheRetryRefused(region pb.Region) {
	c.Helper()
	fresh := Put("acme", "b", "1", "fresh")
	var first *pb.CommitResponse
	c.Eventually("a new write is taken", func() bool {
		first = c.Do(region, fresh).GetCommit()
		return first != nil
	})
	c.Expect(pb.Code_CODE_UNAVAILABLE, region, HourlyJob())
	Equal(c, "the repeat of the new write", c.Must(region, fresh).GetCommit().Token, first.Token)
}

// LoseASecondUseInACut ends as East starts on disks from just after the first use. Only the calendars say that the key is old.
func LoseASecondUseInACut(t *testing.T) *Cluster {
	c := NewClusterForKeys(t, ManualFailover)
	c.CorrectCalendars()
	c.Cut()
	c.UseAKey()
	old := c.Disks(East)
	c.Run(80 * time.Minute)
	c.UseTheKeyAgain(East)
	c.RestartWith(East, old)
	return c
}
