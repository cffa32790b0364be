package local

import (
	"errors"
	"fmt"
	"net"
)

// reservePorts gives a cluster with FreePorts the ports that it lacks.
func (s *state) reservePorts() error {
	if s.BasePort != FreePorts {
		return nil
	}
	if s.Reserved == nil {
		s.Reserved = map[int]int{}
	}
	for _, offset := range s.offsets() {
		if s.Reserved[offset] != 0 {
			continue
		}
		port, err := reservePort()
		if err != nil {
			return fmt.Errorf("find a free port: %w", err)
		}
		s.Reserved[offset] = port
	}
	return nil
}

// offsets returns the distance from the base port of each port that the cluster may listen on.
func (s *state) offsets() []int {
	offsets := []int{linkPort, witnessPorts, witnessPorts + 1}
	for i := range 4 {
		offsets = append(offsets, gatewayPorts+i)
	}
	for i := range 3 * len(s.region(east)) {
		offsets = append(offsets, i)
	}
	for i := range 3 * len(s.region(west)) {
		offsets = append(offsets, westPorts+i)
	}
	return offsets
}

// reservePort returns a free port, and leaves a connection to it in TIME_WAIT. For a minute Linux then gives the port to
// nobody who asks for just any, such as a cluster that starts at the same moment, yet a node can listen on it.
func reservePort() (int, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	called, err := listener.Accept()
	if err == nil {
		err = called.Close() // The end that closes first is the one that waits.
	}
	return listener.Addr().(*net.TCPAddr).Port, errors.Join(err, caller.Close())
}
