package console

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

type story struct {
	*testing.T
	cluster *harness.Cluster
	*tab
}

func begin(t *testing.T, options local.Options) *story { return beginWith(t, harness.Start, options) }

func beginWith(t *testing.T, start func(testing.TB, local.Options) *harness.Cluster, options local.Options) *story {
	t.Parallel()
	browser := findBrowser(t)
	cluster := start(t, options)
	return &story{t, cluster, launch(t, browser)}
}

// put creates a tenant or writes a record.
func (s *story) put(node, path, body string) {
	s.Helper()
	harness.Eventually(s, "put "+path, func() error {
		return s.cluster.Do(node, "PUT", "/v1/tenants/"+path, body, "Idempotency-Key", fmt.Sprintf("%.200s", path+body)).OK()
	})
}

// holds checks, apart from the console, what an order that was given in it has done.
func (s *story) holds(node, path, want string) {
	s.Helper()
	harness.Eventually(s, path+" at "+node, func() error {
		if answer := s.cluster.Do(node, "GET", "/v1/tenants/"+path, ""); answer.Body != want {
			return fmt.Errorf("got %s (%w), want %s", answer.Body, answer.Err, want)
		}
		return nil
	})
}

func (s *story) signIn(node string) { s.signInAt(s.cluster.Node(node).HTTP, s.cluster.Token) }

func (s *story) seeAllWell() {
	s.Helper()
	s.seeVerdict([]string{"Both regions serve, and have caught up."})
	s.see(".verdict.good", "Nothing needs attention.")
}

// An operator in West lives through East's death and return.
func TestTheWholeStory(t *testing.T) {
	s := begin(t, local.Options{ManualFailover: true})
	for _, tenant := range []string{"acme", "birch", "cedar"} {
		s.put("east-0", tenant, `{"home": "east"}`)
	}
	s.put("west-0", "dune", `{"home": "west"}`)
	s.put("west-0", "elm", `{"home": "west"}`)
	s.put("east-0", "acme/records/order-1", `{"crates": 12, "buyer": "Ada"}`)
	s.put("east-0", "acme/records/order-2", `{"crates": 20}`)
	s.signIn("west-0")

	s.glance()
	s.move()
	s.failOver()
	s.reconcile()
	s.failBack()
}

func (s *story) glance() {
	s.seeAllWell()
	s.see(".region.east", "Serving", "3 tenants owned", "3 of 3")
	s.see(".region.west", "Serving", "You are here", "2 tenants owned")
	s.see(".link", "Link Up", "Witness Up")
	s.see(".chart", "Time to drain", "East → West In step")

	s.cluster.Must(s.cluster.Kill("east-2"))
	s.see(".concerns li", "East", "No answer from east-2")
	s.see(".region.east", "2 of 3")
	s.cluster.Must(s.cluster.Start("east-2"))
	s.seeAllWell()

	s.click(".masthead", "Tenants")
	s.see("tr", "acme", "East")
	s.search("acme")
	s.see(".panel", "East as it knows", "Seq 2 takes its writes", "Epoch 1")
	s.see(".panel", "West as it knows", "Seq 2 in step")
}

func (s *story) move() {
	s.click(".masthead", "Tenants")
	s.click("main", "Choose dune")
	s.click("main", "Move 1 tenant to East")
	s.click("dialog", "Move")
	s.see("dialog", "Done", "1 of 1 tenant")
	s.press(kb.Escape)
	s.click("main", "dune")
	s.see(".heading", "At home in East")
	s.see("tr", "3 East Planned move")
	s.see("tr", "2 West Created")
}

const hostile = `{"note": "<img src=x onerror=alert(1)>", "id": 9007199254740993}`

func (s *story) failOver() {
	s.cluster.Must(s.cluster.Cut())
	s.put("east-0", "acme/records/order-1", `{"crates": 13, "buyer": "Ada"}`)
	s.put("east-0", "acme/records/order-2", `{"crates": 21}`)
	s.put("east-0", "acme/records/order-3", hostile)
	s.put("east-0", "birch/records/order-1", `{"crates": 1}`)
	s.put("east-0", "birch/records/order-1", `{"crates": 2}`)
	s.put("west-0", "elm/records/order-1", `{}`)
	s.cluster.Must(s.cluster.Kill("east"))

	s.signIn("west-1") // a console that never saw East
	s.see(".verdict", "East does not answer")
	s.see(".region.east", "Unreachable", "4 tenants owned")
	s.see(".chart", "Time to drain", "West → East Not draining")

	s.click(".verdict", "Failover")
	s.click("main", "Take over from East")
	s.see("dialog", "dry run", "Tenants that move 4", "Events not sent Not yet known")
	s.press("take over from" + kb.Enter)
	s.cannotSubmit()
	s.press(" east" + kb.Enter)
	s.see("dialog", "Done", "4 of 4 tenants")
	s.press(kb.Enter)
	s.see("tr", "East", "Ordered by", "4 Not yet known Not yet known Not yet known")
	s.click(".masthead", "Ledger")
	s.see("main", "How many await a decision is not yet known", "what East stranded is not known until it has rejoined")

	s.click(".masthead", "Tenants")
	s.click("main", "acme")
	s.see(".heading", "West takes its writes, but its home is East")
	s.see(".panel", "East as it knows", "East does not answer")
	s.put("west-0", "acme/records/order-2", `{"crates": 22}`)
}

func (s *story) reconcile() {
	s.cluster.Must(s.cluster.Heal())
	s.cluster.Must(s.cluster.Start("east"))
	s.click(".masthead", "Overview")
	s.see(".verdict", "lists stranded writes")
	s.see(".concerns li", "5 stranded writes await a decision")
	s.openLedger()
	s.see(".stranded-group", "birch", "It builds on seq 1")
	s.search("acme")
	s.until("only acme is listed", `() => document.querySelectorAll('.stranded').length === 3 ? '' : document.body.innerText`)

	s.see(card(1), "Before Stranded Current", "crates 12 13 12", "1 field is the same")
	s.click(card(1), "Replay")
	s.see(card(1), "Replayed", "crates 12 13 13")
	s.holds("east-0", "acme/records/order-1", `{"crates": 13, "buyer": "Ada"}`)

	s.see(card(2), "Changed since", "crates 20 21 22")
	s.click(card(2), "Discard")
	s.click("dialog", "Discard")
	s.see(card(2), "Discarded")
	s.holds("west-0", "acme/records/order-2", `{"crates": 22}`)

	// A record that changes behind the page's back is not overwritten unasked.
	s.see(card(3), "<img src=x onerror=alert(1)>", "9007199254740993")
	s.put("west-0", "acme/records/order-3", `{"note": "later"}`)
	s.click(card(3), "Replay")
	s.see(card(3), "no longer what this write found", `"later"`)
	s.click(card(3), "Replay anyway")
	s.click("dialog", "Overwrite")
	s.see(card(3), "Replayed")
	s.holds("west-0", "acme/records/order-3", hostile)

	s.click("main", "By tenant")
	s.see("tr", "birch 2 2 0")
	s.click(".masthead", "Ledger")
	s.see(".stranded-group", "birch")
	s.search("birch")
	s.until("the search is made", `() => location.hash.includes('tenant=birch') ? '' : 'the page is still ' + location.hash`)
	s.see(".stranded-group", "birch")
	s.click("main", "Replay all")
	s.see("dialog", "2 of 2 open writes would replay now")
	s.click("dialog", "Replay all")
	s.see("dialog", "Done", "2 writes replayed")
	s.press(kb.Escape)
	s.holds("west-0", "birch/records/order-1", `{"crates": 2}`)
}

func (s *story) failBack() {
	s.click(".masthead", "Overview")
	s.see(".verdict", "West owns 4 tenants of East")
	s.click(".masthead", "Ownership")
	s.click("main", "Fail back 4 tenants to East")
	s.click("dialog", "Fail back")
	s.see("dialog", "Done", "4 of 4 tenants")
	s.press(kb.Escape)
	s.click(".masthead", "Overview")
	s.seeAllWell()
	s.see(".region.east", "4 tenants owned")
}

func TestWithoutAWitnessFailoverNeedsTheOperatorsWord(t *testing.T) {
	s := begin(t, local.Options{NoWitness: true})
	s.put("east-0", "acme", `{"home": "east"}`)
	s.signIn("west-0")
	s.see(".region.east", "1 tenant owned")
	s.cluster.Must(s.cluster.Cut())
	s.put("east-0", "acme/records/order-1", `{}`)
	s.click(".masthead", "Ownership")
	s.click("main", "Take over from East")
	s.see("dialog", "East is alive, and only cut off: it has just answered this browser", "Events not sent 1")
	s.cluster.Must(s.cluster.Kill("east"))
	s.see("dialog", "No witness can stop East", "Events not sent Not yet known")
	s.press("take over from east")
	s.cannotSubmit()
	s.click("dialog", "I have made sure that East is down")
	s.click("dialog", "Take over")
	s.see("dialog", "Done", "1 of 1 tenant")
}

func TestOldDisksRaiseAnAlarmThatAnOperatorClears(t *testing.T) {
	s := begin(t, local.Options{ManualFailover: true})
	s.put("east-0", "acme", `{"home": "east"}`)
	s.cluster.Must(s.cluster.Cut())
	s.signIn("east-0")
	s.see(".verdict", "East cannot reach West", "do not fail over") // so East sends nothing more, for the link to deliver late
	east := []string{"east-0", "east-1", "east-2"}
	for _, node := range east {
		s.cluster.Must(s.cluster.SaveDisk(node))
	}
	s.put("east-0", "acme/records/order-2", `{}`)
	for _, node := range east {
		s.cluster.Must(s.cluster.RestoreDisk(node))
	}
	s.cluster.Must(s.cluster.Heal())
	s.cluster.Must(s.cluster.Start("east"))
	s.cluster.Must(s.cluster.WaitServing(s.Context()))

	s.signIn("west-0")
	s.see(".verdict", "lists writes that may have been lost")
	s.click(".verdict", "See when")
	s.see("tr", "East", "could not be proved current", "Open")
	s.click("main", "Clear")
	s.click("dialog", "Clear")
	s.see("tr", "East", "Cleared by")
	s.click(".masthead", "Overview")
	s.seeAllWell()
}
