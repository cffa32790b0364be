package main

import (
	"fmt"
	"strings"
)

// A probe is a request at one of the documented limits, or just past it, and what must be answered.
type probe struct {
	name, want         string // want is an error's code, or empty for success
	method, path, body string
	header             [2]string
}

// probeTenant is apart from the buyers' tenants, so that its records need not be recognised.
const probeTenant = "/v1/tenants/audit-limits"

const mebibyte = 1 << 20

// In the record, the largest document is abridged if it came back whole.
var largest, abridged = text(mebibyte), `"a mebibyte of x"`

func text(bytes int) string { return `"` + strings.Repeat("x", bytes-2) + `"` }

func commitOf(ops int, value string) string {
	all := make([]string, ops)
	for i := range all {
		all[i] = fmt.Sprintf(`{"put":"many-%d","value":%s}`, i, value)
	}
	return `{"ops":[` + strings.Join(all, ",") + `]}`
}

// probes are in order: some rely on the ones before.
func probes() []probe {
	const records, commits = probeTenant + "/records/", probeTenant + "/commits"
	keyed := func(key string) [2]string { return [2]string{"Idempotency-Key", key} }
	return []probe{
		{name: "the largest record", method: "PUT", path: records + "largest", body: largest},
		{name: "a larger one", want: "too_large", method: "PUT", path: records + "largest", body: text(mebibyte + 1)},
		{name: "the largest commit", method: "POST", path: commits, body: commitOf(4, largest)},
		{name: "a larger commit", want: "too_large", method: "POST", path: commits, body: commitOf(5, text(4*mebibyte/5+1))},
		{name: "the most operations", method: "POST", path: commits, body: commitOf(1000, "1")},
		{name: "more operations", want: "too_large", method: "POST", path: commits, body: commitOf(1001, "2")},
		{name: "the longest key", method: "PUT", path: records + strings.Repeat("k", 256), body: "1"},
		{name: "a longer key", want: "invalid", method: "PUT", path: records + strings.Repeat("k", 257), body: "1"},
		{name: "a key with a tab", want: "invalid", method: "PUT", path: records + "a%09b", body: "1"},
		{name: "what is not JSON", want: "invalid", method: "PUT", path: records + "largest", body: "{"},
		{name: "an unknown field", want: "invalid", method: "POST", path: commits, body: `{"ops":[{"delete":"largest","if_mtach":"x"}]}`},
		{name: "an empty condition", want: "invalid", method: "DELETE", path: records + "largest", header: [2]string{"If-Match", ""}},
		{name: "half a commit", want: "precondition_failed", method: "POST", path: commits, body: `{"ops":[{"delete":"largest"},{"delete":"absent","if_match":"*"}]}`},
		{name: "the longest idempotency key", method: "PUT", path: records + "keyed", body: "1", header: keyed(strings.Repeat("i", 256))},
		{name: "that key for another write", want: "idempotency_mismatch", method: "DELETE", path: records + "largest", header: keyed(strings.Repeat("i", 256))},
		{name: "a longer idempotency key", want: "invalid", method: "DELETE", path: records + "largest", header: keyed(strings.Repeat("i", 257))},
		{name: "a wrong credential", want: "unauthenticated", method: "DELETE", path: records + "largest", header: [2]string{"Authorization", "Bearer wrong"}},
		{name: "a damaged token", want: "invalid", method: "GET", path: records + "keyed", header: [2]string{"Homeport-After", "AYjA5w-dDcMLAgIZBcvM"}},
		{name: "a longer page", want: "invalid", method: "GET", path: probeTenant + "/records?limit=1001"},
		{name: "a write that waits for both regions", method: "DELETE", path: records + "absent", header: [2]string{"Homeport-Durability", "both"}},
	}
}

// probeLimits sends the probes to the owner and through the other region, before any fault.
func probeLimits(c *client) error {
	if _, err := insist(func() *call {
		return c.send(call{Region: "east", Kind: "setup"}, "PUT", probeTenant, `{"home": "east"}`)
	}); err != nil {
		return err
	}
	for _, region := range regions {
		for _, p := range probes() {
			c.send(call{Region: region, Kind: "probe", Subject: p.name, header: p.header}, p.method, p.path, p.body)
		}
	}
	return nil
}

// checkLimits demands the documented answers, and that the largest record outlives the refused attempts on it, and every fault.
func (j *judge) checkLimits() {
	wanted := map[string]string{}
	for _, p := range probes() {
		wanted[p.name] = p.want
	}
	for _, k := range j.calls {
		switch want := wanted[k.Subject]; {
		case k.Kind == "largest" && k.served():
			j.demand("P1 the largest record is kept", k.Body == abridged, k)
		case k.Kind == "probe":
			j.demand("P3 a limit is where the documents put it", want == "" && k.ok() || k.Status == statuses[want] && k.answer().Code == want && want != "", k)
		}
	}
}
