package commands

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/operate/archive"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

// West has never heard of any tenant, and so looks like a new cluster.
func TestASurvivorWithNoTenantsRestoresNoneThatTheDeadRegionDeleted(t *testing.T) {
	t.Parallel()
	c := releases.StartBeforeUpgrade(t, local.Options{Shards: 1})
	c.Must(c.Cut())
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	backup, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
	c.Must(err)
	tools := toolsFor(c)
	_, err = tools.Client.DeleteTenant(t.Context(), "shop")
	c.Must(err)
	harness.Eventually(t, "the deletion in East", func() error {
		if _, err := tools.Client.In(pb.East).Tenant(t.Context(), "shop"); !errors.Is(err, client.ErrTenantNotFound) {
			return errors.Join(errors.New("the tenant is not gone"), err)
		}
		return nil
	})
	c.Must(c.Kill("east"))
	homeport(t, c, "failover", "--from", "east", "--yes")

	plan, err := tools.PlanAll(t.Context(), backup)
	c.Must(err)
	if totals, err := tools.Restore(t.Context(), backup, plan); !errors.Is(err, client.ErrConflict) {
		t.Errorf("East has deleted the tenant, and the restore returned %+v and %v", totals, err)
	}
	_, err = tools.Restore(t.Context(), backup, planAs(t, tools, "shop", "shop"))
	c.Must(err)
}

// The backup is as release 0.2.0 wrote them, and is another cluster's. Its dates and epochs fit the tenant that has the
// name here.
func TestAnOldBackupOverwritesNoTenantUnlessThatIsNamed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Shards: 1, RTT: time.Millisecond})
	lines := []byte(`{"homeport_backup":1,"taken":"2049-01-01T00:00:00Z"}
{"tenant":"shop","home":"east","epoch":1,"seq":1}
{"tenant":"shop","key":"k","value":1}
`)
	lines = fmt.Appendf(lines, `{"sha256":"%x"}`+"\n", sha256.Sum256(lines))
	encoder, err := zstd.NewWriter(nil)
	c.Must(err)
	backup, err := archive.Check(bytes.NewReader(encoder.EncodeAll(lines, nil)))
	c.Must(err)

	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	homeport(t, c, "put", "shop", "k", "2")
	tools := toolsFor(c)
	plan, err := tools.PlanAll(t.Context(), backup)
	c.Must(err)
	if len(plan.Targets) > 0 || !errors.Is(errors.Join(plan.Refused...), archive.ErrAnother) {
		t.Errorf("somebody else has the name, and the plan is %+v", plan)
	}
	_, err = tools.Restore(t.Context(), backup, planAs(t, tools, "shop", "shop"))
	c.Must(err)
}

// Both tenants of "shop" have one creation. The last saved write of "kept" is stranded, and it is the same tenant.
func TestARestoreSparesTheSuccessorOfAStrandedDeletion(t *testing.T) {
	t.Parallel()
	c := releases.StartBeforeUpgrade(t, local.Options{Shards: 1})
	tools := toolsFor(c)
	create := func(region pb.Region) {
		request := &pb.CreateTenantRequest{Tenant: "shop", Home: pb.East, IdempotencyKey: new("create-shop")}
		body := &pb.Request_CreateTenant{CreateTenant: request}
		_, err := toolsFor(c).Client.In(region).Do(t.Context(), &pb.Request{Body: body})
		c.Must(err)
	}
	homeport(t, c, "tenant", "create", "kept", "--home", "east")
	homeport(t, c, "put", "kept", "k", "1", "--both")
	c.Must(c.Cut())
	homeport(t, c, "put", "kept", "k", "2")
	create(pb.East)
	backup, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
	c.Must(err)
	inEast := tools
	inEast.Client = tools.Client.In(pb.East)
	early, err := inEast.PlanAll(t.Context(), backup)
	c.Must(err)
	_, err = inEast.Client.DeleteTenant(t.Context(), "shop")
	c.Must(err)
	c.Must(c.Kill("east"))
	homeport(t, c, "failover", "--from", "east", "--yes")
	create(pb.West)
	homeport(t, c, "put", "shop", "k", "3")

	tools = toolsFor(c)
	late, err := tools.PlanAll(t.Context(), backup)
	c.Must(err)
	for plan, want := range map[*archive.Plan]error{early: archive.ErrGone, late: archive.ErrAnother} {
		totals, err := tools.Restore(t.Context(), backup, plan)
		err = errors.Join(append(plan.Refused, err)...)
		// Only the very tenant that was saved has to wait for its ledger.
		knowsKept := plan.Targets["kept"] == "kept" && errors.Is(err, archive.ErrSavedStranded)
		if !knowsKept || totals.Records+totals.Deleted != 0 || !errors.Is(err, want) {
			t.Errorf("the restore returned %+v and %v, and not %v", totals, err, want)
		}
	}
}
