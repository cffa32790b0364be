package admin

import (
	"errors"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestStatusNamesTheRunbookOfTheCause(t *testing.T) {
	takenOver := func(east, west *status) { east.State, east.Deposed, west.Deposed = "fenced", pb.East, pb.East }
	for _, c := range []struct {
		name, runbook string
		well          bool
		change        func(east, west *status)
	}{
		{"a node is down", "disk-lost", true, func(east, _ *status) { east.NodesSilent = []string{"east-1"} }},
		{"the witness is gone", "witness-gone", true, func(_, west *status) { west.Witness = "down" }},
		{"writes may have been lost", "possible-loss", true, func(_, west *status) { west.LossesOpen = 1 }},
		{"writes are stranded", "reconciling", true, func(east, _ *status) { east.StrandedOpen = 3 }},
		{"a cut caught a move", "tenants-in-transit", false, func(east, west *status) {
			east.Link.Up, west.Link.Up, west.TenantsInTransit = false, false, 1
		}},
		{"a disk is full", "disk-filling", false, func(_, west *status) { west.Alarms = []string{"disk_full: the disk of west-0 is nearly full"} }},
		{"a disk is full during a rejoin", "disk-filling", false, func(east, west *status) {
			takenOver(east, west)
			east.State, east.Alarms = "rejoining", []string{"disk_full: the disk of east-0 is nearly full"}
		}},
		{"a re-seed does not fit", "disk-filling", false, func(east, west *status) {
			takenOver(east, west)
			east.State, east.Alarms = "rejoining", []string{"reseed_blocked: a re-seed has run out of room"}
		}},
		{"shards wait for an absent node", "disk-lost", false, func(east, west *status) {
			takenOver(east, west)
			east.ShardsSilent, east.NodesSilent = 12, []string{"east-2"}
		}},
		{"only the directory waits for an absent node", "needs-a-human", false, func(east, west *status) {
			east.State, west.State, east.NodesSilent = "fenced", "fenced", []string{"east-2"}
			east.Waits = []*pb.Wait{{Code: pb.WaitVotersMissing}}
		}},
		{"east died while it re-seeded west", "needs-a-human", false, func(east, west *status) {
			east.Reset()
			west.State, west.Deposed, west.Link.Up = "rejoining", pb.East, false
			west.Waits = []*pb.Wait{{Code: pb.WaitTakeoverHeldBack}}
		}},
		{"west has taken over, and then lost power", "needs-a-human", false, func(east, west *status) {
			east.Reset()
			west.State, west.Deposed, west.Link.Up = "fenced", pb.East, false
			west.Waits = []*pb.Wait{{Code: pb.WaitRegionUnconfirmed}}
		}},
		{"east is back, behind a cut", "region-back", false, func(east, west *status) {
			takenOver(east, west)
			east.Link.Up, west.Link.Up = false, false
		}},
		{"east is catching up", "region-back", false, func(east, _ *status) { east.CatchingUp, east.Link.LagSeconds = true, 100 }},
		{"the one node that was asked is down", "disk-lost", false, func(east, _ *status) { east.Reset() }},
		{"east is dead", "region-died", false, func(east, west *status) {
			east.Reset()
			west.Deposed, west.Link.Up = pb.East, false
		}},
	} {
		var regions statuses
		for _, region := range []pb.Region{pb.East, pb.West} {
			regions = append(regions, regionStatus{Region: region, Value: &status{Region: region, State: "serving", Witness: "up", Link: &pb.Link{Up: true}}})
		}
		c.change(regions[0].Value, regions[1].Value)
		if regions[0].Value.State == "" {
			regions[0].Value, regions[0].Err = nil, errors.New("connection refused")
		}
		if want := "What to do: docs/runbooks/" + c.runbook + ".md"; regions.next() != want || regions.well() != c.well {
			t.Errorf("%s: %s %s; well: %v", c.name, regions.headline(), regions.next(), regions.well())
		}
	}
}

func TestANewClusterThatLacksAFounderIsNotSentToRecover(t *testing.T) {
	west := &status{State: "fenced", ShardsSilent: 48}
	regions := statuses{
		{Region: pb.East, Value: &status{State: "fenced", Term: 1, Waits: []*pb.Wait{{Code: pb.WaitNotFounded}}}},
		{Region: pb.West, Value: west},
	}
	if headline := regions.headline(); !strings.Contains(headline, "homeport init") {
		t.Errorf("while west has yet to form: %s", headline)
	}
	west.Waits = []*pb.Wait{{Code: pb.WaitVotersMissing}}
	if headline := regions.headline(); !strings.Contains(headline, "homeport recover") {
		t.Errorf("while west remembers a cluster, and waits: %s", headline)
	}
}
