package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

func TestNoLabelIsTrustedOverWhatANodeSaysOfItself(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	layout, err := c.Layout()
	c.Must(err)
	east, _ := json.Marshal(layout.Regions["east"])
	west, _ := json.Marshal(layout.Regions["west"][:2])
	stray, _ := json.Marshal(layout.Regions["west"][2:])
	path := filepath.Join(t.TempDir(), "cluster.json")
	for regions, want := range map[string]string{
		fmt.Sprintf(`"east": %s, "west": %s`, west, east):  "but says that it is of",
		fmt.Sprintf(`"east": %s, "west": %s`, stray, west): "is listed under east, but says that it is of west",
		fmt.Sprintf(`"east": %s`, west):                    "is listed under east, but says that it is of west",
		fmt.Sprintf(`"east": %s, "west": %s`, east, east):  "under both regions",
		fmt.Sprintf(`"east": %s, "West": %s`, east, west):  `has a region "West"`,
		fmt.Sprintf(`"east": %s, "east": %s`, east, west):  `duplicate object member name "east"`,
	} {
		c.Must(os.WriteFile(path, fmt.Appendf(nil, `{"token": %q, "regions": {%s}}`, c.Token, regions), 0o600))
		for _, command := range []string{
			"status", "node list", "export", "backup -", "vouch disks --region east --yes", "record /dev/null --for 1s",
			"bench --workload ../../benchmarks/workloads/peak.json --scale 0.001 --load-only",
		} {
			output, err := harness.Run(t, append(strings.Fields(command), "--cluster", path)...)
			if err == nil || !strings.Contains(output, want) {
				t.Errorf("%s with %s: %v: %s", command, regions, err, output)
			}
		}
	}

	swapped, err := client.New(client.Config{East: layout.Seeds(pb.West), West: layout.Seeds(pb.East), Token: c.Token})
	c.Must(err)
	defer swapped.Close()
	if status, err := swapped.In(pb.East).Status(t.Context(), &pb.StatusRequest{}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("East's status is that of %v: %v", status.GetRegion(), err)
	}
	ended := make(chan client.Result, 1)
	request := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	swapped.Send(client.Call{Request: request, Done: func(r client.Result) { ended <- r }})
	if result := <-ended; result.Err != nil || result.Region != result.Response.GetStatus().Region {
		t.Errorf("a call that either region may answer: %+v", result)
	}
}

func TestAWrongAddressOrAuthorityIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{TLS: true})
	dir, node, ca := t.TempDir(), c.Node("east-0"), filepath.Join(c.Dir, "certs", certs.AuthorityFile)
	_, err := certs.OpenAuthority(dir)
	c.Must(err)
	for _, wrong := range []struct{ address, ca, cause string }{
		{strings.TrimPrefix(node.HTTP, "https://"), ca, "is not a node's gRPC port"},
		{node.Peer, ca, "is not a node's gRPC port"},
		{node.GRPC, "", "it needs TLS"},
		{node.GRPC, certs.AuthorityFile, "its certificate is not trusted"},
	} {
		file := fmt.Appendf(nil, `{"ca": %q, "regions": {"east": [{"grpc": %q}]}}`, wrong.ca, wrong.address)
		c.Must(os.WriteFile(dir+"/cluster.json", file, 0o600))
		output, err := harness.Run(t, "tenant", "list", "--cluster", dir+"/cluster.json")
		if err == nil || !strings.Contains(output, wrong.cause) {
			t.Errorf("%+v: %v: %s", wrong, err, output)
		}
	}
}
