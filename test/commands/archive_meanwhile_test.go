package commands

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/operate/archive"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

func toolsFor(c *harness.Cluster) archive.Cluster {
	return archive.Cluster{Client: c.Client(), Regions: []pb.Region{pb.East, pb.West}, Progress: func(archive.Totals) {}}
}

func planAs(t *testing.T, tools archive.Cluster, tenant, name string) *archive.Plan {
	t.Helper()
	plan, err := tools.PlanNamed(t.Context(), map[string]string{tenant: name})
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestARestoreNoticesWhatChangedAfterItWasPlanned(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	tools := toolsFor(c)
	_, err := tools.Import(t.Context(), strings.NewReader(`{"tenant":"shop","home":"east","max_bytes":1000}
{"tenant":"shop","key":"k","value":1}`))
	c.Must(err)
	backup, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
	c.Must(err)
	plan := planAs(t, tools, "shop", "shop")
	restore := func() error {
		_, err := tools.Restore(t.Context(), backup, plan)
		return err
	}

	var refusal error
	tools.Progress = func(archive.Totals) { _, refusal = tools.Client.SetQuota(t.Context(), "shop", new(uint64(5))) }
	if err := restore(); err == nil || refusal != nil {
		t.Errorf("the quota is not the backup's (%v), and the restore returned %v", refusal, err)
	}

	homeport(t, c, "tenant", "delete", "shop", "--yes")
	if err := restore(); !errors.Is(err, archive.ErrGone) {
		t.Errorf("the tenant is deleted, and the restore returned %v", err)
	}
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	if err := restore(); !errors.Is(err, archive.ErrGone) {
		t.Errorf("another tenant has the name, and the restore returned %v", err)
	}
}

// The name goes to somebody else after the import's first line.
func TestAnImportGivesATenantsSuccessorNoRecordAndNoQuota(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Shards: 1})
	tools := toolsFor(c)
	for _, lines := range []string{
		`{"tenant":"shop","home":"east","max_bytes":1000}`,
		`{"tenant":"shop","home":"east"}` + "\n" + `{"tenant":"shop","key":"k","value":1}`,
	} {
		var deleted, created error
		replace := sync.OnceFunc(func() {
			_, deleted = harness.Run(t, "tenant", "delete", "shop", "--yes", "--cluster", c.LayoutPath())
			_, created = harness.Run(t, "tenant", "create", "shop", "--home", "east", "--cluster", c.LayoutPath())
		})
		tools.Progress = func(archive.Totals) { replace() }
		_, err := tools.Import(t.Context(), strings.NewReader(lines))
		c.Must(errors.Join(deleted, created))
		successor := string(homeport(t, c, "export"))
		touched := strings.Contains(successor, "max_bytes") || strings.Contains(successor, "key")
		if !errors.Is(err, archive.ErrGone) || touched {
			t.Errorf("the import returned %v, and the successor is %s", err, successor)
		}
	}
}

// interrupted calls meanwhile after the first of more tenants than an export reads ahead.
func interrupted(t *testing.T, c *harness.Cluster, meanwhile func()) archive.Cluster {
	tools := toolsFor(c)
	var lines bytes.Buffer
	for i := range 300 {
		fmt.Fprintf(&lines, `{"tenant":"a%d","home":"east"}`+"\n", i)
	}
	_, err := tools.Import(t.Context(), &lines)
	c.Must(err)
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	homeport(t, c, "status", "--wait", "2m")
	once := sync.OnceFunc(meanwhile)
	tools.Progress = func(archive.Totals) { once() }
	return tools
}

func TestAnExportTellsWhatATakeoverUndidAndMixesNoTwoTenantsOfOneName(t *testing.T) {
	t.Parallel()
	c := releases.StartBeforeUpgrade(t, local.Options{Shards: 1})
	reached, resume := make(chan struct{}), make(chan struct{})
	tools := interrupted(t, c, func() {
		close(reached)
		<-resume
	})
	homeport(t, c, "tenant", "create", "reused", "--home", "east")
	homeport(t, c, "put", "reused", "k", "1", "--both")
	c.Must(c.Cut())
	homeport(t, c, "put", "shop", "stranded", "1")
	homeport(t, c, "tenant", "create", "undone", "usurped", "--home", "east")

	var exported bytes.Buffer
	var warnings []string
	var totals archive.Totals
	tools.Warn = func(warning string) { warnings = append(warnings, warning) }
	ended := make(chan error, 1)
	go func() {
		var err error
		totals, err = tools.Export(t.Context(), &exported, nil)
		ended <- err
	}()
	select {
	case <-reached:
	case err := <-ended:
		t.Fatal(err)
	}
	c.Must(c.Kill("east"))
	homeport(t, c, "put", "shop", "survives", "1", "--region", "west")
	c.Must(c.Heal())
	c.Must(c.Start("east"))
	homeport(t, c, "status", "--wait", "2m")
	homeport(t, c, "tenant", "delete", "reused", "--yes")
	homeport(t, c, "tenant", "create", "reused", "usurped", "--home", "west")
	close(resume)

	err := <-ended
	named := slices.Contains(totals.LeftOut, "undone") && slices.Contains(totals.LeftOut, "usurped")
	if !errors.Is(err, archive.ErrLeftOut) || !named {
		t.Errorf("two creations were stranded, and the export left out %q: %v", totals.LeftOut, err)
	}
	if len(warnings) != 1 || !strings.Contains(warnings[0], "shop") || !strings.Contains(exported.String(), "survives") {
		t.Errorf("a write of shop was stranded, and the warnings are %q", warnings)
	}
	if strings.Contains(exported.String(), `"reused","home":"east"`) {
		t.Error("a tenant has the home of its deleted namesake")
	}
}

func expectTargets(t *testing.T, tools archive.Cluster, backup *archive.Backup, want int) {
	t.Helper()
	if plan, err := tools.PlanAll(t.Context(), backup); err != nil || len(plan.Targets) != want {
		t.Errorf("the plan should have %d tenants, and is %+v: %v", want, plan, err)
	}
}

// Both clusters give their second shop the same creation and epoch.
func TestARestoreRefusesAnotherClustersTenantThatTheSameRequestsMade(t *testing.T) {
	t.Parallel()
	var backup, ofFirstTenant *archive.Backup
	for name, refused := range []int{0, 1, 1} {
		t.Run(fmt.Sprint("cluster ", name), func(t *testing.T) {
			c := harness.Start(t, local.Options{Shards: 1})
			tools := toolsFor(c)
			create := func() {
				request := &pb.CreateTenantRequest{Tenant: "shop", Home: pb.East, IdempotencyKey: new("create-shop")}
				_, err := tools.Client.Do(t.Context(), &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: request}})
				c.Must(err)
			}
			create()
			if name == 1 { // An application may create its tenants before a restore, but they must be unused.
				expectTargets(t, tools, backup, 1)
				early, err := tools.PlanAll(t.Context(), backup)
				c.Must(err)
				homeport(t, c, "put", "shop", "k", "1")
				expectTargets(t, tools, backup, 0)
				expectTargets(t, tools, ofFirstTenant, 0)
				if _, err := tools.Restore(t.Context(), backup, early); !errors.Is(err, archive.ErrAnother) {
					t.Errorf("it was written after the plan, and the restore returned %v", err)
				}
			}
			first, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
			c.Must(err)
			ofFirstTenant = cmp.Or(ofFirstTenant, first)
			homeport(t, c, "tenant", "delete", "shop", "--yes")
			create()
			if name == 0 { // Its log is then longer than the others'.
				for i := range 20 {
					homeport(t, c, "put", "shop", "k", fmt.Sprint(i))
				}
			}
			own, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
			c.Must(err)
			backup = cmp.Or(backup, own)
			if name == 2 { // A survivor calls any token of the other region's that it lacks stranded.
				homeport(t, c, "put", "shop", "k", "1", "--both")
				c.Must(c.Kill("east"))
				harness.Eventually(t, "the takeover", func() error {
					return c.Do("west-0", "PUT", "/v1/tenants/shop/records/k", "2").OK()
				})
			}
			plan, err := tools.PlanAll(t.Context(), backup)
			c.Must(err)
			if len(plan.Refused) != refused || len(plan.Targets) != 1-refused || len(plan.Skipped) > 0 {
				t.Errorf("a restore of the first cluster's backup would skip %q, and refuse %v", plan.Skipped, plan.Refused)
			}
		})
	}
}

func TestARestoreFailsForATenantWhoseNameAnotherClusterHasDeleted(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Shards: 1})
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	homeport(t, c, "tenant", "delete", "shop", "--yes")

	other := harness.Start(t, local.Options{Shards: 1})
	homeport(t, other, "tenant", "create", "shop", "--home", "east")
	homeport(t, other, "put", "shop", "k", "1")
	backup, err := archive.Check(bytes.NewReader(homeport(t, other, "backup", "-")))
	c.Must(err)

	tools := toolsFor(c)
	plan, err := tools.PlanAll(t.Context(), backup)
	c.Must(err)
	if len(plan.Skipped) > 0 || !errors.Is(errors.Join(plan.Refused...), archive.ErrMayBeDeleted) {
		t.Errorf("the plan would skip %q, and refuse %v", plan.Skipped, plan.Refused)
	}
	plannedInACut := &archive.Plan{Targets: map[string]string{"shop": "shop"}}
	totals, err := tools.Restore(t.Context(), backup, plannedInACut)
	if len(totals.Skipped) > 0 || !errors.Is(err, archive.ErrMayBeDeleted) {
		t.Errorf("the restore returned %+v and %v", totals, err)
	}
}

func TestAnExportDoesWithoutAShardThatHasNoLeaderInOneRegion(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Shards: 1})
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	homeport(t, c, "put", "shop", "k", "1")
	tools, warnings := toolsFor(c), 0
	tools.Warn = func(string) { warnings++ }
	tools.Term = math.MaxUint64 // East takes over meanwhile, which has a warning of its own.
	c.Must(c.Kill("west-0"))
	c.Must(c.Kill("west-1"))
	if totals, err := tools.Export(t.Context(), io.Discard, nil); err != nil || totals.Records != 1 || warnings != 1 {
		t.Errorf("it saved %+v, with %d warnings: %v", totals, warnings, err)
	}
}

func TestARestoreJudgesTheTenantsThatItsPlanDidNotSee(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Shards: 1})
	homeport(t, c, "tenant", "create", "deleted", "kept", "reused", "--home", "east")
	backup, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
	c.Must(err)
	homeport(t, c, "tenant", "delete", "deleted", "--yes")
	homeport(t, c, "tenant", "delete", "reused", "--yes")
	homeport(t, c, "tenant", "create", "reused", "--home", "west")
	plannedInACut := &archive.Plan{Targets: map[string]string{"deleted": "deleted", "kept": "kept", "reused": "reused"}}
	tools := toolsFor(c)
	totals, err := tools.Restore(t.Context(), backup, plannedInACut)
	if totals.Tenants != 1 || !slices.Equal(totals.Skipped, []string{"deleted"}) || !errors.Is(err, archive.ErrAnother) {
		t.Errorf("the restore returned %+v and %v", totals, err)
	}

	// Only its owner can say whose a reused name is. That holds up no other tenant.
	homeport(t, c, "put", "reused", "k", "1", "--both")
	backup, err = archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
	c.Must(err)
	c.Must(c.Cut())
	tools.Regions = []pb.Region{pb.East}
	impatient, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if plan, err := tools.PlanAll(impatient, backup); err != nil || plan.Targets["kept"] == "" || len(plan.Refused) != 1 {
		t.Errorf("in a cut the plan is %+v: %v", plan, err)
	}
}

// East writes one tenant and creates two in a cut, and is taken over. West gives one of the names to somebody else.
func TestTheToolsTellWhatADeposedRegionHasFromWhatIsInForce(t *testing.T) {
	t.Parallel()
	c := releases.StartBeforeUpgrade(t, local.Options{Shards: 1})
	homeport(t, c, "tenant", "create", "shop", "sound", "--home", "east")
	homeport(t, c, "put", "sound", "k", "1", "--both")
	homeport(t, c, "put", "shop", "k", "1", "--both")
	c.Must(c.Cut())
	homeport(t, c, "put", "shop", "stranded", "1")
	homeport(t, c, "tenant", "create", "undone", "usurped", "--home", "east")
	backup, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
	c.Must(err)
	homeport(t, c, "failover", "--from", "east", "--yes")
	homeport(t, c, "tenant", "create", "usurped", "--home", "east", "--region", "west")

	// This lists what an export would if the takeover came between its two listings.
	tools, warnings := toolsFor(c), ""
	tools.Warn = func(warning string) { warnings += warning }
	_, err = tools.Export(t.Context(), io.Discard, nil)
	if err != nil || !strings.Contains(warnings, "tenant shop lacks") || !strings.Contains(warnings, "a takeover came") {
		t.Errorf("the export's warnings are %q: %v", warnings, err)
	}

	c.Must(c.Kill("east"))
	plan, err := tools.PlanAll(t.Context(), backup)
	c.Must(err)
	if plan.Targets["usurped"] != "" || !errors.Is(errors.Join(plan.Refused...), archive.ErrAnother) {
		t.Errorf("somebody else has a name, and the plan is %+v", plan)
	}
	totals, err := tools.Restore(t.Context(), backup, plan)
	if totals.Tenants != 1 || !errors.Is(err, client.ErrConflict) || !errors.Is(err, archive.ErrSavedStranded) {
		t.Errorf("one tenant is sound, East may have deleted one, one has a stranded write, and the restore returned %+v and %v", totals, err)
	}
}

func TestABackupHasTheIndexesOfItsRecordsMoment(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Shards: 1, RTT: time.Millisecond})
	var changed error
	tools := interrupted(t, c, func() {
		other := c.Client()
		changed = other.DeleteIndex(t.Context(), "shop", "until")
		_, err := other.Put(t.Context(), "shop", "order", []byte(`{"until":1}`))
		changed = errors.Join(changed, err)
	})
	homeport(t, c, "index", "create", "shop", "until", "--field", "/until", "--expire")
	var exported strings.Builder
	_, err := tools.Export(t.Context(), &exported, nil)
	c.Must(errors.Join(err, changed))
	_, shop, _ := strings.Cut(exported.String(), `"shop"`)
	if strings.Contains(shop, "expire") || !strings.Contains(shop, "order") {
		t.Errorf("the index was deleted before the order was put, and the export has %s", shop)
	}
}
