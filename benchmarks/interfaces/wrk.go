package main

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/clusterfile"
)

//go:embed wrk.lua
var wrkScript []byte

// wrkBytes bounds the documents of the requests that wrk draws from. Each of its threads loads them all.
const wrkBytes = 8 << 20

func driveHTTP(ctx context.Context, c *cluster, to clusterfile.Node, kind requestKind) (done tally, err error) {
	var requests []byte
	for len(requests) < wrkBytes {
		requests = appendForWrk(requests, kind, kind.draw())
	}
	script, input := c.path("wrk.lua"), c.path("requests")
	if err := errors.Join(os.WriteFile(script, wrkScript, 0o600), os.WriteFile(input, requests, 0o600)); err != nil {
		return done, err
	}
	output, err := run(exec.CommandContext(ctx, "wrk", "-t", "4", "-c", strconv.Itoa(kind.callers),
		"-d", strconv.Itoa(int(length.Seconds())), "-s", script, to.HTTP, "--", string(kind.verb), input, c.Token))
	if err != nil {
		return done, err
	}
	var wrong int
	_, result, _ := bytes.Cut(output, []byte("RESULT"))
	if _, err := fmt.Sscan(string(result), &done.served, &done.refused, &wrong, &done.took); err != nil {
		return done, fmt.Errorf("wrk: %w\n%s", err, output)
	}
	if wrong > 0 {
		return done, fmt.Errorf("%d wrong answers", wrong)
	}
	return done, nil
}

// appendForWrk adds a line with a path, and then the keys to read, or the document to put, to be got, or to end the page.
func appendForWrk(b []byte, kind requestKind, record int) []byte {
	data := kind.data
	if kind.verb == reads {
		keys := strings.Join(kind.keys(record), `","`)
		return fmt.Appendf(b, `/v1/tenants/%s/reads {"keys":["%s"]}`+"\n", data.tenant(record), keys)
	}
	if kind.verb == order {
		const commit = `{"ops":[{"put":%q,"value":%s},{"next":"order-no","into":%[1]q,"path":"/no"}]}`
		body := fmt.Sprintf(commit, data.key(record), data.documents()[kind.draw()])
		return fmt.Appendf(b, "/v1/tenants/%s/commits %s\n", data.tenant(record), body)
	}
	b = fmt.Appendf(b, "/v1/tenants/%s/records", data.tenant(record))
	switch kind.verb {
	case get:
		path := data.key(record)
		if kind.latest {
			path += "?latest=true"
		}
		return fmt.Appendf(b, "/%s %s\n", path, data.documents()[record])
	case list:
		last := data.documents()[record+kind.limit-1]
		from := "cursor"
		if kind.snapshot {
			from = "snapshot=true&start"
		}
		return fmt.Appendf(b, "?%s=%s&limit=%d %s\n", from, data.key(record), kind.limit, last)
	case reverse:
		end := data.key(record + kind.limit)
		return fmt.Appendf(b, "?end=%s&reverse=true&limit=%d %s\n", end, kind.limit, data.documents()[record])
	default:
		return fmt.Appendf(b, "/%s %s\n", data.key(record), data.documents()[kind.draw()])
	}
}
