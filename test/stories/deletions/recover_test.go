package deletions

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Bug 1013.
func TestRecoverTellsATenantThatWasDeletedInACutFromOneInTransit(t *testing.T) {
	c := NewCluster(t, TwoSites, WithOneLog)
	c.Create("acme", East)
	c.Create("bolt", East)
	c.Create("cafe", West)
	c.Cut()
	c.Do(East, &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: "bolt"}}})
	c.Run(5 * time.Second)
	Equal(c, "East's tenants", c.Status(East).Tenants, 2)
	Equal(c, "that every tenant is writable", c.Statuses().Writable(), true)
	c.Heal()
	c.Converge()
	c.CutAsTenantsAreGivenUp(East, "acme")
	c.Run(5 * time.Second)
	Equal(c, "that a tenant in transit is", c.Statuses().Writable(), false)
	c.Must(West, Put("cafe", "order", "1", ""))
	c.Run(time.Second)
	Equal(c, "that it is beside its receiver's backlog", c.Statuses().Writable(), false)
}
