package link

import (
	"bytes"
	"context"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// windowBytes is the most that one connection has on its way in one direction, as TCP's window is.
const windowBytes = 6 << 20

// path is one direction of one connection.
type path struct {
	link     *link
	from, to Endpoint
	window   *semaphore.Weighted

	mutex   sync.Mutex
	arrived net.Buffers // at the remote end of the delay
	ended   bool
	wake    chan struct{}
}

func (l *link) path(from, to Endpoint) *path {
	return &path{link: l, from: from, to: to, window: semaphore.NewWeighted(windowBytes), wake: make(chan struct{}, 1)}
}

// travel calls arrive, which must not block, once the path's delay has passed.
func (p *path) travel(arrive func()) {
	if p.from.Site == p.to.Site {
		arrive()
	} else {
		p.link.remote.after(arrive)
	}
}

// open waits while the path is blocked, and reports false if ctx ends first.
func (p *path) open(ctx context.Context) bool {
	for {
		plan, changed := p.link.current()
		if !plan.blocks(p.from, p.to) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// cross takes as long as one packet would, sent again and again until it gets through.
func (p *path) cross(ctx context.Context) bool {
	if !p.open(ctx) {
		return false
	}
	arrived := make(chan struct{})
	p.travel(func() { close(arrived) })
	<-arrived
	return p.open(ctx)
}

// carry copies source to target, and closes target when it has delivered the source's end.
func (p *path) carry(source, target net.Conn) {
	go p.read(source)
	for ended := false; !ended; {
		<-p.wake
		p.open(context.Background())
		p.mutex.Lock()
		chunks := p.arrived
		p.arrived, ended = nil, p.ended
		p.mutex.Unlock()

		size := 0
		for _, chunk := range chunks {
			size += len(chunk)
		}
		// If the target is gone, the source learns so from the opposite path, when that is open.
		_, _ = chunks.WriteTo(target)
		p.window.Release(int64(size))
	}
	_ = target.Close()
}

func (p *path) read(source net.Conn) {
	buffer := make([]byte, 64<<10)
	for {
		n, err := source.Read(buffer)
		chunk := bytes.Clone(buffer[:n])
		if plan, _ := p.link.current(); plan.Mbit > 0 && p.from.Site != p.to.Site {
			p.link.wire(p.from, p.to).transmit(n, plan.Mbit)
		}
		_ = p.window.Acquire(context.Background(), int64(n))
		p.travel(func() {
			p.mutex.Lock()
			p.arrived, p.ended = append(p.arrived, chunk), err != nil
			p.mutex.Unlock()
			select {
			case p.wake <- struct{}{}:
			default:
			}
		})
		if err != nil {
			return
		}
	}
}
