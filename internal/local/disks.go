package local

import (
	"errors"
	"fmt"
	"os"
)

func (c *Cluster) onNode(node string, f func() error) error {
	return c.on(node, func(_ *state, members []member) error {
		if m := members[0]; m.name != node || !m.isNode() {
			return fmt.Errorf("%s has no data folder: name one node, such as east-0", node)
		}
		return f()
	})
}

// Wipe kills a node and empties its data folder.
func (c *Cluster) Wipe(node string) error {
	return c.onNode(node, func() error { return c.wipe(node) })
}

func (c *Cluster) wipe(node string) error {
	if err := c.kill([]string{node}); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(c.path("data", node)), os.Mkdir(c.path("data", node), 0o700))
}

// SaveDisk puts a copy of a node's data folder aside. A running node is frozen meanwhile, so that
// the copy is of one moment, as a disk's snapshot is.
func (c *Cluster) SaveDisk(node string) error {
	return c.onNode(node, func() (err error) {
		if err := os.RemoveAll(c.path("saved", node)); err != nil {
			return err
		}
		if !c.paused(node) {
			defer func() { err = errors.Join(err, c.resume([]string{node})) }()
		}
		if err := c.pause([]string{node}); err != nil {
			return err
		}
		return os.CopyFS(c.path("saved", node), os.DirFS(c.path("data", node)))
	})
}

// RestoreDisk kills a node and gives it the data folder that SaveDisk last put aside.
func (c *Cluster) RestoreDisk(node string) error {
	return c.onNode(node, func() error {
		if _, err := os.Stat(c.path("saved", node)); err != nil {
			return fmt.Errorf("no disk of %s was saved: %w", node, err)
		}
		if err := c.wipe(node); err != nil {
			return err
		}
		return os.CopyFS(c.path("data", node), os.DirFS(c.path("saved", node)))
	})
}
