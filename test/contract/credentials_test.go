package contract

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func bearer(secret string) []string { return []string{"Authorization", "Bearer " + secret} }

// issue puts a credential, and waits until the given nodes honour it.
func (t trial) issue(name, credential string, nodes []string) string {
	t.Helper()
	secret := t.do(nodes[0], "PUT /v1/credentials/"+name, credential).is(200).text("secret")
	t.everywhere(nodes, "GET /v1/routes", 200, bearer(secret)...)
	return secret
}

func testRoles(t trial) {
	t.create("east")
	application, tenant := t.issue("application", `{"role": "application"}`, nodes), t.issue("tenant", `{"role": "tenant", "tenant": "roles"}`, nodes)
	const anyone, applications, admins = 0, 1, 2
	for _, c := range []struct {
		request, body string
		needs         int
	}{
		{"PUT ~/records/k", "1", anyone}, {"GET ~/records", "", anyone}, {"GET ~", "", anyone}, {"GET /v1/stranded?tenant=roles", "", anyone},
		{"GET /v1/tenants/records/records", "", applications}, {"DELETE /v1/tenants/records/records/k", "", applications},
		{"PUT ~", `{"home": "east"}`, applications}, {"GET /v1/tenants", "", applications}, {"GET /v1/logs/east.0?limit=1", "", applications},
		{"GET /v1/logs", "", applications}, {"GET /v1/stranded", "", applications}, {"GET /v1/status", "", applications},
		{"POST /v1/moves", `{"to": "west", "tenants": ["roles"]}`, admins}, {"POST /v1/failovers", `{"from": "west", "confirm_down": true}`, admins},
		{"POST /v1/failbacks", `{"to": "west"}`, admins}, {"POST /v1/vouch", `{"for": "disks", "accept_risk": true}`, admins},
		{"PUT /v1/credentials/mine", `{"role": "admin"}`, admins}, {"DELETE /v1/credentials/tenant", "", admins}, {"GET /v1/credentials", "", admins},
		{"PUT ~/quota", `{"max_bytes": null}`, admins},
		{"POST /v1/nodes/east-1/drain", "", admins}, {"GET /v1/audit", "", admins}, {"GET /v1/digest", "", admins}, {"GET /debug/pprof/heap", "", admins},
	} {
		for _, header := range []string{"", "Bearer ", "Bearer guess", "Basic " + t.cluster.Token, t.cluster.Token} {
			t.do("east-2", c.request, c.body, "Authorization", header).refused(401, "unauthenticated")
		}
		for rank, secret := range []string{tenant, application} {
			if r := t.do("east-2", c.request, c.body, bearer(secret)...); rank >= c.needs {
				r.is(200)
			} else {
				r.refused(403, "forbidden")
			}
		}
	}
	t.do("east-2", "GET /debug/pprof/heap", "").is(200)
	equal(t, "the command line is shown", t.do("east-2", "GET /debug/pprof/cmdline", "").Status == 200, false)
}

func testCredentials(t trial) {
	t.create("east")
	first, doomed := t.issue("rotated", `{"role": "admin"}`, nodes), t.issue("doomed", `{"role": "application"}`, nodes)
	stream, err := client.New(client.Config{East: []string{t.cluster.Node("east-0").GRPC}, Token: doomed})
	t.cluster.Must(err)
	defer stream.Close()
	_, err = stream.Put(t.Context(), t.tenant, "k", []byte("1"))
	t.cluster.Must(err)

	t.cut()
	second := t.issue("rotated", `{"role": "admin"}`, west)
	t.everywhere(west, "GET ~", 401, bearer(first)...)
	t.do("east-1", "DELETE /v1/credentials/doomed", "", bearer(first)...).is(200)
	t.everywhere(east, "GET ~", 401, bearer(doomed)...)
	_, err = stream.Put(t.Context(), t.tenant, "k", []byte("2"))
	equal(t, "a write on an open stream", client.Code(err), "CODE_UNAUTHENTICATED")

	t.heal()
	for secret, status := range map[string]int{first: 401, doomed: 401, second: 200} {
		t.everywhere(nodes, "GET ~", status, bearer(secret)...)
	}
	t.do("east-0", "GET ~", "").has("seq", "1")
	newest := t.do("east-0", "GET /v1/audit", "")
	equal(t, "the revocation names its author", strings.Contains(newest.Body, `"actor":"rotated"`), true)

	shown := newest.Body + t.do("east-0", "GET /v1/credentials", "").is(200).Body
	for _, node := range nodes {
		log, err := os.ReadFile(t.cluster.LogPath(node))
		t.cluster.Must(err)
		shown += string(log)
	}
	for _, secret := range []string{first, second, doomed, t.cluster.Token, "secret_hash"} {
		equal(t, "a secret is shown", strings.Contains(shown, secret), false)
	}
}

func TestARestartedRegionRefusesATokenRevokedWhileItWasDown(test *testing.T) {
	test.Parallel()
	t := trial{T: test, cluster: harness.Start(test, local.Options{Shards: shards}), tenant: "returning"}
	t.create("west")
	good, stolen := t.issue("good", `{"role": "application"}`, nodes), t.issue("stolen", `{"role": "application"}`, nodes)
	t.cluster.Must(t.cluster.Stop("east"))
	t.do("west-0", "DELETE /v1/credentials/stolen", "").is(200)
	t.cluster.Must(t.cluster.Start("east"))
	harness.Eventually(t, "every node of East judges both tokens", func() (pending error) {
		for _, node := range east {
			for secret, want := range map[string]int{good: 200, stolen: 401} {
				switch answer := t.cluster.Do(node, "GET", "/v1/routes", "", bearer(secret)...); {
				case answer.Err != nil || answer.Status == 503:
					pending = fmt.Errorf("%s: %v", node, answer)
				case answer.Status != want:
					t.Fatalf("%s answered %d where it must answer %d or 503", node, answer.Status, want)
				}
			}
		}
		return pending
	})
}
