package console

import (
	"fmt"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

func TestTheLedgerShowsACreationAndAnItemThatIsTooLarge(t *testing.T) {
	s := beginWith(t, releases.StartBeforeUpgrade, local.Options{})
	s.put("east-0", "acme", `{"home": "east"}`)
	s.put("west-0", "acme/records/order-0", "0")
	s.holds("west-0", "acme/records/order-0", "0")

	s.cluster.Must(s.cluster.Cut())
	s.put("east-0", "fern", `{"home": "east"}`)
	s.put("east-0", "fern/records/order-1", "1")
	var ops []string
	for i := range limits.StrandedContextBytes/limits.RecordBytes + 1 {
		ops = append(ops, fmt.Sprintf(`{"put": "order-%d", "value": 1}`, i))
	}
	harness.Eventually(s, "a commit", func() error {
		return s.cluster.Do("east-0", "POST", "/v1/tenants/acme/commits", `{"ops": [`+strings.Join(ops, ",")+`]}`, "Idempotency-Key", "many").OK()
	})
	s.cluster.Must(s.cluster.Kill("east"))
	for i := range ops {
		s.put("west-0", fmt.Sprint("acme/records/order-", i), `"`+strings.Repeat("x", limits.RecordBytes-2)+`"`)
	}
	s.cluster.Must(s.cluster.Heal())
	s.cluster.Must(s.cluster.Start("east"))

	s.signIn("west-0")
	s.see(".verdict", "lists stranded writes")
	s.see(".masthead", "Ledger3")
	s.openLedger()
	s.see(".stranded-group", "acme", "Changed since", "Too large to show")
	s.search("fern")
	s.until("only fern is listed", `() => document.querySelectorAll('.stranded').length === 2 ? '' : document.body.innerText`)
	const creation, write = ".stranded:nth-of-type(1)", ".stranded:nth-of-type(2)"
	s.see(write, "creation was stranded too")
	s.see(creation, "Creation, at home in East")
	s.click(creation, "Replay")
	s.see(write, "as it found them")
	s.click(write, "Replay")
	s.holds("west-0", "fern/records/order-1", "1")
}

// openLedger does what an operator would while a region rejoins. The overview is still being redrawn, so a click can miss.
// And the ledger's page is read only once, perhaps too early, in which case it shows a refusal or says that it is not complete.
func (b *tab) openLedger() {
	b.t.Helper()
	b.click(".verdict", "Open the ledger")
	b.until("the whole ledger is open", `() => {
		const early = [...document.querySelectorAll('.notice.warn')].some(each => each.innerText.includes('complete'));
		if (document.querySelector('.stranded-group') && !early) return '';
		if (performance.now() - (window.lastPressed ??= performance.now()) > 3000) {
			window.lastPressed = performance.now();
			const refused = document.querySelector('.notice.bad');
			const label = !location.hash.startsWith('#/ledger') ? 'Open the ledger' : (early || refused) && 'Refresh';
			[...document.querySelectorAll('.verdict a, button')].find(each => each.innerText.trim() === label)?.click();
		}
		return document.body.innerText;
	}`)
}
