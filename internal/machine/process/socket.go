package process

import (
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/system/quiet"
)

// writeBytes is how much a socket gathers before it writes without being told to. It is well above
// directBytes, so that this never happens on the loop.
const writeBytes = 256 << 10

// handshakePiece is the most that one write takes during a handshake. Sent whole, TLS's answer to a dialler is over
// 1,500 bytes, so a node with a wrong MTU could not be dialled even for small requests.
const handshakePiece = smallPacketBytes

// socket sits beneath TLS and gathers what TLS writes. Otherwise each record of 16 KiB would be a
// system call and a packet, and a write could not be left half done.
type socket struct {
	net.Conn
	stream   *quiet.Stream
	writes   prometheus.Counter
	stranger Stranger // is read instead of stream until the handshake ends

	mutex     sync.Mutex // TLS also writes when it reads an alert or a new key
	gathering bool       // false during the handshake
	gathered  []byte
}

// Stranger is a connection whose listener bounds the time and the memory that it takes, until it has said who it is.
type Stranger interface {
	net.Conn
	// Socket returns the TCP connection beneath.
	Socket() net.Conn
	// Release lifts the bounds. Only the socket is used from then on.
	Release()
}

func newSocket(tcp *net.TCPConn, stranger Stranger, writes prometheus.Counter) *socket {
	return &socket{Conn: tcp, stream: quiet.NewStream(tcp), stranger: stranger, writes: writes}
}

func (s *socket) Read(p []byte) (int, error) {
	if s.stranger != nil {
		return s.stranger.Read(p)
	}
	return s.stream.Read(p)
}

// release is called by the goroutine that reads, when the handshake has succeeded or failed.
func (s *socket) release() {
	if s.stranger != nil {
		s.stranger.Release()
		s.stranger = nil
	}
}

func (s *socket) gather() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.gathering = true
}

func (s *socket) Write(p []byte) (n int, err error) {
	s.mutex.Lock()
	s.gathered = append(s.gathered, p...)
	due := !s.gathering || len(s.gathered) >= writeBytes
	s.mutex.Unlock()
	if due {
		_, err = s.flush(waiting)
	}
	return len(p), err
}

// manner says what a write does when the kernel has no room.
type manner bool

const (
	waiting        manner = true
	withoutWaiting manner = false // it leaves the rest for the next write
)

func (s *socket) flush(manner manner) (left bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.gathered) == 0 {
		return false, nil
	}
	write := s.stream.WriteWhatFits
	if manner == waiting {
		write = s.stream.Write
	}
	for !s.gathering && manner == waiting && len(s.gathered) > handshakePiece && err == nil {
		err = s.send(write, handshakePiece)
	}
	if err == nil {
		err = s.send(write, len(s.gathered))
	}
	return len(s.gathered) > 0 && err == nil, err
}

// send offers the kernel so much of what is gathered, in one write.
func (s *socket) send(write func([]byte) (int, error), size int) error {
	s.writes.Inc()
	n, err := write(s.gathered[:size])
	s.gathered = s.gathered[:copy(s.gathered, s.gathered[n:])]
	return err
}
