package client_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// holdUp keeps back what a client sends about a tenant, as TCP does while packets are dropped.
type holdUp struct {
	tenant string
	left   atomic.Int32 // how many more connections are to be held up
	mended chan struct{}
}

// behindHoldUp returns a client that has created the tenant.
func behindHoldUp(t *testing.T, tenant string) (*client.Client, *holdUp) {
	h, config := &holdUp{tenant: tenant, mended: make(chan struct{})}, cluster
	config.Dial = func(ctx context.Context, _ pb.Region, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return heldConn{conn, h}, err
	}
	c := open(t, config)
	if _, err := c.CreateTenant(t.Context(), tenant, pb.East); err != nil {
		t.Fatal(err)
	}
	return c, h
}

// mend lets everything through, and gives it time to take effect.
func (h *holdUp) mend() {
	h.left.Store(0)
	close(h.mended)
	time.Sleep(time.Second)
}

type heldConn struct {
	net.Conn
	*holdUp
}

func (c heldConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(c.tenant)) && c.left.Add(-1) >= 0 {
		<-c.mended
	}
	return c.Conn.Write(p)
}

func TestAnEarlierAttemptAtAQuotaDoesNotUndoALaterCall(t *testing.T) {
	t.Parallel()
	const tenant = "quota-held-up"
	c, h := behindHoldUp(t, tenant)
	h.left.Store(1)
	_, set := c.SetQuota(t.Context(), tenant, new(uint64(1)))
	_, lifted := c.SetQuota(t.Context(), tenant, nil)
	h.mend()
	if _, err := c.Put(t.Context(), tenant, "order", []byte("12")); set != nil || lifted != nil || err != nil {
		t.Errorf("the quota was set (%v) and lifted (%v), and then a write got: %v", set, lifted, err)
	}
}

// deafConn loses the answer to the first request that names the tenant, and holds up any repeat of it.
type deafConn struct {
	net.Conn
	*holdUp
	deaf *atomic.Bool
}

func (c deafConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(c.tenant)) {
		if c.left.Add(-1) == 0 {
			c.deaf.Store(true)
		} else {
			<-c.mended
		}
	}
	return c.Conn.Write(p)
}

func (c deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.deaf.Load() {
		<-c.mended
		return 0, net.ErrClosed
	}
	return n, err
}

func TestTheRetryOfAQuotaDoesNotUndoAnotherCallersLaterOne(t *testing.T) {
	t.Parallel()
	const tenant = "quota-unanswered"
	other, h, config := open(t, cluster), &holdUp{tenant: tenant, mended: make(chan struct{})}, cluster
	if _, err := other.CreateTenant(t.Context(), tenant, pb.East); err != nil {
		t.Fatal(err)
	}
	h.left.Store(1)
	config.Dial = func(ctx context.Context, _ pb.Region, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return deafConn{conn, h, new(atomic.Bool)}, err
	}
	c, ended := open(t, config), make(chan error, 1)
	go func() {
		_, err := c.SetQuota(t.Context(), tenant, new(uint64(1)))
		ended <- err
	}()
	for made := false; !made && len(ended) == 0; time.Sleep(10 * time.Millisecond) {
		shown, _ := other.Tenant(t.Context(), tenant)
		made = shown.GetMaxBytes() == 1
	}
	_, lifted := other.SetQuota(t.Context(), tenant, nil)
	close(h.mended)
	set := <-ended
	if _, err := other.Put(t.Context(), tenant, "order", []byte("12")); set != nil || lifted != nil || err != nil {
		t.Errorf("the quota was set (%v) and lifted (%v), and then a write got: %v", set, lifted, err)
	}
}

func TestAWriteThatWasHeldUpDiesWithItsDeadline(t *testing.T) {
	t.Parallel()
	const tenant = "write-held-up"
	c, h := behindHoldUp(t, tenant)
	h.left.Store(100)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, late := c.Put(ctx, tenant, "order", []byte("1"))
	saved, err := open(t, cluster).Put(t.Context(), tenant, "order", []byte("2"))
	h.mend()
	if late == nil || err != nil {
		t.Fatalf("the write that was held up got %v, and the other %v", late, err)
	}
	if read, err := c.Get(t.Context(), tenant, "order", client.After(saved.Token)); err != nil || string(read.Value) != "2" {
		t.Errorf("a write that had been given up overwrote a later one: %v, %v", read, err)
	}
}

func TestNoAttemptStartsOnceACallHasLapsed(t *testing.T) {
	t.Parallel()
	east := stage(t, func(*pb.Request) *pb.Response { return saved("t", 1, 1) })
	c := connect(t, east, nil)
	var lapsed atomic.Bool
	for _, a := range east {
		a.play(func(r *pb.Request) *pb.Response {
			lapsed.Store(true)
			return refusing(pb.Code_CODE_UNAVAILABLE)(r)
		})
	}
	if result := send(c, client.Call{Request: write(), Lapsed: lapsed.Load}); result.Attempts != 1 || result.Err.GetOutcomeUnknown() {
		t.Errorf("%d attempts were made, and the call ended with %v", result.Attempts, result.Err)
	}
}
