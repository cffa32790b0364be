package gateway

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

func TestOnlyAPinnedCallDiesWithItsRegion(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Gateways: true})
	program, err := client.New(client.Config{
		East: []string{c.Node("gateway-east").GRPC}, West: []string{c.Node("gateway-west").GRPC}, Token: c.Token,
	})
	c.Must(err)
	defer program.Close()
	_, err = program.CreateTenant(t.Context(), "shop", pb.West)
	c.Must(err)
	// After a takeover, West deletes no tenant that East had yet to hear of.
	_, err = program.Put(t.Context(), "shop", "k", []byte("1"), client.Both())
	c.Must(err)
	_, err = program.CreateTenant(t.Context(), "stall", pb.East)
	c.Must(err)
	_, err = program.Put(t.Context(), "stall", "k", []byte("1"), client.Safe())
	c.Must(err)
	c.Must(c.Kill("east"))
	if latest := c.Do("gateway-west", "GET", "/v1/tenants/stall/records/k?latest=true", ""); latest.Body != "1" {
		t.Errorf("a read of the latest was not held until the takeover: %+v", latest)
	}
	_, err = program.Put(t.Context(), "shop", "k", []byte("2"), client.Safe()) // It is held until the takeover.
	c.Must(err)

	var replay struct{ ID string }
	harness.Eventually(t, "the gateway begins a replay in West", func() error {
		answer := c.Do("gateway-east", "POST", "/v1/stranded/replays", "{}")
		return errors.Join(answer.OK(), answer.JSON(&replay))
	})
	for _, path := range []string{"stranded/summary", "operations/" + replay.ID, "operations", "logs", "losses"} {
		harness.Eventually(t, "the gateway serves "+path, func() error {
			return c.Do("gateway-east", "GET", "/v1/"+path, "").OK()
		})
	}
	if status, err := program.Status(t.Context(), &pb.StatusRequest{}); status.GetRegion() != pb.West {
		t.Errorf("a status that was not pinned gave %v, %v", status.GetRegion(), err)
	}
	file := filepath.Join(t.TempDir(), "cluster.json")
	const layout = `{"token": %q, "regions": {"east": [{"grpc": %q}]}}`
	c.Must(os.WriteFile(file, fmt.Appendf(nil, layout, c.Token, c.Node("gateway-east").GRPC), 0o600))
	harness.Eventually(t, "a command follows a replay in West through East's gateway", func() error {
		_, err := harness.Run(t, "stranded", "replay", "--all", "--yes", "--cluster", file)
		return err
	})
	soon, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := program.In(pb.East).Put(soon, "shop", "pinned", []byte("1")); err == nil {
		t.Error("a write that was pinned to East was made in West")
	}

	c.Must(c.Cut())
	harness.Eventually(t, "the client leaves the gateway that reaches no node", func() error {
		// The gateway holds a call for longer than this, so no retry can take the client away from it.
		soon, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := program.Tenant(soon, "shop")
		return err
	})
	if deletion, err := c.Client().DeleteTenant(t.Context(), "shop"); deletion.Region() != pb.West {
		t.Errorf("a deletion gave %v, %v", deletion, err)
	}
}
