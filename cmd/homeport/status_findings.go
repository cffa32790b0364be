package main

import (
	"fmt"
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// caughtUp is the lag, in seconds, above which a region is said to be behind.
const caughtUp = 2

// A finding is a way in which a region can be unwell. In its words, %[2]s is the other region.
type finding struct {
	// applies is given nil for a region that did not answer.
	applies        func(r, other *pb.StatusResponse) bool
	words, runbook string
}

// findings has the gravest first, and a cause before what follows from it.
var findings = []finding{
	{func(r, other *pb.StatusResponse) bool {
		return other == nil && r.GetDeposed().Valid() && r.Deposed != r.Region && !r.GetLink().GetUp()
	}, "%s has taken over from %s, which has not come back.", "region-died"},
	{func(r, other *pb.StatusResponse) bool { return r == nil && other.GetLink().GetUp() },
		"%s does not answer here, but %s still hears it. Do not fail over; check the addresses in the cluster's file.", "disk-lost"},
	{func(r, _ *pb.StatusResponse) bool { return r == nil }, "%[1]s does not answer.", "region-died"},
	{func(r, _ *pb.StatusResponse) bool { return r.ShardsSilent > 0 && len(r.NodesSilent) > 0 }, "%[1]s has nodes down, and shards with no leader.", "disk-lost"},
	{func(r, _ *pb.StatusResponse) bool { return r.State == "fenced" }, "%[1]s is fenced, and takes no writes.", "region-back"},
	{func(r, _ *pb.StatusResponse) bool { return r.State == "rejoining" }, "%[1]s is rejoining; it needs only time.", "region-back"},
	{func(r, _ *pb.StatusResponse) bool { return diskFull(r) }, "%[1]s has a full disk, and refuses some writes.", "disk-filling"},
	{func(r, _ *pb.StatusResponse) bool { return !r.GetLink().GetUp() }, "%s cannot reach %s. If both serve, do not fail over.", "link-cut"},
	{func(r, _ *pb.StatusResponse) bool { return r.Deposed.Valid() }, "%s and %s are finishing a rejoin; they need only time.", "region-back"},
	{func(r, _ *pb.StatusResponse) bool { return r.ShardsSilent > 0 }, "%[1]s has shards with no leader.", "disk-lost"},
	{func(r, _ *pb.StatusResponse) bool { return halted(r) }, "%[1]s has a shard that has halted.", "shard-halted"},
	{func(r, _ *pb.StatusResponse) bool { return r.GetLink().GetLagUnknown() }, "%s does not yet know how far behind %s it is.", "link-cut"},
	{func(r, _ *pb.StatusResponse) bool { return r.GetLink().GetLagSeconds() > caughtUp }, "%s is behind %s.", "link-cut"},
}

// risks cost clients nothing yet, but leave no room for a second fault.
var risks = []finding{
	{func(r, _ *pb.StatusResponse) bool { return len(r.NodesSilent) > 0 }, "But not every node of %[1]s answers.", "disk-lost"},
	{func(r, _ *pb.StatusResponse) bool { return r.Witness == "down" }, "But %[1]s cannot reach the witness.", "witness-gone"},
}

func halted(r *pb.StatusResponse) bool {
	return slices.ContainsFunc(r.Shards, func(s *pb.ShardStatus) bool { return s.State == "halted" })
}

func diskFull(r *pb.StatusResponse) bool {
	return slices.ContainsFunc(r.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "the disk of ") })
}

// first returns the first of these that applies to either region, if any does.
func (regions statuses) first(of []finding) (words, runbook string) {
	for _, f := range of {
		for i, r := range regions {
			var other *pb.StatusResponse
			if len(regions) == 2 {
				other = regions[1-i].value
			}
			if f.applies(r.value, other) {
				return fmt.Sprintf(f.words, r.region.Name(), r.region.Other().Name()), f.runbook
			}
		}
	}
	return "", ""
}

func (regions statuses) well() bool {
	words, _ := regions.first(findings)
	return words == ""
}

func (regions statuses) headline() string {
	if words, _ := regions.first(findings); words != "" {
		return words
	}
	well := "Both regions serve, and have caught up."
	if len(regions) == 1 {
		well = regions[0].region.Name() + " serves, and has caught up."
	}
	risk, _ := regions.first(risks)
	return strings.TrimSpace(well + " " + risk)
}

func (regions statuses) next() string {
	if _, runbook := regions.first(slices.Concat(findings, risks)); runbook != "" {
		return "What to do: docs/runbooks/" + runbook + ".md"
	}
	for _, r := range regions {
		var away uint64
		for _, shard := range r.value.Shards {
			away += shard.TenantsAway
		}
		if home := r.region.Other().Name(); away > 0 {
			return fmt.Sprintf("%s owns %s of %s. When you trust %[3]s again: homeport failback --to %[3]s", r.region.Name(), count(away, "tenant"), home)
		}
	}
	return ""
}
