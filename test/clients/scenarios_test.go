package clients

import (
	"fmt"
	"strconv"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// start returns a cluster, and apps that prefer East. Each has a tenant there, whose record "count" is at 0 in both regions.
func start(t *testing.T, o local.Options) (*harness.Cluster, apps) {
	t.Parallel()
	o.Binary, o.Shards = harness.PlainBinary(t), 2
	c := harness.Start(t, o)
	east := launch(t, languages, c.LayoutPath())
	first := put("count", `{"n": 0}`)
	first.Durability = "both"
	east.succeed(create("east"), first)
	return c, east
}

// awaitKnownCut returns once both regions refuse what would cross the link.
func awaitKnownCut(t *testing.T, c *harness.Cluster) {
	for _, home := range []string{"east", "west"} {
		harness.Eventually(t, home+" knows of the cut", func() error {
			answer := c.Do(home+"-0", "PUT", "/v1/tenants/go/quota", `{"max_bytes": null}`)
			var problem struct{ Code, Outcome string }
			if err := answer.JSON(&problem); err != nil || problem.Code != "owner_unreachable" || problem.Outcome != "not_applied" {
				return fmt.Errorf("it answers %+v", answer)
			}
			return nil
		})
	}
}

func TestADeadNodeCostsNoAnswer(t *testing.T) {
	c, east := start(t, local.Options{TLS: true})
	// A client may keep to any node, so each dies in turn.
	for i := range 3 {
		node := fmt.Sprint("east-", i)
		c.Must(c.Kill(node))
		east.receive(add("count"), strconv.Itoa(i+1))
		east.receive(get("count"), fmt.Sprintf(`{"n": %d}`, i+1))
		c.Must(c.Start(node))
		c.Must(c.WaitServing(t.Context()))
	}
}

func TestInACutClientsGoAroundOrSayWhatTheyKnow(t *testing.T) {
	c, east := start(t, local.Options{Nodes: 1})
	west := confined(t, c, "west")
	c.Must(c.Cut())
	awaitKnownCut(t, c)

	once := add("count")
	once.IdempotencyKey = "once"
	east.receive(once, "1")
	west.receive(get("count"), `{"n": 0}`)
	latest := order{Do: "get", Key: "count", Latest: true}
	west.giveUp(latest, "owner_unreachable", false)
	west.giveUp(add("count"), "owner_unreachable", false)

	// The write was made, but cannot be had in both regions.
	once.Durability = "both"
	east.giveUp(once, "owner_unreachable", true)
	c.Must(c.Heal())
	west.receive(once, "1")
	west.receive(get("count"), `{"n": 1}`)
}

func TestAClientReachesTheOwnerThatItsRegionCannot(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Nodes: 1, Shards: 2, Binary: harness.PlainBinary(t)})
	east := launch(t, languages, c.LayoutPath())
	east.succeed(create("west"), put("count", `{"n": 0}`))
	c.Must(c.Cut())
	east.receive(add("count"), "1")
	east.receive(get("count"), `{"n": 1}`)
	east.receive(order{Do: "records"}, `{"count": {"n": 1}}`)
	launch(t, languages, c.LayoutPath()).receive(order{Do: "get", Key: "count", Latest: true}, `{"n": 1}`)
}

func TestACartExpiresAndTheFeedSaysSo(t *testing.T) {
	_, east := start(t, local.Options{Nodes: 1})
	east.succeed(put("cart", `{"until": 1}`), put("kept", `{"until": 99999999999}`))
	east.receive(order{Do: "expire"}, `["cart"]`)
	east.receive(order{Do: "records"}, `{"count": {"n": 0}, "kept": {"until": 99999999999}}`)
}

func TestAWriteThatAFrozenRegionHoldsIsMadeOnce(t *testing.T) {
	c, east := start(t, local.Options{Nodes: 1})
	c.Must(c.Pause("east"))
	east.receive(add("count"), "1")
	c.Must(c.Resume("east"))
	c.Must(c.WaitServing(t.Context()))
	east.receive(order{Do: "replay"}, `[]`)
	east.receive(add("count"), "2")
}

func TestATakeoverStrandsATokenAndTheFeedChangesRegion(t *testing.T) {
	c, first := start(t, local.Options{Nodes: 1})
	second := launch(t, languages, c.LayoutPath())
	first.receive(follow("count"), `{"count": {"n": 0}}`)
	c.Must(c.Cut())
	first.succeed(put("stranded-1", "1"))
	second.succeed(put("stranded-2", "2"))
	// Each session passes to another language, as a cookie would.
	heirs := launch(t, overHTTP, c.LayoutPath())
	for i, heir := range heirs {
		heir.name = first[1+(i+1)%len(heirs)].name
		cookie := first[1+(i+1)%len(heirs)].do(order{Do: "export"}).Value
		apps{heir}.succeed(order{Do: "import", Value: cookie})
	}
	c.Must(c.Kill("east"))

	// The later write's token must not hide what became of the earlier.
	second.succeed(put("later", "3"))
	for _, session := range []apps{first, second, heirs} {
		session.fail(get("count"), "stranded")
		session.fail(get("stranded-1"), "not_found")
	}
	second.receive(get("later"), "3")
	first.receive(follow("later"), `{"count": {"n": 0}, "later": 3}`)

	c.Must(c.Heal())
	c.Must(c.Start("east"))
	c.Must(c.WaitServing(t.Context()))
	first.receive(order{Do: "replay"}, `["stranded-1", "stranded-2"]`)
	const whole = `{"count": {"n": 0}, "later": 3, "stranded-1": 1, "stranded-2": 2}`
	first.receive(follow("stranded-2"), whole)
	first.succeed(put("later", "3"))
	first.receive(order{Do: "records"}, whole)
}

func TestADeposedRegionIsNotBelieved(t *testing.T) {
	c, _ := start(t, local.Options{Nodes: 1})
	onlyEast := confined(t, c, "east")
	onlyEast.receive(get("count"), `{"n": 0}`)
	c.Must(c.Isolate("east"))
	west := confined(t, c, "west")
	west.receive(add("count"), "1")
	west.succeed(put("new", "1"))

	// These have no token, and have yet to learn anything of East.
	fresh := launch(t, languages, c.LayoutPath())
	fresh.receive(order{Do: "records"}, `{"count": {"n": 1}, "new": 1}`)
	fresh.receive(add("count"), "2")

	onlyEast.fail(get("count"), "unconfirmed")
	onlyEast.fail(get("new"), "unconfirmed")
	onlyEast.fail(order{Do: "records"}, "unconfirmed")
	onlyEast.giveUp(add("count"), "fenced", false)
}
