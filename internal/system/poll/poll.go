// Package poll lets one goroutine watch many sockets. The goroutine waits in Go's own poller, like any that reads, so it
// holds no thread while nothing happens.
package poll

// Event says that bytes have come to a socket since it was last reported.
type Event struct {
	Key int32
	// Ended says that its peer has sent its last byte, or that it has failed.
	Ended bool
}
