package process

import (
	"io"
	"net"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

func TestAnOlderBinaryIsAdmittedOnlyUntilTheLevelRises(t *testing.T) {
	a := start(t, "east-0", machine.East)
	older := a.hello(machine.East)
	dial := func(name string, site machine.Site) (net.Conn, string) {
		socket, err := net.Dial("tcp", a.self.Address)
		must(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		older.Name, older.Site, older.ToSite, older.Release = name, site, machine.East, "0.0.1+abcdef0"
		must(t, writeHello(socket, older))
		answer, err := readHello(socket)
		must(t, err)
		return socket, answer.Refusal
	}
	early, refusal := dial("east-1", machine.East)
	if refusal != "" {
		t.Fatal(refusal)
	}

	a.RequireLevel(release.Newest + 1)
	if _, refusal = dial("east-1", machine.East); !strings.Contains(refusal, "east-1 runs 0.0.1+abcdef0") || !strings.HasSuffix(refusal, "Upgrade east-1") {
		t.Errorf("a node below the level was told %q", refusal)
	}
	eventually(t, "the mismatch is there for the status", func() bool { return len(a.Mismatches()) == 1 })
	if _, refusal = dial("witness", machine.Witness); refusal != "" {
		t.Errorf("the witness was told %q", refusal)
	}

	_, err := early.Write([]byte{byte(machine.TopicDirectory), 0, 0, 0, 0})
	must(t, err)
	_, _ = io.Copy(io.Discard, early)
	if a.Call(func() {}); len(a.inbox) > 0 {
		t.Error("a connection from before the level rose still delivers messages")
	}
}
