package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

const (
	catchUpBytesPerSecond = 16 << 20
	catchUpReaders        = 4
)

// pacer spreads a node's catch-up over time, so that it yields to clients. Streams take turns.
type pacer struct {
	m       machine.Machine
	queue   []func(spent func(bytes int))
	running int
	free    machine.Instant // when all that was sent has been paid for
	armed   bool
}

// admit runs a piece of catch-up in its turn. The piece must report what it sent.
func (p *pacer) admit(piece func(spent func(bytes int))) {
	p.queue = append(p.queue, piece)
	p.run()
}

func (p *pacer) run() {
	for len(p.queue) > 0 && p.running < catchUpReaders && !p.armed {
		if wait := p.free.Sub(p.m.Now()); wait > 0 {
			p.armed = true
			p.m.After(wait, func() {
				p.armed = false
				p.run()
			})
			return
		}
		piece := p.queue[0]
		p.queue = p.queue[1:]
		p.running++
		piece(p.spend)
	}
}

func (p *pacer) spend(bytes int) {
	p.running--
	p.free = max(p.free, p.m.Now().Add(-envelopeGap)).Add(time.Duration(bytes) * time.Second / catchUpBytesPerSecond)
	p.run()
}
