package gateway

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

var gateways = []string{"gateway-east", "gateway-west"}

func TestCallersWithoutRetriesGoThroughATakeover(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{})
			var callers sync.WaitGroup
			for _, gateway := range gateways {
				shop := c.shop(gateway)
				c.Must(c.Do(gateway, "PUT", shop.record("k"), "0", append(shop.bearer, "Homeport-Durability", "both")...).OK())
				callers.Go(func() { c.writeUntilTakenOver(gateway, shop) })
			}
			hasty := c.shop("hasty")
			c.Must(map[string]func(string) error{"kill": c.Kill, "pause": c.Pause}[fault]("east"))
			c.awaitLink("west-0", false)
			c.hangUpOn("gateway-west", hasty)
			callers.Wait()
			if saved := c.Do("gateway-west", "PUT", hasty.record("k"), "1"); !strings.Contains(saved.Body, `"seq":1`) {
				t.Errorf("a write was held and applied after its caller had hung up: the next got %v", saved)
			}
		})
	}
}

// writeUntilTakenOver writes and reads until West has acknowledged a write. Nothing may fail, and no write be applied twice.
func (c cluster) writeUntilTakenOver(gateway string, s shop) {
	for writes := uint64(2); ; writes++ {
		var saved struct{ Epoch, Seq uint64 }
		answer := c.Do(gateway, "PUT", s.record("k"), "1", s.bearer...)
		if answer.OK() != nil || answer.JSON(&saved) != nil || saved.Seq > writes {
			c.t.Errorf("write %d through %s got %v", writes, gateway, answer)
			return
		}
		if err := c.Do(gateway, "GET", s.record("k"), "", s.bearer...).OK(); err != nil {
			c.t.Errorf("a read through %s got %v", gateway, err)
		}
		if saved.Epoch%2 == 0 {
			return
		}
	}
}

// hangUpOn sends a write, and leaves once the gateway holds it.
func (c cluster) hangUpOn(gateway string, s shop) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.Node(gateway).HTTP, "http://"))
	c.Must(err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: h\r\nAuthorization: %s\r\nContent-Length: 1\r\n\r\n1", s.record("k"), s.bearer[1])
	c.Must(err)
	c.Must(conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond)))
	if status, err := bufio.NewReader(conn).ReadString('\n'); !os.IsTimeout(err) {
		c.t.Errorf("a write that could not be served was not held: %q, %v", status, err)
	}
}

func (c cluster) awaitLink(node string, up bool) {
	harness.Eventually(c.t, "the link's state", func() error {
		var status struct{ Link struct{ Up bool } }
		if answer := c.Do(node, "GET", "/v1/status", ""); answer.JSON(&status) != nil || answer.Status != 200 || status.Link.Up != up {
			return fmt.Errorf("%v", answer)
		}
		return nil
	})
}

// The link heals while a gateway would still hold a write for a takeover, so one that was held would succeed.
func TestWritesThatACutMakesImpossibleAreNotHeld(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	s, outside := c.shop("acme"), c.gatewayInWest(c.Node("east-0").GRPC)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	c.Must(err)
	defer silent.Close()
	cutOff := c.gatewayInWest(silent.Addr().String())
	c.Must(c.Cut())
	c.awaitLink("west-0", false)
	healing := time.AfterFunc(8*time.Second, func() { _ = c.Heal() })
	defer healing.Stop()

	for _, west := range []string{cutOff, c.Node("gateway-west").HTTP} {
		if answer := c.put(west, s); answer.Code() != "owner_unreachable" {
			t.Errorf("a write to the other side of the cut got %v", answer)
		}
	}
	if both := c.Do("gateway-east", "PUT", s.record("k"), "1", "Homeport-Durability", "both"); both.Code() != "owner_unreachable" {
		t.Errorf("a write that must reach both regions got %v", both)
	}
	safe := c.Do("gateway-east", "PUT", s.record("k"), "1", "Homeport-Durability", "safe")
	if safe.Code() != "owner_unreachable" {
		t.Errorf("a safe write got %v", safe)
	}
	if around := c.put(outside, s); around.OK() != nil || around.Header.Get("Homeport-Answered-By") != "east" {
		t.Errorf("a gateway that can reach the owner got %v", around)
	}
}

func (c cluster) put(url string, s shop) harness.Answer {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPut, url+s.record("k"), strings.NewReader("1"))
	c.Must(err)
	request.Header.Set(s.bearer[0], s.bearer[1])
	response, err := http.DefaultClient.Do(request)
	c.Must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return harness.Answer{Status: response.StatusCode, Header: response.Header, Body: string(body), Err: err}
}

// gatewayInWest starts a gateway that is not behind the link, from a file without the token, and returns its URL.
func (c cluster) gatewayInWest(east string) string {
	layout, err := json.Marshal(clusterfile.Layout{Regions: map[string][]clusterfile.Node{
		"east": {{GRPC: east}}, "west": {{GRPC: c.Node("west-0").GRPC}},
	}})
	c.Must(err)
	file := filepath.Join(c.t.TempDir(), "cluster.json")
	c.Must(os.WriteFile(file, layout, 0o600))
	command := exec.CommandContext(c.t.Context(), harness.Binary(c.t), "gateway", "--cluster", file, "--region", "west", "--http", "127.0.0.1:0", "--grpc", "127.0.0.1:0")
	log, err := command.StderrPipe()
	c.Must(err)
	c.Must(harness.OnCores(c.t, command.Start))
	c.t.Cleanup(func() { _ = command.Wait() })
	started, err := bufio.NewReader(log).ReadString('\n')
	c.Must(err)
	_, address, _ := strings.Cut(started, "http=")
	return "http://" + strings.Fields(address)[0]
}

// The gateway tries West itself before it refuses, and those bytes wait in the link until it heals.
func TestAWriteThatAGatewayRefusedInACutIsNotMadeAtTheHeal(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	const tenants = 6
	record := func(i int) string { return fmt.Sprintf("/v1/tenants/shop-%d/records/order", i) }
	for i := range tenants {
		c.Must(c.Do("west-0", "PUT", fmt.Sprint("/v1/tenants/shop-", i), `{"home": "west"}`).OK())
		c.Must(c.Do(gateway, "PUT", record(i), `"before"`).OK())
	}
	harness.Eventually(t, "the gateway is connected to all of West", func() error {
		if nodes := c.metric(gateway, `homeport_gateway_nodes_answering{nodes_of="west"}`); nodes < 3 {
			return fmt.Errorf("it hears %v nodes", nodes)
		}
		return nil
	})
	c.Must(c.Cut())
	var callers sync.WaitGroup
	for i := range tenants {
		callers.Go(func() {
			if answer := c.Do(gateway, "PUT", record(i), `"refused"`); answer.Status != 503 {
				t.Errorf("a write across the cut got %v", answer)
			}
		})
	}
	callers.Wait()
	for i := range tenants {
		harness.Eventually(t, "West writes", func() error { return c.Do("west-0", "PUT", record(i), `"later"`).OK() })
	}
	c.Must(c.Heal())
	c.awaitLink("west-0", true)
	time.Sleep(time.Second)
	for i := range tenants {
		if read := c.Do("west-0", "GET", record(i), ""); read.Body != `"later"` {
			t.Errorf("after the heal West read %v", read)
		}
	}
}
