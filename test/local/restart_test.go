package local

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func TestStartWaitsForANodeThatIsStopping(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	before := c.Node("east-1")
	// A node that stops waits for a request that is under way. "100 Continue" says that this one is.
	caller, err := net.Dial("tcp", strings.TrimPrefix(before.HTTP, "http://"))
	c.Must(err)
	defer caller.Close()
	fmt.Fprintf(caller, "PUT /v1/tenants/acme HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 20\r\n\r\n", c.Token)
	_, err = caller.Read(make([]byte, 100))
	c.Must(err)
	c.Must(syscall.Kill(before.PID, syscall.SIGTERM))
	harness.Eventually(t, "it begins to stop", func() error {
		if c.Do("east-1", "GET", "/healthz", "").OK() == nil {
			return fmt.Errorf("%s still answers", before.Name)
		}
		return nil
	})

	_, err = harness.Run(t, "local", "start", "east-1", "--dir", c.Dir)
	c.Must(err)
	harness.Eventually(t, "it runs again", func() error { return c.Do("east-1", "GET", "/readyz", "").OK() })
}

func TestStartWaitsForAGatewayThatIsStopping(t *testing.T) {
	t.Parallel()
	const gateway = "gateway-east"
	c := harness.Start(t, local.Options{Gateways: true})
	before := c.Node(gateway)
	idle, err := net.Dial("tcp", strings.TrimPrefix(before.HTTP, "http://")) // The gateway serves on while it is open.
	c.Must(err)
	defer idle.Close()
	c.Must(c.Do(gateway, "GET", "/readyz", "").OK())
	c.Must(syscall.Kill(before.PID, syscall.SIGTERM))
	harness.Eventually(t, "it begins to stop", func() error {
		if c.Do(gateway, "GET", "/readyz", "").OK() == nil {
			return fmt.Errorf("%s is still ready", gateway)
		}
		return nil
	})

	_, err = harness.Run(t, "local", "start", gateway, "--dir", c.Dir)
	c.Must(err)
	harness.Eventually(t, "it runs again", func() error { return c.Do(gateway, "GET", "/readyz", "").OK() })
}
