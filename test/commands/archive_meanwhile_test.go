package commands

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/operate/archive"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/knownissue"
)

func toolsFor(c *harness.Cluster) archive.Cluster {
	return archive.Cluster{Client: c.Client(), Regions: []pb.Region{pb.East, pb.West}, Progress: func(archive.Totals) {}}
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
	present, err := tools.Survey(t.Context(), nil)
	c.Must(err)
	restore := func() error {
		_, err := tools.Restore(t.Context(), backup, map[string]string{"shop": "shop"}, present)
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
	c := harness.Start(t, local.Options{Shards: 1})
	reached, resume := make(chan struct{}), make(chan struct{})
	tools := interrupted(t, c, func() {
		close(reached)
		<-resume
	})
	homeport(t, c, "tenant", "create", "reused", "--home", "east")
	homeport(t, c, "put", "reused", "k", "1", "--both")
	c.Must(c.Cut())
	homeport(t, c, "put", "shop", "stranded", "1")
	homeport(t, c, "tenant", "create", "undone", "--home", "east")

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
	homeport(t, c, "tenant", "create", "reused", "--home", "west")
	close(resume)

	if err := <-ended; !errors.Is(err, archive.ErrLeftOut) || !slices.Contains(totals.LeftOut, "undone") {
		t.Errorf("a creation was stranded, and the export left out %q: %v", totals.LeftOut, err)
	}
	if len(warnings) != 1 || !strings.Contains(warnings[0], "shop") || !strings.Contains(exported.String(), "survives") {
		t.Errorf("a write of shop was stranded, and the warnings are %q", warnings)
	}
	if strings.Contains(exported.String(), `"reused","home":"east"`) {
		t.Error("a tenant has the home of its deleted namesake")
	}
}

// Both clusters give their second shop the same creation and epoch.
func TestARestoreSkipsAnotherClustersTenantThatTheSameRequestsMade(t *testing.T) {
	t.Parallel()
	var backup *archive.Backup
	for name, skipped := range []int{0, 1, 1} {
		t.Run(fmt.Sprint("cluster ", name), func(t *testing.T) {
			c := harness.Start(t, local.Options{Shards: 1})
			tools := toolsFor(c)
			create := func() {
				request := &pb.CreateTenantRequest{Tenant: "shop", Home: pb.East, IdempotencyKey: "create-shop"}
				_, err := tools.Client.Do(t.Context(), &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: request}})
				c.Must(err)
			}
			create()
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
			if names, err := tools.DeletedSince(t.Context(), backup); err != nil || len(names) != skipped {
				t.Errorf("a restore of the first cluster's backup would skip %q: %v", names, err)
			}
		})
	}
}

func TestAnExportDoesWithoutAShardThatHasNoLeaderInOneRegion(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Shards: 1})
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	homeport(t, c, "put", "shop", "k", "1")
	tools, warnings := toolsFor(c), 0
	tools.Warn = func(string) { warnings++ }
	c.Must(c.Kill("west-0"))
	c.Must(c.Kill("west-1"))
	if totals, err := tools.Export(t.Context(), io.Discard, nil); err != nil || totals.Records != 1 || warnings != 1 {
		t.Errorf("it saved %+v, with %d warnings: %v", totals, warnings, err)
	}
}

func TestARestoreLeavesATenantDeletedThatItsPlanDidNotSee(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, 958, "the deleted tenant is back")
	c := harness.Start(t, local.Options{Shards: 1})
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	backup, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
	c.Must(err)
	homeport(t, c, "tenant", "delete", "shop", "--yes")
	plannedInACut := archive.Present{}
	if _, err := toolsFor(c).Restore(t.Context(), backup, map[string]string{"shop": "shop"}, plannedInACut); err == nil {
		t.Error("the deleted tenant is back")
	}
}
