package kubernetes

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewell.dev/homeport/test/harness"
)

// Between the steps every running pod is ready, as a rolling update and a disruption budget demand.
func TestRoutineWorkOnPodsNeedsNobodyAndListsNoLoss(t *testing.T) {
	c := deploy(t)
	east := []*pod{c.pods["east-2"], c.pods["east-1"], c.pods["east-0"]}
	c.checkKeys(east[0])
	var orders []string
	recreate := func(step string, p *pod, machine string) {
		t.Log(step, p.name)
		c.stop(p, syscall.SIGTERM)
		p.machine = machine
		c.start(p)
	}
	order := func(running ...*pod) {
		c.ready(running...)
		orders = append(orders, fmt.Sprint("/v1/tenants/acme/records/order-", len(orders)))
		c.ask("east", http.MethodPut, orders[len(orders)-1], `{}`)
		c.ask("west", http.MethodGet, orders[len(orders)-1], "")
	}

	for _, p := range east {
		recreate("an update of", p, p.machine)
		order(east...)
	}
	for _, p := range append(east, c.pods["witness-0"]) {
		recreate("a drain under", p, "new-"+p.machine)
		order(append(east, p)...)
	}
	c.stop(east[0], syscall.SIGKILL)
	order()
	recreate("beside a dead machine, a restart of", east[1], east[1].machine)
	order()
	recreate("a rescheduling of the dead", east[0], "spare")
	order(east...)

	for _, region := range []string{"east", "west"} {
		for _, path := range orders {
			c.ask(region, http.MethodGet, path, "")
		}
		if losses := c.ask(region, http.MethodGet, "/v1/losses", ""); !strings.Contains(losses, `"items":[]`) {
			t.Errorf("%s would page somebody: %s", region, losses)
		}
	}
}

// checkKeys demands that a node sees no key but its own, and that a change of its secret reaches it as it runs.
func (c *cluster) checkKeys(p *pod) {
	node := p.spec.Containers[0]
	find := []string{"find"}
	for _, mount := range node.Mounts {
		find = append(find, mount.Path)
	}
	// Files come and go meanwhile, which find reports as a failure.
	keys, _ := c.exec(p, node, append(find, "-name", "*.key", "-exec", "cat", "{}", "+")...).Output()
	secret := c.folder("secret", "homeport-"+p.name)
	own, err := os.ReadFile(filepath.Join(secret, "tls.key"))
	must(c.t, err)
	if len(keys) == 0 || strings.ReplaceAll(string(keys), string(own), "") != "" {
		c.t.Fatalf("%s sees %d keys, and should see just its own", p.name, strings.Count(string(keys), "BEGIN"))
	}

	authority, err := os.OpenFile(filepath.Join(secret, "ca.crt"), os.O_WRONLY|os.O_APPEND, 0)
	must(c.t, err)
	defer authority.Close()
	_, err = authority.WriteString("# renewed\n")
	must(c.t, err)
	harness.Eventually(c.t, "the renewal arrives", func() error {
		return c.exec(p, node, "grep", "# renewed", "/etc/homeport-certs/ca.crt").Run()
	})
}

// deploy follows docs/operations/kubernetes.md.
func deploy(t *testing.T) *cluster {
	var objects []object
	for _, site := range []string{"east", "west", "witness"} {
		objects = append(objects, render(t, "site="+site)...)
	}
	c := newCluster(t)
	c.install(objects)
	c.makeSecrets()
	all := slices.Collect(maps.Values(c.pods))
	c.start(all...)
	c.until(http.MethodPost, "https://"+c.pods["east-0"].host+":7100/v1/init", `{}`)
	c.ready(all...)
	c.ask("east", http.MethodPut, "/v1/tenants/acme", `{"home": "east"}`)
	return c
}

func (c *cluster) makeSecrets() {
	certs := c.folder("certs")
	for _, p := range c.pods {
		role, _, _ := strings.Cut(p.name, "-")
		name := p.name
		if role == "witness" || role == "gateway" {
			name = strings.TrimSuffix(name, "-0")
		}
		if said, err := harness.Run(c.t, "certs", "--dir", certs, "--"+role, name+"="+p.host); err != nil {
			c.t.Fatal(err, said)
		}
		must(c.t, os.Rename(filepath.Join(certs, name), filepath.Join(c.folder("secret"), "homeport-"+name)))
	}
	tokenPath := filepath.Join(c.folder("secret", "homeport-admin"), "admin.token")
	must(c.t, os.Link(filepath.Join(certs, "admin.token"), tokenPath))
	token, err := os.ReadFile(tokenPath)
	must(c.t, err)
	c.token = strings.TrimSpace(string(token))

	authority, err := os.ReadFile(filepath.Join(certs, "ca.crt"))
	must(c.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	transport := &http.Transport{DialContext: c.dial, TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	c.client = &http.Client{Transport: transport, Timeout: harness.Timeout / 3}
}

func (c *cluster) ready(pods ...*pod) {
	c.t.Helper()
	for _, p := range pods {
		probe := p.spec.Containers[0].Probe.Get
		c.until(http.MethodGet, strings.ToLower(probe.Scheme)+"://"+p.host+":"+probe.Port+probe.Path, "")
	}
}

// ask sends a request to a region's gateway until it succeeds.
func (c *cluster) ask(region, method, path, body string) string {
	c.t.Helper()
	return c.until(method, "https://gateway-"+region+"."+domain+":7100"+path, body)
}

func (c *cluster) until(method, url, body string) string {
	c.t.Helper()
	var answer []byte
	harness.Eventually(c.t, method+" "+url, func() error {
		request, err := http.NewRequestWithContext(c.t.Context(), method, url, strings.NewReader(body))
		must(c.t, err)
		request.Header.Set("Content-Type", "application/json")
		if strings.HasPrefix(request.URL.Path, "/v1/") { // A probe has no token.
			request.Header.Set("Authorization", "Bearer "+c.token)
		}
		response, err := c.client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		answer, err = io.ReadAll(response.Body)
		if response.StatusCode/100 != 2 {
			return fmt.Errorf("%s: %s", response.Status, answer)
		}
		return err
	})
	return string(answer)
}
