package gateway

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"tidewell.dev/homeport/internal/local"
)

// East's nodes that are left go on answering its gateway, but have no majority.
func TestCallersGetPastARegionWithoutAMajority(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(cluster) error{
		"followers killed": func(c cluster) error { return errors.Join(c.Kill("east-1"), c.Kill("east-2")) },
		"leader paused":    func(c cluster) error { return errors.Join(c.Pause("east-0"), c.Kill("east-1")) },
		"all cut apart": func(c cluster) (err error) {
			for i := range 3 {
				a, b := fmt.Sprint("east-", i), fmt.Sprint("east-", (i+1)%3)
				err = errors.Join(err, c.Block(a, b), c.Block(b, a))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Partitionable: true})
			shops := map[string]shop{}
			for _, gateway := range gateways {
				s := c.shop(gateway)
				c.Must(c.Do(gateway, "PUT", s.record("k"), "0", append(s.bearer, "Homeport-Durability", "both")...).OK())
				shops[gateway] = s
			}
			c.Must(c.Do("gateway-east", "PUT", "/v1/tenants/of-west", `{"home": "west"}`).OK())

			c.Must(fault(c))
			var callers sync.WaitGroup
			for gateway, s := range shops {
				callers.Go(func() { c.writeUntilTakenOver(gateway, s) })
			}
			for range 20 {
				if err := c.Do("gateway-east", "PUT", "/v1/tenants/of-west/records/k", "1").OK(); err != nil {
					t.Errorf("a write to West's own tenant: %v", err)
				}
			}
			callers.Wait()
		})
	}
}
