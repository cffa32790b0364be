package faults

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// attend has an operator look at both regions every second, for the rest of the test. Where both have forgotten, they say
// that the running nodes have all that is left. Asked about former machines, of which there are none, they say that those
// are off. They say nothing else.
func attend(t *testing.T, c *harness.Cluster) {
	var operator sync.WaitGroup
	t.Cleanup(operator.Wait)
	operator.Go(func() {
		for clock.Sleep(t.Context(), time.Second) {
			answerWaits(t, c, "east-0")
			answerWaits(t, c, "west-0")
		}
	})
}

func answerWaits(t *testing.T, c *harness.Cluster, node string) {
	words := map[string]string{
		pb.WaitBothForgot:        `"for": "recovery"`,
		pb.WaitPredecessorMayRun: `"for": "replaced", "former_machines_off": true`,
	}
	var status struct {
		Waits []struct{ Code, History string }
	}
	_ = c.Do(node, http.MethodGet, "/v1/status", "").JSON(&status) // The node may be down.
	for _, wait := range status.Waits {
		if words[wait.Code] == "" {
			continue
		}
		word := fmt.Sprintf(`{%s, "accept_risk": true, "histories": [%q], "unix_ms": %d}`,
			words[wait.Code], wait.History, time.Now().UnixMilli())
		t.Logf("an operator tells %s %s: %v", node, word, c.Do(node, http.MethodPost, "/v1/vouch", word).OK())
	}
}
