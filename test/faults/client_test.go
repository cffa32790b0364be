package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// East gives the client's next write a lower seq than the one that it lost, under a higher epoch.
func TestTheGoClientReadsItsWritesAfterOldDisks(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{ManualFailover: true})
	c.WatchAlarms(cause.Outages | cause.LostDisks)
	homeport, ctx := c.Client(), t.Context()
	put := func(document string) (saved *pb.CommitResponse) {
		harness.Eventually(t, "East saves "+document, func() (err error) {
			saved, err = homeport.In(east).Put(ctx, eastShop, "note", []byte(document), client.IdempotencyKey(document))
			return err
		})
		return saved
	}
	each := func(region string, do func(node string) error) {
		for i := range 3 {
			c.Must(do(fmt.Sprint(region, "-", i)))
		}
	}
	_, err := homeport.CreateTenant(ctx, eastShop, east)
	c.Must(err)
	_, err = homeport.Put(ctx, eastShop, "note", []byte("0"), client.Both())
	c.Must(err)
	c.Must(c.Cut())
	each("east", c.SaveDisk)
	put("1")
	lost := put("2")
	c.Must(c.Kill("east"))
	each("east", c.RestoreDisk)
	each("west", func(node string) error { // so that what the cut held back never arrives
		err := errors.Join(c.Kill(node), c.Start(node))
		harness.Eventually(t, node+" is ready", func() error { return c.Do(node, "GET", "/readyz", "").OK() })
		return err
	})
	c.Must(c.Heal())
	c.Must(c.Start("east"))
	harness.Eventually(t, "West knows of the loss", func() error {
		if _, err := homeport.In(west).Get(ctx, eastShop, "note", client.After(lost.Token)); !errors.Is(err, client.ErrLost) {
			return fmt.Errorf("the lost token gave %q, not lost", client.Code(err).Name())
		}
		return nil
	})
	losses, err := homeport.Losses(ctx)
	c.Must(err)
	if !slices.ContainsFunc(losses, func(loss *pb.Loss) bool { return slices.Contains(loss.Tenants, eastShop) }) {
		t.Errorf("no loss names the tenant: %v", losses)
	}
	harness.Eventually(t, "West has confirmed East's directory too", func() error { // or the cut would rightly leave East fenced
		status, err := homeport.In(east).Status(ctx, &pb.StatusRequest{})
		if err == nil && status.GetState() != "serving" {
			return fmt.Errorf("it is %s", status.GetState())
		}
		return err
	})

	c.Must(c.Cut())
	put("3")
	inCut, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if record, err := homeport.In(west).Get(inCut, eastShop, "note"); err == nil {
		t.Fatalf("West cannot have the last write, and showed %s", record.Value)
	}
	c.Must(c.Heal())
	if _, err := homeport.In(west).Get(ctx, eastShop, "note"); !errors.Is(err, client.ErrLost) {
		t.Fatalf("the first read that could be served gave %v", err)
	}
	if record, err := homeport.In(west).Get(ctx, eastShop, "note"); string(record.GetValue()) != "3" {
		t.Fatalf("after the heal, West showed %v, %v", record, err)
	}
}
