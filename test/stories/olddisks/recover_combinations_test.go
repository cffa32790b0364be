package olddisks

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

var combinations = flag.Int("combinations", 12, "how many combinations of faults to recover from")

type mishap struct {
	name   string
	happen func(c *Cluster)
}

func nothing(*Cluster) {}

func killWitness(c *Cluster) {
	if c.Witness != nil {
		c.Witness.Kill()
	}
}

func restartWitness(c *Cluster) {
	if c.Witness != nil {
		c.BootWitnessAgain()
	}
}

// stages come in this order, and a combination has one mishap of each.
var stages = [][]mishap{
	{{"calm", nothing}, {"cut", (*Cluster).Cut}, {"witness dead", killWitness}},
	{
		{"in place", nothing},
		{"readdressed", func(c *Cluster) { c.ReaddressFounders() }},
		{"replaced", func(c *Cluster) { c.ReplaceDisks(East, c.Nodes[East][1:2]) }},
		{"draining", func(c *Cluster) {
			for _, n := range c.Nodes[East][1:3] {
				drain := &pb.ChangeNodeRequest{Name: n.Name, Change: "drain"}
				c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: drain}})
			}
		}},
	},
	{
		{"West runs", nothing},
		{"West dead", func(c *Cluster) { c.Kill(West) }},
		{"West rebooted", func(c *Cluster) { c.RestartWith(West, c.Disks(West)) }},
		{"West emptied", func(c *Cluster) { c.RestartWith(West, nil) }},
	},
	{
		{"East runs", nothing},
		{"East stopped", func(c *Cluster) { c.StopFor(10*time.Second, c.Crash, East) }},
		{"East rebooted", func(c *Cluster) { c.RestartWith(East, c.Disks(East)) }},
		{"East rebooted but for one", func(c *Cluster) {
			c.RestartWith(East, c.Disks(East))
			c.Nodes[East][2].Kill()
		}},
		{"East rebooted elsewhere", func(c *Cluster) {
			c.Kill(East)
			for _, n := range c.Nodes[East] {
				n.Peer.Address = "other-" + n.Peer.Address
			}
			c.StartRegion(East)
		}},
	},
	{{"no more", nothing}, {"healed", (*Cluster).Heal}, {"witness restarted", restartWitness}},
}

// East keeps every record throughout, so true words always exist that make both tenants writable.
func TestRecoverEndsRandomCombinationsOfFaults(t *testing.T) {
	sites := []func(*core.Config){WithWitness, ManualFailover, TwoSites}
	seeds := []int{15, 41, 81} // Their plans once left out a step (bug 1420).
	for seed := range *combinations {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		draw := rand.New(rand.NewPCG(uint64(seed), 0))
		names := []string{fmt.Sprint(seed), []string{"witness", "manual", "two sites"}[seed%len(sites)]}
		var mishaps []mishap
		for _, stage := range stages {
			m := stage[draw.IntN(len(stage))]
			mishaps = append(mishaps, m)
			names = append(names, m.name)
		}
		t.Run(strings.Join(names, ","), func(t *testing.T) {
			c := NewClusterOf(t, 5, sites[seed%len(sites)])
			c.Create("acme", East)
			c.Create("bolt", West)
			c.Must(East, InBoth("acme", "kept"))
			c.Must(West, InBoth("bolt", "kept"))
			for _, m := range mishaps {
				m.happen(c)
				c.Run(time.Duration(draw.IntN(3)) * 5 * time.Second)
			}
			c.Recover()
			for _, tenant := range []string{"acme", "bolt"} {
				writers := c.Statuses().Writers()
				owner := c.Tenant(writers[0], tenant).GetOwner()
				c.EpochOfAWrite(owner, tenant)
				c.Must(owner, Get(tenant, "kept", ""))
			}
		})
	}
}

func TestOneRecoverIsEnoughToTakeOverFromAnEmptiedRegionInACut(t *testing.T) {
	c := NewClusterOf(t, 5, ManualFailover)
	c.Create("bolt", West)
	c.Must(West, InBoth("bolt", "kept"))
	c.Cut()
	c.ReaddressFounders()
	c.RestartWith(West, nil)
	c.RestartWith(East, c.Disks(East))
	c.Recover()
}
