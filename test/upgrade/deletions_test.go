package upgrade

import (
	"encoding/json"
	"fmt"
	"testing"

	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

func TestADeletionThatIsRepeatedAcrossTheUpgradeSparesTheNextTenant(t *testing.T) {
	t.Parallel()
	const acme = "/v1/tenants/acme"
	s := startSite(t, releases.Second, releases.Second.Build(t), harness.PlainBinary(t), nil)
	deleteAt := func(node string) {
		var operation struct{ ID, State string }
		s.Must(json.Unmarshal([]byte(s.insist(node, "DELETE", acme, "", "Idempotency-Key", "once").Body), &operation))
		harness.Eventually(t, "the deletion", func() error {
			s.Must(json.Unmarshal([]byte(s.insist(node, "GET", "/v1/operations/"+operation.ID, "").Body), &operation))
			if operation.State != "done" {
				return fmt.Errorf("it is %s", operation.State)
			}
			return nil
		})
	}
	s.insist("west-0", "PUT", acme, `{"home": "west"}`)
	deleteAt("west-0")
	s.stopAndSwitch()
	s.start(s.targets...)
	s.awaitService()

	deleteAt("east-0") // The name is free, so East refuses this until it knows the request.
	s.insist("east-0", "PUT", acme, `{"home": "east"}`)
	deleteAt("east-0")
	s.insist("east-0", "GET", acme, "")
}
