// Package past reads an archive: tenants as they were at a time, and the versions of a record.
//
// A time becomes one seq of each tenant: the last before its first write that is dated later. So calendars that differ
// or step back never yield a state which the tenant did not have. The answer is given only if the archive shows that
// it lacks nothing up to that write (tenant.go). The records are then written as a backup, which package archive
// checks and restores like any other.
package past

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/operate/archive/folder"
)

// Archive is a folder, as it was when it was opened.
type Archive struct {
	dir string
	// chains has each generation's, oldest first, after those that it has abandoned.
	chains []chain
}

// chain is the files that lead to one.
type chain struct {
	names folder.Generation
	// last is the newest that is sound, or nil.
	last      *folder.File
	abandoned bool
}

// Open reads only the end of each generation. The folder may be being written.
func Open(dir string) (*Archive, error) {
	generations, err := folder.List(dir)
	if err != nil {
		return nil, err
	}
	if len(generations) == 0 {
		return nil, fmt.Errorf("%s has no archive; `homeport backup --follow` makes one", dir)
	}
	a := &Archive{dir: dir}
	for _, g := range generations {
		last, err := folder.Newest(dir, g)
		if err == nil && last != nil {
			err = a.addAbandoned(g, last.Abandoned)
		}
		if err != nil {
			return nil, err
		}
		a.chains = append(a.chains, chain{names: g, last: last})
	}
	return a, nil
}

func (a *Archive) addAbandoned(g folder.Generation, ends []uint64) error {
	for _, end := range ends {
		last, err := folder.Newest(a.dir, g.UpTo(end))
		if err != nil {
			return err
		}
		if last != nil {
			a.chains = append(a.chains, chain{names: g.UpTo(end), last: last, abandoned: true})
		}
	}
	return nil
}

// Span is some times that an archive has, both ends included. Some tenants may have gaps within it.
type Span struct{ From, To time.Time }

func (s Span) String() string {
	return "from " + Spell(s.From.UnixMilli()) + " to " + Spell(s.To.UnixMilli())
}

// Spell returns a time as `restore --at` takes it.
func Spell(unixMs int64) string {
	return time.UnixMilli(unixMs).UTC().Format("2006-01-02T15:04:05.000Z")
}

func covers(last *folder.File, at int64) bool {
	return last != nil && last.Copied != 0 && last.Copied <= at && at <= last.Through()
}

// Spans returns them in order.
func (a *Archive) Spans() (spans []Span) {
	for _, c := range a.chains {
		last := c.last
		if last == nil || !covers(last, last.Copied) {
			continue
		}
		next := Span{time.UnixMilli(last.Copied), time.UnixMilli(last.Through())}
		if n := len(spans) - 1; n < 0 || next.From.After(spans[n].To) || next.From.Before(spans[n].From) {
			spans = append(spans, next)
		} else if next.To.After(spans[n].To) {
			spans[n].To = next.To
		}
	}
	return spans
}

// Describe says which times the archive has, and names the damaged files that end its generations.
func (a *Archive) Describe() string {
	var spans []string
	for _, span := range a.Spans() {
		spans = append(spans, span.String())
	}
	text := "it has the times " + strings.Join(spans, ", and ")
	if len(spans) == 0 {
		text = "it has no whole copy yet"
	}
	for _, c := range a.chains {
		if !c.abandoned && (c.last == nil || c.last.Name.Number < c.names.LastNumber()) {
			text += fmt.Sprintf("; the file %s is damaged, or not yet finished", c.names[len(c.names)-1])
		}
	}
	return text
}

// CutShort returns an error if the archive went on beyond its last sound file. One further file proves nothing, since
// it may be being written.
func (a *Archive) CutShort() error {
	newest := a.chains[len(a.chains)-1]
	unreadable := newest.names
	if newest.last != nil {
		unreadable = unreadable[len(unreadable.UpTo(newest.last.Name.Number)):]
	}
	if len(unreadable) < 2 {
		return nil
	}
	return fmt.Errorf("its last files, %s to %s, are damaged", unreadable[0], unreadable[len(unreadable)-1])
}

// ErrNotKept means that an archive does not have a time, or does not have a tenant whole at that time.
var ErrNotKept = errors.New("the archive does not have that time")

// generationsAt opens all that cover a time, newest first. The caller closes them, even after an error.
func (a *Archive) generationsAt(at int64) (open []*generation, _ error) {
	var gone error
	for _, c := range slices.Backward(a.chains) {
		if !covers(c.last, at) {
			continue
		}
		switch g, err := a.open(c); {
		case errors.Is(err, ErrNotKept):
			gone = err
		case err != nil:
			return open, err
		case covers(g.last, at):
			open = append(open, g)
		default:
			g.close()
			gone = fmt.Errorf("%w: the file %s has been deleted meanwhile", ErrNotKept, c.last.Name)
		}
	}
	if len(open) > 0 {
		return open, nil
	}
	if gone != nil {
		return nil, gone
	}
	why := "is in a gap"
	switch spans := a.Spans(); {
	case len(spans) == 0 || at < spans[0].From.UnixMilli():
		why = "is before its beginning"
	case at > spans[len(spans)-1].To.UnixMilli():
		why = "is beyond its end"
	}
	return nil, fmt.Errorf("%w: %s %s; %s", ErrNotKept, Spell(at), why, a.Describe())
}

// generation is a chain whose files are open.
type generation struct {
	last  *folder.File
	links []link
}

// link has a reader, or else a hole.
type link struct {
	reader *folder.Reader
	hole   *folder.Hole
	// after is the Through of the last file before it, or zero.
	after int64
	// mayChangeSettings is false if the sound files show that no event in it changed any tenant's settings.
	mayChangeSettings bool
}

func (a *Archive) open(c chain) (*generation, error) {
	chain, err := folder.Load(a.dir, c.names)
	if err != nil {
		return nil, err
	}
	for len(chain) > 0 && chain[len(chain)-1].File == nil { // An unfinished file is only the generation's end.
		chain = chain[:len(chain)-1]
	}
	if len(chain) == 0 {
		return nil, fmt.Errorf("%w: its generation has been deleted meanwhile", ErrNotKept)
	}
	g := &generation{last: chain.Last()}
	var after, settingsChanges int64
	for i, l := range chain {
		next := link{hole: l.Hole, after: after}
		next.mayChangeSettings = chain[i:].First().SettingsChanges != settingsChanges
		if l.File != nil {
			after, settingsChanges = l.File.Through(), l.File.SettingsChanges
			next.reader, err = l.File.Open()
		}
		if errors.As(err, &next.hole) {
			next.reader, err = nil, nil
		}
		if err != nil {
			g.close()
			return nil, err
		}
		g.links = append(g.links, next)
	}
	return g, nil
}

// after opens the generation that follows one. It is only a witness, so it is empty if it cannot be opened.
func (a *Archive) after(g *generation) *generation {
	i := slices.IndexFunc(a.chains, func(c chain) bool { return !c.abandoned && c.names.ID() > g.last.Name.Generation })
	if i >= 0 {
		if next, err := a.open(a.chains[i]); err == nil {
			return next
		}
	}
	return &generation{}
}

func (g *generation) close() {
	for _, l := range g.links {
		if l.reader != nil {
			l.reader.Close()
		}
	}
}

// visitor is given a tenant's past in order. Any method may return errEnough.
type visitor interface {
	event(*event.Event) error
	record(event.Record) error
	// hole takes the link that it is, or is in.
	hole(h *folder.Hole, in link) error
	// needsEachWriteAfter returns a time. A digest will do for writes that are none of them later.
	needsEachWriteAfter() int64
}

var errEnough = errors.New("nothing later is needed")

// visit reads a tenant from some of the generation's links.
func visit(links []link, tenant string, v visitor) error {
	for _, l := range links {
		err := error(l.hole)
		if l.reader != nil {
			err = visitFile(l.reader, tenant, v)
		}
		if hole, isHole := errors.AsType[*folder.Hole](err); isHole {
			err = v.hole(hole, l)
		}
		if errors.Is(err, errEnough) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func visitFile(r *folder.Reader, tenant string, v visitor) error {
	digest, err := r.Digest(tenant)
	if err != nil {
		return err
	}
	first, _, _ := bytes.Cut(digest, []byte("\n"))
	if e, _, _ := event.Parse(tenant, first); e != nil && e.Time() <= v.needsEachWriteAfter() {
		return visitLines(tenant, digest, v)
	}
	return r.Read(tenant, func(lines []byte) error { return visitLines(tenant, lines, v) })
}

func visitLines(tenant string, lines []byte, v visitor) error {
	for line := range bytes.Lines(lines) {
		e, record, err := event.Parse(tenant, line)
		switch {
		case err != nil:
		case e != nil:
			err = v.event(e)
		default:
			err = v.record(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
