package frames

import (
	"bytes"
	"crypto/rand"
	"net"
	"slices"
	"testing"
)

type recorder struct {
	net.Conn
	writes [][]byte
}

func (r *recorder) Write(p []byte) (int, error) {
	r.writes = append(r.writes, bytes.Clone(p))
	return len(p), nil
}

// records splits what it is given as TLS does.
type records struct{ *Cork }

func (r records) Write(p []byte) (int, error) {
	for record := range slices.Chunk(p, recordBytes) {
		if _, err := r.Cork.Write(record); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func TestRecordsLeaveTogetherAndInOrder(t *testing.T) {
	for size, writes := range map[int]int{1: 1, recordBytes + 1: 1, corkBytes: 1, 2*corkBytes + 1: 3} {
		socket, message := &recorder{}, make([]byte, size)
		rand.Read(message)
		cork := &Cork{Conn: socket}
		if _, err := cork.WriteThrough(records{cork}, message); err != nil {
			t.Fatal(err)
		}
		if len(socket.writes) != writes || !bytes.Equal(slices.Concat(socket.writes...), message) {
			t.Errorf("%d bytes left in %d writes, or were changed; want %d", size, len(socket.writes), writes)
		}
	}
}
