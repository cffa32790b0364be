package local

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A pid alone cannot say whether a process lives: it may be a zombie's, or by now a stranger's. So
// each process inherits a lock on the file that holds its pid, and only a locked file is believed.

// launch starts a process in a session of its own, out of reach of the terminal's Ctrl-C.
func (c *Cluster) launch(name string, command *exec.Cmd) error {
	log, err := os.OpenFile(c.LogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	pidFile, err := os.OpenFile(c.path("run", name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer pidFile.Close()
	if err := flock(pidFile, unix.LOCK_EX); err != nil {
		return err
	}

	command.Stdout, command.Stderr = log, log
	command.ExtraFiles = append(command.ExtraFiles, pidFile)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("launch %s: %w", name, err)
	}
	_, err = fmt.Fprint(pidFile, command.Process.Pid)
	if err != nil {
		err = errors.Join(err, command.Process.Kill())
	}
	go func() { _ = command.Wait() }()
	return err
}

func flock(file *os.File, how int) error {
	for {
		if err := unix.Flock(int(file.Fd()), how); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// Running reports whether a process lives, paused or not.
func (c *Cluster) Running(name string) bool {
	pidFile, err := os.Open(c.path("run", name))
	if err != nil {
		return false
	}
	defer pidFile.Close()
	if err := flock(pidFile, unix.LOCK_SH|unix.LOCK_NB); err != nil {
		return true
	}
	_ = flock(pidFile, unix.LOCK_UN)
	return false
}

// running returns the names of all that live.
func (c *Cluster) running() ([]string, error) {
	files, err := os.ReadDir(c.path("run"))
	var names []string
	for _, file := range files {
		if c.Running(file.Name()) {
			names = append(names, file.Name())
		}
	}
	return names, err
}

func (c *Cluster) lastPID(name string) int {
	content, _ := os.ReadFile(c.path("run", name))
	pid, _ := strconv.Atoi(string(content))
	return pid
}

func (c *Cluster) paused(name string) bool { return c.Running(name) && stopped(c.lastPID(name)) }

// signal sends to all of them first, and then waits until each is done.
func (c *Cluster) signal(names []string, signal unix.Signal, timeout time.Duration, done func(name string) bool) error {
	for _, name := range names {
		if pid := c.lastPID(name); pid > 0 && c.Running(name) {
			if err := unix.Kill(pid, signal); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("signal %s: %w", name, err)
			}
		}
	}
	waiting := slices.Clone(names)
	for deadline := time.Now().Add(timeout); ; time.Sleep(2 * time.Millisecond) {
		waiting = slices.DeleteFunc(waiting, done)
		if len(waiting) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%v did not obey %s within %v", waiting, unix.SignalName(signal), timeout)
		}
	}
}

const (
	// kernelTimeout is for signals that cannot be refused, but do wait for a busy disk.
	kernelTimeout = time.Minute
	stopTimeout   = 50 * time.Second
)

func (c *Cluster) gone(name string) bool { return !c.Running(name) }

func (c *Cluster) kill(names []string) error {
	return c.signal(names, unix.SIGKILL, kernelTimeout, c.gone)
}

func (c *Cluster) stop(names []string) error {
	if err := c.resume(names); err != nil {
		return err
	}
	return c.signal(names, unix.SIGTERM, stopTimeout, c.gone)
}

func (c *Cluster) pause(names []string) error {
	return c.signal(names, unix.SIGSTOP, kernelTimeout, func(name string) bool { return c.gone(name) || c.paused(name) })
}

func (c *Cluster) resume(names []string) error {
	return c.signal(names, unix.SIGCONT, kernelTimeout, func(name string) bool { return !c.paused(name) })
}

func (c *Cluster) each(target string, do func(names []string) error) error {
	return c.on(target, func(_ *state, members []member) error {
		names := make([]string, len(members))
		for i, m := range members {
			names[i] = m.name
		}
		return do(names)
	})
}

// Kill sends SIGKILL, and returns once the target is dead.
func (c *Cluster) Kill(target string) error { return c.each(target, c.kill) }

// Stop sends SIGTERM, and returns once the target has ended.
func (c *Cluster) Stop(target string) error { return c.each(target, c.stop) }

// Pause sends SIGSTOP, and returns once the target is frozen.
func (c *Cluster) Pause(target string) error { return c.each(target, c.pause) }

// Resume ends a pause.
func (c *Cluster) Resume(target string) error { return c.each(target, c.resume) }

// Start launches whatever of the target is not running. It does not wait for it to serve.
func (c *Cluster) Start(target string) error {
	return c.on(target, func(s *state, members []member) error {
		if !c.Running(linkName) {
			return c.errDown()
		}
		return c.launchMembers(s, members)
	})
}

// AwaitStopping returns once each process of the target is gone, is paused or takes connections. One that was told to
// stop runs on until it has answered its callers, and Start would take it for running.
func (c *Cluster) AwaitStopping(target string) error {
	var awaited []member
	if err := c.on(target, func(_ *state, members []member) error { awaited = members; return nil }); err != nil {
		return err
	}
	began := time.Now()
	for _, m := range awaited {
		for ; c.Running(m.name) && !c.paused(m.name) && c.isStopping(m); time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > servingTimeout {
				return fmt.Errorf("%s neither stops nor takes connections; its log is %s", m.name, c.LogPath(m.name))
			}
		}
	}
	return nil
}

// isStopping tells by a closed port, or by a gateway's closing each connection that it answers, as it does before that.
func (c *Cluster) isStopping(m member) bool {
	if !listens(m.http) {
		return true
	}
	layout, err := c.Layout()
	if err != nil || !strings.HasPrefix(m.name, gatewayPrefix) {
		return false
	}
	client, err := layout.HTTPClient()
	if err != nil {
		return false
	}
	defer client.CloseIdleConnections()
	client.Timeout = probeTimeout
	answer, err := client.Get(layout.Gateways[m.served()].HTTP + "/healthz") //nolint:noctx // The client has a timeout.
	if err != nil {
		return true
	}
	defer answer.Body.Close()
	return answer.Close
}

func listens(address string) bool {
	connection, err := net.DialTimeout("tcp", address, time.Second)
	return err == nil && connection.Close() == nil
}

func (c *Cluster) errDown() error {
	return fmt.Errorf("the cluster is down: start it with `homeport local up --dir %s`", c.dir)
}

// Down stops every process, by force if need be, and keeps the data.
func (c *Cluster) Down() error {
	return c.locked(func() error {
		names, err := c.running()
		if err != nil {
			return err
		}
		// The link goes last, since it may be the caller.
		names = slices.DeleteFunc(names, func(name string) bool { return name == linkName })
		if c.stop(names) != nil {
			err = c.kill(names)
		}
		return errors.Join(err, c.kill([]string{linkName}))
	})
}
