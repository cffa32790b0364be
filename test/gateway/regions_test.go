package gateway

import (
	"fmt"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func TestAGatewayNeverGivesTheOtherRegionsStatusForItsOwn(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.Must(c.Do(gateway, "GET", "/v1/status", "").OK())
	c.Must(c.Kill("east"))
	if answer := c.Do(gateway, "GET", "/v1/status", ""); answer.Code() != "unavailable" {
		t.Errorf("with East dead, its gateway's status was %.200v", answer)
	}
}

func TestAGatewayHoldsAReadUntilATakeoverHasSettledItsToken(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	s := c.shop("acme")
	c.Must(c.Do("gateway-west", "PUT", s.record("first"), "1", "Homeport-Durability", "both").OK())
	c.Must(c.Cut())
	var saved struct{ Token string }
	c.Must(c.Do("east-0", "PUT", s.record("k"), "1").JSON(&saved))
	c.Must(c.Kill("east"))
	if answer := c.Do("gateway-west", "GET", s.record("k"), "", "Homeport-After", saved.Token); answer.Code() != "stranded" {
		t.Errorf("a read of a write that the takeover was about to strand got %v", answer)
	}
}

// The gateway is not behind the link, so it takes the write to East, which has not heard of the credential.
func TestATokenThatOnlyTheGatewaysRegionKnowsIsNotCalledUnknown(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	s, outside := c.shop("acme"), c.gatewayInWest(c.Node("east-0").GRPC)
	c.Must(c.put(outside, s).OK())
	c.Must(c.Cut())
	c.awaitLink("west-0", false)
	var made struct{ Secret string }
	c.Must(c.Do("west-0", "PUT", "/v1/credentials/new", `{"role": "application"}`).JSON(&made))
	s.bearer = []string{"Authorization", "Bearer " + made.Secret}
	for i := range 3 {
		node := fmt.Sprint("west-", i)
		harness.Eventually(t, node+" knows the token", func() error { return c.Do(node, "GET", "/v1/tenants/acme", "", s.bearer...).OK() })
	}
	if answer := c.put(outside, s); answer.Code() != "owner_unreachable" || !strings.Contains(answer.Body, "not_applied") {
		t.Errorf("a write with a valid token got %v", answer)
	}
}
