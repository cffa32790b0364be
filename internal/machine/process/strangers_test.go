package process

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"testing"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

func TestStrangersAreRefusedWithTheReason(t *testing.T) {
	keys, otherKeys := authority(t), authority(t)
	plain := func(*Config) {}
	asWitness := keys(func(id *certs.Identity) { id.Site = machine.Witness })
	for _, c := range []struct {
		name             string
		dialler, reached func(*Config)
		reason           string
	}{
		{"another cluster", func(c *Config) { c.Cluster = "other" }, plain, `is of cluster \"other\"`},
		{"another shard count", func(c *Config) { c.Shards = 9 }, plain, "has 9 shards"},
		{"another site at the address", plain, func(c *Config) { c.Peer.Site = machine.East }, "west was expected"},
		{"dialler without TLS", plain, keys(), "one end uses TLS and the other does not"},
		{"dialler with TLS", keys(), plain, "uses TLS"},
		{"another authority", otherKeys(), keys(), "one authority"},
		{"dialler with the witness's certificate", asWitness, keys(), "its certificate is for homeport://test/witness/east-0"},
		{"dialler with another's name", keys(func(id *certs.Identity) { id.Name = "east-7" }), keys(), "its certificate is for"},
		{"dialler with another cluster's certificate", keys(func(id *certs.Identity) { id.Cluster = "other" }), keys(), "its certificate is for"},
	} {
		t.Run(c.name, func(t *testing.T) {
			a, b := start(t, "east-0", machine.East, c.dialler), start(t, "west-0", machine.West, c.reached)
			eventually(t, "both ends log the reason", func() bool {
				a.send(machine.Peer{Site: machine.West, Address: b.self.Address}, machine.TopicGrant, "")
				return a.logged(c.reason) && b.logged(c.reason)
			})
			if len(b.inbox) > 0 {
				t.Error("a stranger's message was delivered")
			}
		})
	}

	t.Run("an impostor at the address", func(t *testing.T) {
		a, b := start(t, "east-0", machine.East, keys()), start(t, "west-0", machine.West, asWitness)
		eventually(t, "the dialler logs the reason", func() bool {
			a.send(b.self.Peer, machine.TopicMirror, "secret")
			return a.logged("its certificate is for")
		})
		if len(b.inbox) > 0 {
			t.Error("an impostor was sent a message")
		}
	})

	t.Run("a dialler that trusts us but is not trusted", func(t *testing.T) {
		a, b := start(t, "east-0", machine.East, otherKeys()), start(t, "west-0", machine.West, keys())
		a.tls.VerifyConnection = nil
		eventually(t, "the reason is logged", func() bool {
			a.send(b.self.Peer, machine.TopicGrant, "")
			return b.logged("unknown authority")
		})
		if len(b.inbox) > 0 {
			t.Error("a stranger's message was delivered")
		}
	})
}

func TestTheWitnessNeedsNoShardCount(t *testing.T) {
	a, w := start(t, "east-0", machine.East), start(t, "witness", machine.Witness, func(c *Config) { c.Shards = 0 })
	a.reach(t, w, machine.TopicGrant)
	w.reach(t, a, machine.TopicGrant)
}

func TestAPeerThatBreaksTheRulesIsHungUpOn(t *testing.T) {
	header := func(topic machine.Topic, length uint32) []byte {
		return binary.BigEndian.AppendUint32([]byte{byte(topic)}, length)
	}
	for _, c := range []struct {
		name    string
		version int
		site    machine.Site
		then    []byte
		reason  string
	}{
		{"the witness speaks Raft", protocolVersion, machine.Witness, header(machine.TopicRaft, 0), "witness may not send raft"},
		{"the other region speaks Raft", protocolVersion, machine.West, header(machine.TopicRaft, 0), "west may not send raft"},
		{"a region mirrors to itself", protocolVersion, machine.East, header(machine.TopicMirror, 0), "east may not send mirror"},
		{"a message is too large", protocolVersion, machine.East, header(machine.TopicRaft, limits.MessageBytes+1), "over the limit"},
		{"another version", protocolVersion + 1, machine.East, header(machine.TopicRaft, 0), fmt.Sprint("protocol version ", protocolVersion+1)},
	} {
		t.Run(c.name, func(t *testing.T) {
			a := start(t, "east-0", machine.East)
			socket, err := net.Dial("tcp", a.self.Address)
			must(t, err)
			defer socket.Close()
			h := a.hello(machine.East)
			h.Version, h.Name, h.Site, h.ToSite, h.Lane = c.version, "rogue", c.site, machine.East, machine.LaneData
			must(t, writeHello(socket, h))
			_, _ = socket.Write(c.then)
			_, _ = io.Copy(io.Discard, socket)
			eventually(t, "the reason is logged", func() bool { return a.logged(c.reason) })
			if a.Call(func() {}); len(a.inbox) > 0 {
				t.Error("the message was delivered")
			}
		})
	}
}

var protocolVersion = release.Newest.WireFormat()

func FuzzFrame(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 2, 'h', 'i', 7, 0, 0, 0, 0})
	f.Add([]byte{1, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, wire []byte) {
		var again bytes.Buffer
		r, w := bufio.NewReader(bytes.NewReader(wire)), bufio.NewWriter(&again)
		for {
			frame, err := readFrame(r, func() {})
			if len(frame.body) > limits.MessageBytes {
				t.Fatalf("made room for %d bytes", len(frame.body))
			}
			if err != nil {
				break
			}
			writeFrame(w, frame)
		}
		if must(t, w.Flush()); !bytes.HasPrefix(wire, again.Bytes()) {
			t.Fatalf("%x was read as %x", wire, again.Bytes())
		}
	})
}

func FuzzHello(f *testing.F) {
	own := hello{Version: protocolVersion, Cluster: "test", Shards: 8, Site: machine.East, Address: "a:1", Name: "east-0", BootID: 1}
	var seed bytes.Buffer
	must(f, writeHello(&seed, own))
	f.Add(seed.Bytes())
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, wire []byte) {
		h, err := readHello(bytes.NewReader(wire))
		if err == nil {
			err = h.agree(own)
		}
		if err == nil {
			if h.Cluster != own.Cluster || h.Site.String() == "" || h.Site != machine.Witness && h.Shards != own.Shards {
				t.Fatalf("agreed with %+v", h)
			}
			return
		}
		// Whatever a stranger says, it can be told why it was refused.
		var answer bytes.Buffer
		must(t, writeHello(&answer, hello{Refusal: err.Error()}))
		_, err = readHello(&answer)
		must(t, err)
	})
}
