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

func TestTheThirdReleaseIsRefusedAtEveryLevel(t *testing.T) {
	a := start(t, "east-0", machine.East)
	a.RequireLevel(release.Identities)
	for newest, refused := range map[release.Level]bool{release.Identities: true, release.Rolling: false} {
		for _, site := range []machine.Site{machine.East, machine.West, machine.Witness} {
			other := a.hello(machine.East)
			other.Name, other.Site, other.ToSite = "other", site, machine.East
			other.Version, other.Newest = release.Identities.WireFormat(), newest.WireFormat()
			socket, err := net.Dial("tcp", a.self.Address)
			must(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			must(t, writeHello(socket, other))
			answer, err := readHello(socket)
			must(t, err)
			if strings.HasSuffix(answer.Refusal, "Upgrade other") != refused || !refused && answer.Refusal != "" {
				t.Errorf("a binary of level %d in %v was told %q", newest, site, answer.Refusal)
			}
		}
	}
}
