package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// holdAtMost demands that no app has more open files than that.
func (as apps) holdAtMost(files int) {
	as[0].t.Helper()
	for _, a := range as {
		open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", a.command.Process.Pid))
		if err != nil || len(open) > files {
			a.t.Errorf("%s has %d open files: %v", a.name, len(open), err)
		}
	}
}

func TestOneFrozenNodeFailsNoCallOfACrowd(t *testing.T) {
	c, _ := start(t, local.Options{})
	layout, err := c.Layout()
	c.Must(err)
	layout.ClusterName = "" // so that each client begins at the first node
	busy := launch(t, languages, saved(t, layout))
	impatient := launch(t, languages, saved(t, layout))
	busy.receive(get("count"), `{"n": 0}`)
	impatient.receive(get("count"), `{"n": 0}`)

	c.Must(c.Pause("east-0"))
	// At a hundred calls for each silence of 3 s, these would not end within their 30 s.
	busy.succeed(order{Do: "crowd", Key: "count", Value: 1500, TimeoutMs: 30_000})
	busy.receive(get("count"), `{"n": 1500}`)
	busy.holdAtMost(400)
	impatient.succeed(order{Do: "hurry", Key: "count"})
	c.Must(c.Resume("east-0"))
}

func TestACutHoldsOnlyTheCallsThatNeedTheLink(t *testing.T) {
	c, east := start(t, local.Options{Nodes: 1})
	c.Must(c.Do("east-0", "PUT", "/v1/tenants/quiet", `{"home": "east"}`).OK())
	c.Must(c.Cut())
	awaitKnownCut(t, c)
	made := put("lingering", "1")
	made.IdempotencyKey = "made"
	east.succeed(made, order{Do: "linger", Key: "lingering", IdempotencyKey: "made", Value: 150})

	// A poll lasts 5 s, so none of these could wait behind one.
	for _, quick := range []order{put("k", "1"), put("k", "2"), put("k", "3")} {
		quick.TimeoutMs = 4000
		east.succeed(quick)
		east.receive(order{Do: "get", Key: "k", TimeoutMs: 4000}, fmt.Sprintf("%s", quick.Value))
	}

	// The write that lingers has been made, though not in both regions.
	east.must(east.all(order{Do: "close"}, func(got outcome) bool { return got.OutcomeUnknown }, "an unknown outcome"))
	east.holdAtMost(40)

	// The writes cannot cross the link, so the feed cannot catch up.
	launch(t, overHTTP, c.LayoutPath()).fail(order{Do: "drain", TimeoutMs: 2000}, "unavailable")
}

func TestAnOldOutageOfTheOtherRegionIsNoReasonToStayInASilentOne(t *testing.T) {
	c, east := start(t, local.Options{Nodes: 1})
	far := launch(t, languages, c.LayoutPath())
	for _, a := range far {
		a.name += "-far"
	}
	first := put("k", "1")
	first.Durability = "both"
	far.succeed(create("west"), first)
	c.Must(c.Kill("west"))
	far.succeed(put("k", "2"))
	c.Must(c.Start("west"))
	c.Must(c.WaitServing(t.Context()))
	far.succeed(first)

	c.Must(c.Pause("east"))
	east.receive(add("count"), "1")
	// None of these calls has time for three silences.
	for _, a := range far {
		harness.Eventually(t, a.name+" turns to West", func() error {
			return apps{a}.tryFor(order{Do: "get", Key: "k", TimeoutMs: 1000}, "1")
		})
	}
	c.Must(c.Resume("east"))
}

func TestCancelledCallsLeaveNoSocketAndNoAnswerBehind(t *testing.T) {
	_, east := start(t, local.Options{Nodes: 1})
	for caller := range 8 {
		east.succeed(put(strconv.Itoa(caller), strconv.Itoa(caller)))
	}
	east.succeed(order{Do: "cancel", Value: 8})
	east.holdAtMost(60)
}

func TestOnANarrowLineMovingBytesAreNoSilenceAndTheDeadlineHolds(t *testing.T) {
	c, _ := start(t, local.Options{Nodes: 1})
	layout, err := c.Layout()
	c.Must(err)
	var east apps
	var lines []*line
	for _, l := range languages {
		narrow := &line{t: t, bytesPerSecond: 200_000}
		layout.Regions = map[string][]clusterfile.Node{"east": {narrow.to(c.Node("east-0"))}}
		east = append(east, launch(t, []language{l}, saved(t, layout))...)
		lines = append(lines, narrow)
	}

	const size = 1_000_000
	east.succeed(put("large", strconv.Quote(strings.Repeat("x", size))))
	for i, narrow := range lines {
		if uploaded := narrow.uploaded.Load(); uploaded > size*5/4 {
			t.Errorf("%s sent %d bytes for a document of %d", east[i].name, uploaded, size)
		}
	}
	failed := func(got outcome) bool { return got.Code != "" && got.Code != "no_outcome" }
	east.must(east.all(order{Do: "get", Key: "large", TimeoutMs: 1000}, failed, "an error at the deadline"))
}

// The Go client knows each shard's replicas, and its own tests have this.
func TestAClientLeavesANodeThatAloneCannotServe(t *testing.T) {
	t.Parallel()
	harness.Ports(t) // for its cores
	for code, status := range map[string]int{"not_caught_up": 503, "overloaded": 429} {
		for _, l := range overHTTP {
			var first sync.Once
			var unfit string
			node := func() clusterfile.Node {
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					first.Do(func() { unfit = r.Host })
					if r.Host == unfit {
						refuses("east", "", status, code).answer(w, r)
					} else {
						shows("east", "", "1").answer(w, r)
					}
				}))
				t.Cleanup(server.Close)
				return clusterfile.Node{HTTP: server.URL}
			}
			regions := map[string][]clusterfile.Node{"east": {node(), node()}}
			file := saved(t, &clusterfile.Layout{ClusterName: "c", Token: "t", Regions: regions})
			launch(t, []language{l}, file).receive(order{Do: "get", Key: "k", TimeoutMs: 10_000}, "1")
		}
	}
}
