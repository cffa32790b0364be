package api

import (
	"fmt"
	"net/http"
	"runtime"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/node/api/gate"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

func TestAGatewayRefusesWhatHasQueuedForTooLong(t *testing.T) {
	knownissue.Expect(t, 777, "was served after queueing")
	s, address := startGateway(t, scriptedUpstream{script: answering(func(*pb.Request) *pb.Response {
		return record([]byte("1"))
	})}, true)
	ask := func() int {
		url := "http://" + address + "/v1/tenants/acme/records/k"
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
		request.Header.Set("Authorization", "Bearer "+tenantToken)
		answer := must(http.DefaultClient.Do(request))
		answer.Body.Close()
		return answer.StatusCode
	}
	ask()
	// Each of these turns has an account that has used nothing, and so goes ahead of the caller's.
	busyUntil := time.Now().Add(quota.BurstTimeout + time.Second)
	for i := range 64 * runtime.GOMAXPROCS(0) {
		go func() {
			for j := 0; time.Now().Before(busyUntil); j++ {
				turn := s.gate.NewTurn(nil)
				turn.Begin(gate.Serving, quota.AccountOf(fmt.Sprint(i, j), ""))
				time.Sleep(15 * time.Millisecond)
				turn.End()
			}
		}()
	}
	for time.Now().Before(busyUntil) {
		began := time.Now()
		status := ask()
		if waited := time.Since(began); waited > quota.BurstTimeout && status == http.StatusOK {
			t.Fatalf("a read was served after queueing for %v", waited)
		} else if status == http.StatusTooManyRequests {
			return
		}
	}
	t.Skip("the machine was too busy to keep the queue standing")
}
