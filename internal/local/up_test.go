package local

import (
	"os"
	"testing"
)

// Somebody who gives each node a disk of its own mounts those before the first start.
func TestANewClusterIsFoundedThoughItsNodesHaveFolders(t *testing.T) {
	c := &Cluster{dir: t.TempDir()}
	if err := os.MkdirAll(c.path("data", "east-0"), 0o700); err != nil {
		t.Fatal(err)
	}
	if s, err := c.plan(Options{}); err != nil || !s.Unfounded {
		t.Errorf("the plan is %+v, with error %v", s, err)
	}
}
