package results

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
	"strconv"
)

// The picture is panels above one another, on one axis of time.
const (
	plotWidth   = 900
	plotLeft    = 64
	plotRight   = plotWidth - 20
	plotTop     = 112
	panelHeight = 150
	panelStep   = panelHeight + 52
	// mostPoints of a line are drawn. Each stands for the worst of the seconds in it.
	mostPoints = 600
)

type canvas struct {
	bytes.Buffer
	raw    *Raw
	length float64
}

func (c *canvas) add(format string, args ...any) { fmt.Fprintf(c, format+"\n", args...) }

func (c *canvas) x(at float64) float64 { return plotLeft + (plotRight-plotLeft)*at/c.length }

// markEvents draws a line down all panels for each event, and names the phases if there are several.
func (c *canvas) markEvents(bottom int) {
	w := c.raw.Workload
	for i, p := range w.Phases {
		from, to := c.x(w.Start(i).Seconds()), c.x(w.Start(i+1).Seconds())
		if i%2 == 1 {
			c.add(`<rect x="%.1f" y="34" width="%.1f" height="%d" fill="#f6f6f6"/>`, from, to-from, bottom-34)
		}
		if len(w.Phases) > 1 {
			c.add(`<text x="%.1f" y="46" text-anchor="middle" fill="#777">%s</text>`, (from+to)/2, html.EscapeString(p.Name))
		}
	}
	events := w.Schedule()
	if !c.raw.ExternalFaults {
		events = nil
		for _, e := range c.raw.Events {
			events = append(events, e.Event)
		}
	}
	var rows [3]float64 // where the last label of each ends
	for _, e := range events {
		if e.AtS >= c.length {
			continue
		}
		x, width := c.x(e.AtS), 6.2*float64(len(e.String()))
		left := min(x+4, plotWidth-width)
		row := slices.IndexFunc(rows[:], func(end float64) bool { return end < left })
		if row < 0 {
			row = slices.Index(rows[:], slices.Min(rows[:]))
		}
		rows[row] = left + width
		y := 60 + 13*row
		c.add(`<path d="M%.1f %dV%d" stroke="#999" stroke-dasharray="3 3"/>`, x, y-9, bottom)
		c.add(`<text x="%.1f" y="%d" font-size="11">%s</text>`, left, y, html.EscapeString(e.String()))
	}
}

func (c *canvas) drawPanel(p panel, top int) {
	c.add(`<text x="%d" y="%d" font-weight="600" fill="#111">%s</text>`, plotLeft, top-8, p.title)
	fmt.Fprintf(c, `<text x="%d" y="%d" text-anchor="end">`, plotRight, top-8)
	for _, l := range slices.Backward(p.lines) {
		fmt.Fprintf(c, `<tspan fill="%s">&#8195;&#9632; %s</tspan>`, l.colour, l.name)
	}
	c.add(`</text>`)
	ticks, height := p.scale()
	y := func(v float64) float64 { return float64(top) + panelHeight*(1-height(v)) }
	for _, tick := range ticks {
		c.add(`<path d="M%d %.1fH%d" stroke="#e2e2e2"/>`, plotLeft, y(tick), plotRight)
		c.add(`<text x="%d" y="%.1f" text-anchor="end">%s</text>`, plotLeft-8, y(tick)+4, short(tick))
	}
	for at, step := 0.0, roundStep(c.length/10); at <= c.length; at += step {
		c.add(`<text x="%.1f" y="%d" text-anchor="middle">%.6g</text>`, c.x(at), top+panelHeight+16, at)
	}
	for _, l := range p.lines {
		c.drawLine(l, y)
	}
}

func (c *canvas) drawLine(l line, y func(float64) float64) {
	fmt.Fprintf(c, `<path fill="none" stroke="%s" stroke-width="1.5" stroke-linejoin="round" stroke-linecap="round" d="`, l.colour)
	stride, drawing := (len(l.values)+mostPoints-1)/mostPoints, false
	for i := 0; i < len(l.values); i += stride {
		worst := math.NaN()
		for _, v := range l.values[i:min(i+stride, len(l.values))] {
			worst = higher(worst, v)
		}
		x := c.x(min(c.raw.Seconds[i].At+float64(stride)/2, c.length))
		if !math.IsNaN(worst) && drawing {
			fmt.Fprintf(c, "L%.1f %.1f", x, y(worst))
		} else if !math.IsNaN(worst) {
			fmt.Fprintf(c, "M%.1f %.1fh0", x, y(worst))
		}
		drawing = !math.IsNaN(worst)
	}
	c.add(`"/>`)
}

// scale returns the panel's grid lines, and how high a value stands in it, from 0 to 1.
func (p panel) scale() (ticks []float64, height func(float64) float64) {
	least, most := math.Inf(1), 1.0
	for _, l := range p.lines {
		for _, v := range l.values {
			if v > 0 {
				least, most = min(least, v), max(most, v)
			}
		}
	}
	if !p.logarithmic {
		step := roundStep(most / 4)
		for v := 0.0; v < most+step; v += step {
			ticks = append(ticks, v)
		}
		return ticks, func(v float64) float64 { return v / ticks[len(ticks)-1] }
	}
	high := math.Ceil(math.Log10(most))
	low := min(math.Floor(math.Log10(max(least, 0.1))), high-1)
	for power := low; power <= high; power++ {
		ticks = append(ticks, math.Pow(10, power))
	}
	return ticks, func(v float64) float64 { return max(0, (math.Log10(v)-low)/(high-low)) }
}

// roundStep returns the first of 1, 2 and 5 times a power of ten that is no less than step.
func roundStep(step float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(step)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= step {
			return factor * power
		}
	}
	return 10 * power
}

func short(v float64) string {
	switch {
	case v >= 1e6:
		return short(v/1e6) + "M"
	case v >= 1e3:
		return short(v/1e3) + "k"
	}
	return strconv.FormatFloat(v, 'g', 4, 64)
}
