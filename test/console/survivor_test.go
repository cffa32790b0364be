package console

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// East's last node can judge no token but the bootstrap admin's, and never hears that West has taken over.
func TestANamedTokenGetsOneVerdictWhenARegionLosesMostOfItsNodes(t *testing.T) {
	const secret, headline = "the-secret-of-an-operator", "East has nodes down, and shards with no leader."
	s := begin(t, local.Options{TLS: true})
	s.put("east-0", "acme", `{"home": "east"}`)
	harness.Eventually(s, "a token is made", func() error {
		return s.cluster.Do("west-0", "PUT", "/v1/credentials/ops", `{"role": "admin", "secret": "`+secret+`"}`).OK()
	})
	s.put("east-0", "acme/records/order-1", "1")
	s.holds("west-0", "acme/records/order-1", "1")
	survivor := s.cluster.Node("east-2").HTTP
	s.cluster.Must(s.cluster.Kill("east-0"))
	s.cluster.Must(s.cluster.Kill("east-1"))

	s.signInAt(s.cluster.Node("west-0").HTTP, secret)
	s.see(".region.west", "1 tenant owned")
	s.see(".verdict.bad", headline)

	s.signInAt(survivor, secret)
	s.see(".silence", "cannot judge the token")
	s.see(".verdict.bad", headline)
	s.see(".region.east", "Fenced", " 0 tenants owned")
	s.until("the only link leads to West", `() => {
		const links = [...document.querySelectorAll('.silence a')];
		const west = document.querySelector('.region.west a');
		return links.length === 1 && links[0].href === west.href ? '' : 'the links are ' + links.join();
	}`)

	harness.Eventually(s, "the command agrees", func() error {
		status := exec.CommandContext(t.Context(), harness.Binary(t), "status", "--cluster", s.cluster.LayoutPath())
		status.Env = append(os.Environ(), "HOMEPORT_TOKEN="+secret)
		printed, err := harness.Output(t, status)
		if first, _, _ := strings.Cut(printed, "\n"); !strings.EqualFold(first, headline) {
			return fmt.Errorf("it printed %s (%w)", printed, err)
		}
		return nil
	})
}
