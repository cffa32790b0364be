package console

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp/kb"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestThePagesKeepUpWithTheCluster(t *testing.T) {
	withMocks(t, map[string]func(*mock){
		"an empty ledger":    fillsAnEmptyLedger,
		"a selection":        keepsTicksThroughSearches,
		"the last page":      leavesAPageThatHasEmptied,
		"unread losses":      doesNotHideThatLossesAreUnread,
		"a node that's gone": linksToNoDeadNode,
		"counts":             showsNoOldCount,
	})
}

func fillsAnEmptyLedger(m *mock) {
	m.summarize(true)
	m.visitLedger()
	m.see("main", "No such stranded writes")
	m.list(order(1))
	m.see(card(1), "Seq 1")

	m.click("main", "By tenant")
	m.see("main", "No stranded writes are open")
	m.summarize(true, "acme")
	m.see("tr", "acme")
}

// shops has the tenants shop-1 to shop-n, all of them East's.
func (m *mock) shops(n int) {
	list := &pb.ListTenantsResponse{}
	for i := range n {
		list.Items = append(list.Items, &pb.Tenant{Name: fmt.Sprint("shop-", i+1), Home: east, Owner: east})
	}
	m.answer("GET /v1/tenants", list)
}

func keepsTicksThroughSearches(m *mock) {
	m.shops(60)
	m.visit("tenants")
	m.click("main", "Choose shop-17")
	m.click("main", "Next page")
	m.click("main", "Choose shop-60")
	m.search("p-2")
	m.click("main", "Choose shop-23")
	m.see(".heading", "2 ticked but not shown", "Move 3 tenants")
	m.click("main", "Owned by East")
	m.shops(59) // shop-60 has left.
	m.click("main", "Move 2 tenants")
	m.until("the dialog has them", `() => {
		const names = document.querySelector('textarea').value;
		return names === 'shop-17\nshop-23' ? '' : 'it has ' + names;
	}`)
	m.press(kb.Escape)
	m.click("main", "Untick all")
	m.see(".heading", "Move tenants")
}

func leavesAPageThatHasEmptied(m *mock) {
	m.shops(52)
	m.visit("tenants?owner=east")
	m.click("main", "Next page")
	m.see("main", "51 to 52 of 52")
	m.shops(50)
	m.see("table", "shop-1 ", "shop-50")
}

func doesNotHideThatLossesAreUnread(m *mock) {
	m.handle("GET /v1/losses", refusing(http.StatusServiceUnavailable, "unavailable", "", "shard 3 has no leader"))
	m.visit("ownership")
	m.see(".panel", "Possible losses", "Shard 3 has no leader")
}

// The list of nodes is the directory's, and so is not kept up by a region that has lost most of them.
func linksToNoDeadNode(m *mock) {
	status := serving(west)
	status.Traffic = []*pb.NodeTraffic{{Node: "west-1"}}
	m.answer(farStatus, status)
	m.answer("GET /v1/nodes far", &pb.ListNodesResponse{Items: []*pb.Node{
		{Name: "west-0", State: "up", Http: m.url + "/west-0"},
		{Name: "west-1", State: "up", Http: m.url + "/west-1"},
	}})
	m.visit("overview")
	m.see(`.region.west a[href*="/west-1/"]`, "Its console")
	m.cut()
	m.seeNo(".region.west", "Its console")
}

func showsNoOldCount(m *mock) {
	near, far := serving(east), serving(west)
	near.Tenants, near.TenantsOwned, near.StrandedOpen = 100, 57, 8
	far.Tenants, far.TenantsOwned = 100, 100
	m.answer(nearStatus, near)
	m.answer(farStatus, far)
	m.visit("overview")
	m.see(".masthead", "Ledger8")
	m.handle(nearStatus, hangingUp)
	m.see(".region.east", " 0 tenants owned, as West knows")
	m.see(".masthead", "Ledger?")
	m.handle(farStatus, hangingUp)
	m.see(".region.east", "– tenants owned")
	m.see(".region.west", "– tenants owned")
}
