package console

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestThePagesServeWhoeverLooks(t *testing.T) {
	withMocks(t, map[string]func(*mock){
		"a reader":             offersAReaderNoOrder,
		"many tenants":         sortsAndFindsTenants,
		"a long name":          keepsButtonsOnTheScreen,
		"an incomplete ledger": doesNotCallAnIncompleteLedgerEmpty,
	})
}

func offersAReaderNoOrder(m *mock) {
	m.answer(whoAmI, &pb.Credential{Name: "audit", Role: auth.Reader})
	m.answer(getAcme, acme)
	m.answer(getAcme+" far", acme)
	m.answer("GET /v1/losses", &pb.ListLossesResponse{Items: []*pb.Loss{{Region: east, Window: &pb.LossWindow{}}}})
	m.summarize(true, "acme")
	m.visitLedger(order(1))
	m.see(".masthead", "as audit Reader")
	for page, c := range map[string]struct{ drawn, enabled string }{
		"ledger":         {"Replay anyway", "Refresh"},
		"ledger/summary": {"Replay…", "Refresh"},
		"tenants":        {"No tenants here", ""},
		"tenants/acme":   {"Move to West", ""},
		"ownership":      {"Clear…", "Take over from West…"}, // for the dry run
	} {
		m.open(m.url + "/#/" + page)
		m.see("main", c.drawn)
		m.until("only looking is offered on "+page, `want => {
			const buttons = document.querySelectorAll('main button:enabled:not(.comparison *)');
			const labels = [...buttons].map(each => each.innerText).join();
			return labels === want ? '' : 'enabled: ' + labels;
		}`, c.enabled)
	}
}

func sortsAndFindsTenants(m *mock) {
	first, second := &pb.ListTenantsResponse{Next: "second"}, &pb.ListTenantsResponse{}
	for n := 60; n > 0; n -= 2 {
		first.Items = append(first.Items, &pb.Tenant{Name: fmt.Sprint("shop-", n), Home: east, Owner: east})
		second.Items = append(second.Items, &pb.Tenant{Name: fmt.Sprint("shop-", n-1), Home: east, Owner: east})
	}
	m.handle("GET /v1/tenants", func(w http.ResponseWriter, r *http.Request) {
		answering(map[string]*pb.ListTenantsResponse{"": first, "second": second}[r.URL.Query().Get("cursor")])(w, r)
	})
	listed := func(want string) {
		m.t.Helper()
		m.until("the list begins "+want, `want => {
			const names = [...document.querySelectorAll('td a')].slice(0, 3).map(each => each.innerText).join(' ');
			return names === want ? '' : 'listed: ' + names;
		}`, want)
	}
	m.visit("tenants")
	listed("shop-1 shop-2 shop-3")
	m.click("main", "Next page")
	listed("shop-51 shop-52 shop-53")
	m.search("OP-4")
	listed("shop-4 shop-40 shop-41")
	m.answer("GET /v1/tenants/shop-47", acme)
	m.answer("GET /v1/tenants/shop-47 far", acme)
	m.press("7" + kb.Enter)
	m.see("h1", "shop-47")
}

func (m *mock) summarize(complete bool, tenants ...string) {
	summary := &pb.SummarizeStrandedResponse{Complete: complete}
	for _, tenant := range tenants {
		summary.Items = append(summary.Items, &pb.StrandedSummary{Tenant: tenant, Open: 1, Clean: 1})
	}
	m.answer("GET /v1/stranded/summary", summary)
}

func keepsButtonsOnTheScreen(m *mock) {
	item := order(1)
	item.Tenant = strings.Repeat("w", limits.NameLength)
	m.summarize(true, item.Tenant)
	m.visitLedger(item)
	for _, page := range []string{"ledger", "ledger/summary"} {
		m.open(m.url + "/#/" + page)
		m.see("main", item.Tenant, "Replay")
		m.until("every button of "+page+" is on the screen", `() => [...document.querySelectorAll('button')]
			.filter(each => each.getBoundingClientRect().right > innerWidth).map(each => each.innerText).join()`)
	}
}

func doesNotCallAnIncompleteLedgerEmpty(m *mock) {
	m.summarize(false)
	m.visit("ledger/summary")
	m.see(".notice", "not complete")
	m.seeNo("main", "No stranded writes")
	m.summarize(true)
	m.click("main", "Refresh")
	m.see("main", "No stranded writes are open")
}
