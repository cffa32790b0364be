package local

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"time"

	"tidewell.dev/homeport/internal/local/link"
)

// The link's process also sees to it that no process is left behind. Its standard input is a pipe
// from whoever called Up, which the kernel closes when that process ends, even by SIGKILL. If no
// byte came first to say that this was meant, it takes the cluster down.

// launchLink starts `homeport local link`, and gives it a socket that is already listening.
func (c *Cluster) launchLink(s *state) error {
	listener, err := net.Listen("tcp", s.address(linkPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	if err != nil {
		return err
	}
	defer socket.Close()
	watched, held, err := os.Pipe()
	if err != nil {
		return err
	}
	defer watched.Close()
	c.tether = held

	command := exec.Command(s.Binary, "local", "link", "--dir", c.dir)
	command.Stdin, command.ExtraFiles = watched, []*os.File{socket}
	return c.launch(linkName, command)
}

func (c *Cluster) untether() error {
	_, err := c.tether.Write([]byte{0})
	return errors.Join(err, c.tether.Close())
}

// RunLink is the body of the process that launchLink starts.
func (c *Cluster) RunLink(ctx context.Context) error {
	const firstExtraFile = 3
	listener, err := net.FileListener(os.NewFile(firstExtraFile, "listener"))
	if err != nil {
		return err
	}
	go func() {
		if _, err := os.Stdin.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
			_ = c.Down()
		}
	}()
	return link.Serve(ctx, listener, c.path(planFile))
}

// Wait returns when ctx ends, or someone has taken the cluster down.
func (c *Cluster) Wait(ctx context.Context) {
	for ctx.Err() == nil && c.Running(linkName) {
		time.Sleep(100 * time.Millisecond)
	}
}
