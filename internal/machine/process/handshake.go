package process

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// HandshakeWait bounds TLS and the two hellos together.
const HandshakeWait = 3 * time.Second

var errCrossed = errors.New("the peer is dialling too")

// hello introduces this process to one at a site.
func (t *transport) hello(to machine.Site) hello {
	return hello{
		Version: t.neededFormat(to), Newest: release.Newest.WireFormat(), Release: release.Version(),
		Cluster: t.config.Cluster, Shards: t.config.Shards,
		Site: t.self.Site, Address: t.self.Address, Name: t.self.Name, BootID: t.self.BootID,
	}
}

// greet is the dialler's half of the handshake.
func (t *transport) greet(c *connection, key routeKey) error {
	if err := t.secure(c, tls.Client); err != nil {
		return err
	}
	own := t.hello(key.peer.Site)
	own.ToSite, own.ToAddress, own.Lane = key.peer.Site, key.peer.Address, key.lane
	if err := writeHello(c.stream, own); err != nil {
		return err
	}
	answer, err := readHello(c.stream)
	switch {
	case err != nil:
		return explainTLS(err)
	case answer.Refusal != "":
		return refusal(answer.Refusal)
	case answer.Crossed:
		return errCrossed
	}
	if err := t.check(c, answer); err != nil {
		return err
	}
	if answer.Site != key.peer.Site {
		return refusef("%s was expected at %s, but %.64s of %s is there", key.peer.Site, key.peer.Address, answer.Name, answer.Site)
	}
	c.peer, c.lane, c.newestFormat = answer.sender(), key.lane, answer.newest()
	return c.ready()
}

// admit is the other half.
func (t *transport) admit(c *connection) error {
	defer c.socket.release()
	h, err := t.hear(c)
	if reason, ok := errors.AsType[refusal](err); ok {
		_ = writeHello(c.stream, hello{Refusal: string(reason)})
	}
	if err != nil {
		return err
	}
	c.socket.release() // before the peer is told that it is in
	c.peer, c.lane, c.newestFormat = h.sender(), h.Lane, h.newest()

	// A peer that knows this process by two addresses has two connections to it, and they must not
	// displace each other. So only the one to the advertised address is used to answer.
	var r *route
	if h.ToAddress == t.self.Address {
		r = t.route(routeKey{c.peer.Peer, c.lane})
	}
	answer := t.hello(h.Site)
	answer.Crossed = r != nil && r.crossed()
	if err := errors.Join(writeHello(c.stream, answer), c.ready()); err != nil {
		return err
	}
	if answer.Crossed {
		return errCrossed
	}
	if r != nil {
		r.adopt(c)
	}
	return nil
}

// hear returns the dialler's hello, if it is one that this process can accept.
func (t *transport) hear(c *connection) (h hello, err error) {
	if err := t.secure(c, tls.Server); err != nil {
		return h, err
	}
	if h, err = readHello(c.stream); err != nil {
		return h, err
	}
	if err := t.check(c, h); err != nil {
		return h, err
	}
	if h.ToSite != t.self.Site {
		return h, refusef("%s was expected at %.300s, but %s of %s is there", h.ToSite, h.ToAddress, t.self.Name, t.self.Site)
	}
	return h, nil
}

// secure starts the handshake's clock and, if there are keys, puts TLS on the connection.
func (t *transport) secure(c *connection, side func(net.Conn, *tls.Config) *tls.Conn) error {
	if err := c.socket.SetDeadline(time.Now().Add(HandshakeWait)); err != nil || t.tls == nil {
		return err
	}
	stream := side(c.socket, t.tls)
	if err := stream.Handshake(); err != nil {
		return explainTLS(err)
	}
	c.stream = stream
	return nil
}

// explainTLS turns a failure that is TLS's own into a refusal, and leaves the network's as they are.
func explainTLS(err error) error {
	if _, ok := errors.AsType[refusal](err); ok {
		return err
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return refusal("one end uses TLS and the other does not: give certs to every process or to none")
	}
	network, ok := errors.AsType[*net.OpError](err)
	if ok && network.Op != "remote error" || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	return refusef("TLS failed, so check that both ends have certs from one authority: %v", err)
}

// check compares what the other end says of itself with this process, and with its certificate.
func (t *transport) check(c *connection, h hello) error {
	if err := h.agree(t.hello(h.Site)); err != nil {
		return err
	}
	stream, ok := c.stream.(*tls.Conn)
	if !ok {
		return nil
	}
	proven, err := certs.IdentityOf(stream.ConnectionState().PeerCertificates[0])
	if err != nil {
		return refusal(err.Error())
	}
	if claimed := (certs.Identity{Cluster: h.Cluster, Site: h.Site, Name: h.Name}); claimed != proven {
		return refusef("a process claims to be %.200s, but its certificate is for %.200s", claimed, proven)
	}
	return nil
}
