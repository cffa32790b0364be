package process

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// A connection opens with a hello from each end, the dialler's first: the magic, two bytes of length
// and JSON. That much never changes, so that any two versions can tell each other why they disagree.
const (
	magic      = "homeport"
	helloBytes = 4 << 10
)

type hello struct {
	// Version and Newest bound the wire formats that the sender accepts. The first rises with the cluster's feature level.
	Version int    `json:"version"`
	Newest  int    `json:"newest,omitempty"`
	Release string `json:"release,omitempty"`

	Cluster string       `json:"cluster"`
	Shards  int          `json:"shards"`
	Site    machine.Site `json:"site"`
	Address string       `json:"address"`
	Name    string       `json:"name"`
	BootID  uint64       `json:"life"`

	// The dialler says whom it meant to reach, and for what.
	ToSite    machine.Site `json:"to_site,omitempty"`
	ToAddress string       `json:"to_address,omitempty"`
	Lane      machine.Lane `json:"lane,omitempty"`

	// The other end may say no.
	Refusal string `json:"refusal,omitempty"`
	Crossed bool   `json:"crossed,omitempty"`
}

// refusal is why two processes must not talk. Trying again will not help.
type refusal string

func (r refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return refusal(fmt.Sprintf(format, args...)) }

func (h hello) sender() machine.Sender {
	return machine.Sender{Peer: machine.Peer{Site: h.Site, Address: h.Address}, Name: h.Name, BootID: h.BootID}
}

// agree says why the process that sent h is not of one cluster with the one that sent own.
func (h hello) agree(own hello) error {
	switch {
	case h.newest() < own.Version:
		return mismatch(h, own)
	case own.newest() < h.Version:
		return mismatch(own, h)
	case h.Cluster != own.Cluster:
		return refusef("%.64s is of cluster %.64q, and %s of cluster %q", h.Name, h.Cluster, own.Name, own.Cluster)
	case h.Site < machine.East || h.Site > machine.Witness || h.Lane > machine.LaneProbe || h.Name == "" || h.Address == "":
		return refusal("the hello is malformed")
	case h.Shards != own.Shards && h.Site != machine.Witness && own.Site != machine.Witness:
		return refusef("%.64s has %d shards, and %s has %d", h.Name, h.Shards, own.Name, own.Shards)
	}
	return nil
}

func (h hello) newest() int { return max(h.Version, h.Newest) }

// mismatch is the refusal of two processes that share no wire format. Both use the same words, so that the status lists it once.
func mismatch(older, newer hello) error {
	return refusef("%s%.64s runs %.64s, which reads no protocol version above %d, and %.64s runs %.64s and needs protocol version %d. Upgrade %[2]s",
		release.MismatchAlarm, fmt.Sprintf("%.64s", older.Name), release.Describe(older.Release), older.newest(), newer.Name, release.Describe(newer.Release), newer.Version)
}

func writeHello(w io.Writer, h hello) error {
	body, err := json.Marshal(h)
	if err != nil {
		return err
	}
	_, err = w.Write(append(binary.BigEndian.AppendUint16([]byte(magic), uint16(len(body))), body...))
	return err
}

// readHello reads no further than the hello's end.
func readHello(r io.Reader) (h hello, err error) {
	const tlsHandshake = 0x16
	var header [len(magic) + 2]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return h, err
	}
	length := binary.BigEndian.Uint16(header[len(magic):])
	switch {
	case header[0] == tlsHandshake:
		return h, refusal("the other end uses TLS, and this one has no certs")
	case string(header[:len(magic)]) != magic || length > helloBytes:
		return h, refusal("the other end is not a Homeport peer: check that the address is a peer address")
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return h, err
	}
	if err := json.Unmarshal(body, &h); err != nil {
		return hello{}, refusal("the hello is malformed")
	}
	return h, nil
}
