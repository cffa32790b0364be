package console

import (
	"net/http"
	"testing"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestTheConsoleSaysWhatIsKnownOfTheCluster(t *testing.T) {
	withMocks(t, map[string]func(*mock){
		"every alarm":        showsEveryAlarm,
		"a silent node":      blamesNoRegionForItsNode,
		"a token in doubt":   doesNotVouchForARegionThatCannotJudge,
		"a takeover unheard": countsNoTenantTwice,
		"a fenced owner":     givesAFencedOwnerNoWrites,
		"a doubtful answer":  passesADoubtOn,
		"a deleted tenant":   forgetsADeletedTenant,
		"a token in a link":  refusesATokenInALink,
		"a token that ended": signsOutForARevokedToken,
	})
}

func showsEveryAlarm(m *mock) {
	status := serving(west)
	status.StrandedOpen = 1
	status.Alarms = []string{
		alarm.WritersOverlapped.Sayf("both may have acknowledged writes; see `homeport stranded`"),
		alarm.StrandedWrites.Sayf("1 stranded writes await a decision; see `homeport stranded`"),
	}
	m.answer(farStatus, status)
	m.visit("overview")
	m.see(".concerns li", "West says", "writers_overlapped")
	m.see(".concerns li", "West says", "stranded_writes")
	m.cut()
	m.see(".concerns li", "West last said", "writers_overlapped")
	m.see(".region.west", "Unreachable")
}

func blamesNoRegionForItsNode(m *mock) {
	m.visit("overview")
	m.see(".verdict", "Both regions serve")
	m.handle(nearStatus, hangingUp)
	m.handle(farStatus, hangingUp)
	m.see(".verdict", "This node does not answer")
	m.see(".region.east", "Unknown")
	m.see(".region.west", "Unknown")
	m.see(".link", "Link Unknown", "Witness Unknown")
}

func doesNotVouchForARegionThatCannotJudge(m *mock) {
	m.visit("overview")
	m.handle(nearStatus, refusing(http.StatusServiceUnavailable, "unavailable", "", auth.CannotJudge))
	m.see(".verdict", "This node gives no status", "taken over")
	m.see(".silence", "cannot judge the token")
}

// East has lost two nodes, and so has not learnt that West has taken over.
func countsNoTenantTwice(m *mock) {
	near, far := serving(east), serving(west)
	near.State = "fenced"
	near.NodesSilent = []string{"east-1", "east-2"}
	near.Term, near.Tenants, near.TenantsOwned = 1, 100, 57
	far.Term, far.Tenants, far.TenantsOwned = 2, 100, 100
	far.Deposed = east
	m.answer(nearStatus, near)
	m.answer(farStatus, far)
	m.visit("overview")
	m.see(".concerns li", "East says", "east-1, east-2")
	m.see(".region.east", "Fenced", " 0 tenants owned")
	m.see(".region.west", "100 tenants owned")
}

const getAcme = "GET /v1/tenants/acme"

var acme = &pb.Tenant{Name: "acme", Home: west, Owner: east, Epoch: 3, Seq: 7}

func (m *mock) visitAcme() {
	m.answer(getAcme, acme)
	m.answer(getAcme+" far", acme)
	m.visit("tenants/acme")
	m.see("main", "East takes its writes", "Seq 7 takes its writes", "Move to West")
}

func givesAFencedOwnerNoWrites(m *mock) {
	m.visitAcme()
	status := serving(east)
	status.State = "fenced"
	m.answer(nearStatus, status)
	m.see(".panel", "East as it knows", "Seq 7 is fenced")
	m.seeNo("main", "takes its writes", "Move to")
}

func passesADoubtOn(m *mock) {
	m.visitAcme()
	m.handle(getAcme, unconfirmed(answering(acme)))
	m.see(".notice", "may be of any age")
	m.seeNo("main", "takes its writes", "Move to")

	m.handle("GET /v1/tenants", unconfirmed(answering(&pb.ListTenantsResponse{})))
	m.click(".masthead", "Tenants")
	m.see("main", "No tenants here", "may be of any age")
}

func forgetsADeletedTenant(m *mock) {
	m.visitAcme()
	m.handle(getAcme, refusing(http.StatusNotFound, "tenant_not_found", "", "there is no such tenant"))
	m.see(".notice", "no such tenant")
	m.seeNo("main", "Move to", "takes its writes", "Epochs")
}

func refusesATokenInALink(m *mock) {
	for _, token := range []string{"abc%", "abc"} {
		m.open("about:blank")
		m.open(m.url + "/#token=" + token)
		m.see("form", "An admin’s token", "A link does not sign you in")
		m.until("the token is not kept", `() => (location.href + Object.values(sessionStorage)).match('abc')?.[0] ?? ''`)
	}
}

func signsOutForARevokedToken(m *mock) {
	m.visit("overview")
	m.handle(nearStatus, refusing(http.StatusUnauthorized, "unauthenticated", "", "that token is revoked"))
	m.see("form", "An admin’s token", "That token is revoked")
}
