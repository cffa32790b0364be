package commands

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/operate/archive"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// A large tenant has several pages of a snapshot, and two slices of a restore.
const (
	largeRecords = 48
	largeQuota   = 13 << 20
)

func putLarge(t *testing.T, c *harness.Cluster, prefix string, document []byte) {
	cluster := c.Client()
	for i := range largeRecords {
		_, err := cluster.Commit(t.Context(), "large", []*pb.Op{{Key: fmt.Sprint(prefix, i), Value: document}})
		c.Must(err)
	}
}

func TestALargeTenantIsSavedThoughItsNodesRestartAndRestoredWithinItsQuota(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	homeport(t, c, "tenant", "create", "large", "--home", "east")
	cluster, document := c.Client(), bytes.Repeat([]byte("1"), 256<<10)
	_, err := cluster.SetQuota(t.Context(), "large", new(uint64(largeQuota)))
	c.Must(err)
	putLarge(t, c, "a", document)

	// After the first page, the tenant is written, and whichever node holds the moment loses it.
	var disturbances []error
	disturb := func(so archive.Totals) {
		if so.Records == 0 || disturbances != nil {
			return
		}
		_, err := cluster.Commit(t.Context(), "large", []*pb.Op{{Key: "a0"}, {Key: "a9"}})
		disturbances = append(disturbances, err)
		for _, node := range []string{"east-0", "east-1", "east-2"} {
			disturbances = append(disturbances, c.Stop(node), c.Start(node), c.WaitServing(t.Context()))
		}
	}
	tools := archive.Cluster{Client: cluster, Regions: []pb.Region{pb.East}, Progress: disturb}
	var file bytes.Buffer
	saved, err := tools.Backup(t.Context(), &file, nil)
	c.Must(errors.Join(append(disturbances, err)...))
	if saved.Records != largeRecords-2 {
		t.Fatalf("%d records were saved", saved.Records)
	}
	_, want, _ := strings.Cut(string(homeport(t, c, "export", "large")), "\n")

	// What the first slice puts back fits only once the last has deleted these.
	putLarge(t, c, "a", nil)
	putLarge(t, c, "z", document)
	backup, err := archive.Check(bytes.NewReader(file.Bytes()))
	c.Must(err)
	for _, name := range []string{"large", "copy"} {
		_, err := tools.Restore(t.Context(), backup, planAs(t, tools, "large", name))
		c.Must(err)
		own, got, _ := strings.Cut(string(homeport(t, c, "export", name)), "\n")
		if strings.ReplaceAll(got, name, "large") != want || !strings.Contains(own, fmt.Sprint(`"max_bytes":`, largeQuota)) {
			t.Errorf("%s was restored with %d records, as %s", name, strings.Count(got, "\n"), own)
		}
	}
}
