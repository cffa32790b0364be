package commands

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/operate/archive"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// threeCommits returns the lines of an import that gives all of shop's records one value.
func threeCommits(value int) *bytes.Reader {
	var lines []byte
	for i := range 3 * limits.CommitOps {
		lines = fmt.Appendf(lines, `{"tenant":"shop","key":"k%04d","value":%d}`+"\n", i, value)
	}
	return bytes.NewReader(lines)
}

// East takes the first commit during a cut, and dies. West takes the other two.
func TestWorkThatATakeoverUndidIsNotReportedAsDone(t *testing.T) {
	t.Parallel()
	for name, work := range map[string]func(*testing.T, archive.Cluster, *archive.Backup) (archive.Totals, error){
		"restore": func(t *testing.T, tools archive.Cluster, backup *archive.Backup) (archive.Totals, error) {
			return tools.Restore(t.Context(), backup, planAs(t, tools, "shop", "shop"))
		},
		"import": func(t *testing.T, tools archive.Cluster, _ *archive.Backup) (archive.Totals, error) {
			return tools.Import(t.Context(), threeCommits(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, local.Options{})
			homeport(t, c, "tenant", "create", "shop", "--home", "east")
			tools := archive.Cluster{Client: c.Client(), Regions: []pb.Region{pb.East, pb.West}, Progress: func(archive.Totals) {}}
			_, err := tools.Import(t.Context(), threeCommits(1))
			c.Must(err)
			backup, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-")))
			c.Must(err)
			_, err = tools.Import(t.Context(), threeCommits(2))
			c.Must(err)
			homeport(t, c, "put", "shop", "k0000", "2", "--both")

			c.Must(c.Cut())
			var killed error
			kill := sync.OnceFunc(func() { killed = c.Kill("east") })
			tools.Progress = func(archive.Totals) { kill() }
			totals, err := work(t, tools, backup)
			c.Must(killed)
			if !errors.Is(err, client.ErrStranded) {
				t.Fatalf("its first commit was stranded, and it returned %+v and %v", totals, err)
			}

			_, err = work(t, tools, backup)
			c.Must(err)
			if left := bytes.Count(homeport(t, c, "export"), []byte(`"value":2`)); left > 0 {
				t.Errorf("it was repeated, and %d records still have the old value", left)
			}
		})
	}
}

func TestABackupFromOneRegionHasWhatTheOtherHadAcknowledged(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{RTT: 400 * time.Millisecond})
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	east := c.Client().In(pb.East)
	for i := range 3 {
		key := fmt.Sprint("order-", i)
		_, err := east.Put(t.Context(), "shop", key, []byte("1"))
		c.Must(err)
		output, err := harness.Run(t, "export", "--region", "west", "--cluster", c.LayoutPath())
		c.Must(err)
		if !strings.Contains(output, key) && !strings.Contains(output, "Warning") {
			t.Errorf("%s is missing, with no warning:\n%s", key, output)
		}
	}
}

func TestATenantWithTheHighestEpochsIsRestoredOrNamedByADryRun(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	for _, create := range []*pb.CreateTenantRequest{
		{Tenant: "shop", Home: pb.East, AfterEpoch: limits.AfterEpoch},
		{Tenant: "beyond", Home: pb.East, AfterEpoch: limits.RestoredEpoch, Restores: true},
	} {
		_, err := c.Client().Do(t.Context(), &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}})
		c.Must(err)
	}
	homeport(t, c, "put", "shop", "k", "1")
	file := filepath.Join(t.TempDir(), "backup")
	homeport(t, c, "backup", file)
	homeport(t, c, "restore", file, "--dry-run")
	homeport(t, c, "restore", file, "--yes", "--tenant", "shop", "--as", "copy")
	output, err := harness.Run(t, "restore", file, "--dry-run", "--tenant", "beyond", "--as", "x",
		"--cluster", c.LayoutPath())
	if err == nil {
		t.Errorf("no tenant can be created above the backup's epoch, and the dry run said:\n%s", output)
	}
}

func TestAnExportInACutHasTheHomeThatTheOwnerHas(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{NoWitness: true})
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	homeport(t, c, "put", "shop", "k", "1", "--both")
	c.Must(c.Kill("east"))
	homeport(t, c, "failover", "--from", "east", "--confirm-down", "--yes")
	c.Must(c.Start("east"))
	homeport(t, c, "status", "--wait", "2m")
	c.Must(c.Cut())
	homeport(t, c, "move", "shop", "--to", "west")
	if exported := homeport(t, c, "export"); !bytes.Contains(exported, []byte(`"home":"west"`)) {
		t.Errorf("the tenant's home is West, and the export is:\n%s", exported)
	}
}
