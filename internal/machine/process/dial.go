package process

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// TCP doubles its waits during an outage, up to minutes, so left alone it would notice a heal long
// after it happened. Instead a connection is given up early, and new ones are tried at a steady pace.
const (
	// deadAfter is how long the kernel lets what was sent go unacknowledged.
	deadAfter = time.Second
	// dialGap is the time between attempts to connect. They overlap, so a slow link gets through too.
	dialGap = 200 * time.Millisecond
	// dialRound is how long attempts go on before the messages that wait for them are dropped.
	dialRound = 5 * dialGap
)

// Proxy is an HTTP CONNECT proxy through which some sites are reached.
type Proxy struct {
	Address string
	Sites   []machine.Site
}

// dial returns the first attempt of one round that connects. All but the first use a plain dialer.
func (t *transport) dial(ctx context.Context, peer machine.Peer, first net.Dialer) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialRound)
	defer cancel()
	connected, refused := make(chan net.Conn), make(chan error, 1)
	for dialer := first; ; dialer = (net.Dialer{}) {
		t.running.Go(func() {
			socket, err := t.attempt(ctx, peer, dialer)
			if err == nil {
				select {
				case connected <- socket:
				case <-ctx.Done():
					_ = socket.Close()
				}
			} else if _, ok := errors.AsType[refusal](err); ok {
				select {
				case refused <- err:
				default:
				}
			}
		})
		select {
		case socket := <-connected:
			return socket, nil
		case <-time.After(dialGap):
		case <-ctx.Done():
			select {
			case err := <-refused:
				return nil, err
			default:
				return nil, ctx.Err()
			}
		}
	}
}

func (t *transport) attempt(ctx context.Context, peer machine.Peer, dialer net.Dialer) (net.Conn, error) {
	if !slices.Contains(t.config.Proxy.Sites, peer.Site) {
		socket, err := dialer.DialContext(ctx, "tcp", peer.Address)
		if dns, ok := errors.AsType[*net.DNSError](err); ok && dns.IsNotFound {
			return nil, refusal(dns.Error())
		}
		return socket, err
	}
	return dialThrough(ctx, dialer, t.config.Proxy.Address, t.self.Name, peer.Address)
}

// DialThrough connects to an address through an HTTP CONNECT proxy, and tells the proxy the name of the process that it is from.
func DialThrough(ctx context.Context, proxy, from, to string) (net.Conn, error) {
	return dialThrough(ctx, net.Dialer{}, proxy, from, to)
}

func dialThrough(ctx context.Context, dialer net.Dialer, proxy, from, to string) (net.Conn, error) {
	socket, err := dialer.DialContext(ctx, "tcp", proxy)
	if err != nil {
		return nil, err
	}
	abandon := context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err := tunnel(socket, from, to); !abandon() || err != nil {
		return nil, errors.Join(err, ctx.Err(), socket.Close())
	}
	return socket, nil
}

// tunnel asks a proxy to join the socket to an address.
func tunnel(socket net.Conn, from, to string) error {
	if _, err := fmt.Fprintf(socket, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\nFrom: %s\r\n\r\n", to, from); err != nil {
		return err
	}
	// The reader may be dropped with its buffer: the remote end says nothing until it is spoken to.
	answer, err := http.ReadResponse(bufio.NewReader(socket), &http.Request{Method: http.MethodConnect})
	switch {
	case err != nil:
		return err
	case answer.StatusCode >= http.StatusInternalServerError:
		return fmt.Errorf("the proxy cannot reach %s: %s", to, answer.Status)
	case answer.StatusCode != http.StatusOK:
		return refusef("the proxy answered %s", answer.Status)
	}
	return nil
}

// tune makes the kernel watch the connection. That costs no packets, as pings would, and is not
// fooled by a peer that is merely short of CPU.
func tune(socket *net.TCPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(fd uintptr) {
		neverPause(int(fd))
		optionErr = giveUpAfter(int(fd), deadAfter)
	})
	// Keep-alives are only for a connection that no route would close, and so they are rare.
	return errors.Join(err, optionErr, socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 3 * idlePeriod}))
}
