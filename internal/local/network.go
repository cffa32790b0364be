package local

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/local/link"
)

// Cut silences the link between the regions. Both still reach the witness.
func (c *Cluster) Cut() error { return c.sever(east, west) }

// Isolate cuts a region from the other and from the witness.
func (c *Cluster) Isolate(region string) error {
	other, err := otherRegion(region)
	if err != nil {
		return err
	}
	return c.sever(region, other, witness)
}

func (c *Cluster) sever(site string, others ...string) error {
	return c.with(func(s *state) error {
		for _, other := range others {
			s.block(site, other)
			s.block(other, site)
		}
		return c.rewire(s)
	})
}

// Block silences one direction between two targets. Connections that are open go on carrying the
// other direction; new ones cannot be made.
func (c *Cluster) Block(from, to string) error {
	return c.on(from, func(s *state, senders []member) error {
		receivers, err := s.find(to)
		if err != nil {
			return err
		}
		if senders[0].site == receivers[0].site && !s.Partitionable {
			return errors.New("traffic inside a region can be blocked only in a cluster that was started as partitionable")
		}
		s.block(from, to)
		return c.rewire(s)
	})
}

func (s *state) block(from, to string) {
	if b := (link.Block{From: from, To: to}); !slices.Contains(s.Blocks, b) {
		s.Blocks = append(s.Blocks, b)
	}
}

// Unblock undoes the Block of just these targets.
func (c *Cluster) Unblock(from, to string) error {
	return c.with(func(s *state) error {
		s.Blocks = slices.DeleteFunc(s.Blocks, func(b link.Block) bool { return b.From == from && b.To == to })
		return c.rewire(s)
	})
}

// Heal ends every cut, isolation and block.
func (c *Cluster) Heal() error {
	return c.with(func(s *state) error {
		s.Blocks = nil
		return c.rewire(s)
	})
}

// rewire saves the state, and returns once the link goes by it.
func (c *Cluster) rewire(s *state) error {
	if !c.Running(linkName) {
		return c.errDown()
	}
	if err := c.save(s); err != nil {
		return err
	}
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 30 * time.Second}
	answer, err := client.Post("http://"+s.address(linkPort), "", nil)
	if err != nil {
		return fmt.Errorf("tell the link: %w", err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("tell the link: %s", answer.Status)
	}
	return nil
}
