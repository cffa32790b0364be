package faults

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func TestARestoreThatOnlyDeletesEmptiesAFullDisk(t *testing.T) {
	if !inNamespace(t) {
		return
	}
	c := harness.Start(t, local.Options{Nodes: 1, Shards: 1, RTT: 2 * time.Millisecond, ManualFailover: true})
	layout, err := c.Layout()
	c.Must(err)
	r := &run{t: t, cluster: c, layout: layout}
	c.Must(c.Stop("east-0"))
	r.mountSmallDisk("east-0")
	c.Must(c.Start("east-0"))
	t.Cleanup(func() { _ = c.Kill("east-0") })
	homeport := func(arguments ...string) (string, error) {
		return harness.Run(t, append(arguments, "--cluster", c.LayoutPath())...)
	}
	must := func(arguments ...string) {
		t.Helper()
		if said, err := homeport(arguments...); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, said)
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	must("tenant", "create", "grown", "changed", "--home", "east")
	must("put", "grown", "order", "1")
	must("put", "changed", "order", "1")
	must("backup", backup)
	must("put", "grown", "junk", "1")
	must("put", "changed", "junk", "1")
	must("put", "changed", "order", "2")

	ballast := filepath.Join(c.Node("east-0").Data, "ballast")
	c.Must(fill(ballast, 16<<20))
	through := c.Client()
	harness.Eventually(t, "the disk is full", func() error {
		if _, err := through.Put(t.Context(), "grown", "junk", []byte("2")); !errors.Is(err, client.ErrDiskFull) {
			return errors.Join(errors.New("a put is not refused for want of room"), err)
		}
		return nil
	})
	if said, err := homeport("restore", backup, "--yes"); err == nil || !strings.Contains(said, "1 of 2 tenants") {
		t.Errorf("one tenant needs a put, and the restore says: %v\n%s", err, said)
	}
	for tenant, want := range map[string]error{"grown": client.ErrNotFound, "changed": nil} {
		if _, err := through.Get(t.Context(), tenant, "junk", client.Latest()); !errors.Is(err, want) {
			t.Errorf("a read of the junk of %s gives %v, and not %v", tenant, err, want)
		}
	}
	c.Must(os.Remove(ballast))
}
