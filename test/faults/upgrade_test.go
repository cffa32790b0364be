package faults

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/history/recorder"
	"tidewell.dev/homeport/test/releases"
)

// replace restarts nodes one at a time, on whatever is installed.
func (r *run) replace(nodes ...string) {
	r.t.Helper()
	for _, node := range nodes {
		r.everyNodeReady()
		restart := r.crash("stop", node, 0, r.cluster.Stop, nil)
		restart()
		r.ready(node)
	}
}

// East strands writes and dies while the two releases run side by side. The ledger is worked on in that state, and the
// upgrade is then finished.
func TestACutAndATakeoverInTheMiddleOfAnUpgrade(t *testing.T) {
	t.Parallel()
	old, current := releases.Previous.Build(t), harness.Binary(t)
	for name, story := range map[string]struct {
		upgraded  []string
		returnsOn string
	}{
		"each group is mixed":            {[]string{"east-0", "west-0", "west-1"}, current},
		"the survivor is of the old one": {[]string{"east-0", "east-1", "east-2", "witness"}, current},
		"the lost region goes back":      {[]string{"east-0", "east-1", "west-0", "west-1", "west-2"}, old},
	} {
		t.Run(name, func(t *testing.T) {
			installed := releases.NewLink(t, old)
			load := recorder.Load{Seed: 1, Reconcile: true, Stock: true}
			r := startWith(t, local.Options{Binary: string(installed)}, load)
			installed.Install(t, current)
			r.replace(slices.DeleteFunc(slices.Clone(story.upgraded), isWitness)...)
			if slices.Contains(story.upgraded, "witness") {
				r.kill("witness")()
			}
			r.settled()
			r.status(west, "hears the witness", func(s *pb.StatusResponse) bool { return s.Witness == "up" })

			last, restart := r.loseEast()
			r.writesAll(west, allTenants(east)...)
			installed.Install(t, story.returnsOn)
			restart()
			r.settled()
			r.requireStranded(eastShop, last)
			r.must(west, resolve(&pb.ResolveRequest{Id: r.filed(west, eastShop, 1)[0].Id, Force: true}))
			r.returnAndFailBack(east)

			installed.Install(t, current)
			r.replace(slices.Concat(r.nodes("east"), r.nodes("west"))...)
			r.finishUpgrade()
			r.finishAfter(1)
		})
	}
}

func isWitness(name string) bool { return name == "witness" }

func (r *run) finishUpgrade() {
	r.t.Helper()
	r.eventually("the upgrade is finished", func() error { return r.cluster.Client().FinishUpgrade(r.t.Context()) })
	for _, region := range regions {
		r.status(region, "has the new level", func(s *pb.StatusResponse) bool {
			return release.Level(s.GetVersions().GetFeatureLevel()) == release.Newest
		})
	}
}
