package commands

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/bucket"
	"tidewell.dev/homeport/test/harness"
)

func TestABackupGoesToAMountedBucket(t *testing.T) {
	t.Parallel()
	dir := bucket.Mount(t)
	c := harness.Start(t, local.Options{})
	homeport(t, c, "tenant", "create", "large", "--home", "east")
	for i := range 10 { // A tenant of this size passes through a temporary file.
		document := fmt.Appendf(nil, "%q", strings.Repeat(rand.Text(), 35_000))
		_, err := c.Client().Put(t.Context(), "large", fmt.Sprint("k", i), document)
		c.Must(err)
	}
	file := filepath.Join(dir, "monday.backup")
	homeport(t, c, "backup", file)

	output, err := harness.Run(t, "backup", file, "--cluster", c.LayoutPath())
	if err == nil || !strings.Contains(output, "choose a new name") {
		t.Errorf("a backup over another said:\n%s", output)
	}
	if output, err := harness.Run(t, "backup", file+"2", "--tenant", "nobody", "--cluster", c.LayoutPath()); err == nil {
		t.Errorf("a backup of no tenant said:\n%s", output)
	}
	if files, _ := os.ReadDir(dir); len(files) != 1 {
		t.Errorf("the bucket has %v", files)
	}
	if said := homeport(t, c, "restore", file, "--dry-run", "--json"); !strings.Contains(string(said), `"records":10`) {
		t.Errorf("the backup has %s", said)
	}
}

func TestAnArchiveGoesToAMountedBucket(t *testing.T) {
	t.Parallel()
	dir := bucket.Mount(t)
	followTheRunbook(t, harness.Start(t, local.Options{}), dir)
}
