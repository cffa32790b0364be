package folder

import (
	"errors"
	"fmt"
	"slices"
)

// Link is a file of a chain, or else a hole in it.
type Link struct {
	File *File
	Hole *Hole
}

// Chain is a generation from its beginning. Each file follows the one before it, unless a hole lies between.
//
// A folder has more files than its chains: the parts of a merged file stay for a while, and a writer that finds a
// hole may go on from the file before it (Summary.Abandoned).
type Chain []Link

// Load follows a generation back from its last file. Of the sound files with one number it takes the most merged.
func Load(dir string, g Generation) (chain Chain, _ error) {
	id := g.ID()
	for number := g.LastNumber(); number != 0; {
		g = g.UpTo(number)
		link, err := linkAt(dir, g, number)
		if err != nil {
			return nil, err
		}
		before := g.numberBefore(number)
		if link.File != nil {
			before = link.File.After
		} else if link.Hole == nil {
			link.Hole = missing(id, before, number)
		}
		chain = append(chain, link)
		number = before
	}
	slices.Reverse(chain)
	return chain, nil
}

// linkAt takes names of which none has a higher number. The link is empty if none has this one.
func linkAt(dir string, g Generation, number uint64) (Link, error) {
	var hole *Hole
	for i := len(g) - 1; i >= 0 && g[i].Number == number; i-- {
		f, err := Describe(dir, g[i])
		if err == nil {
			return Link{File: f}, nil
		}
		if !errors.As(err, &hole) {
			return Link{}, err
		}
	}
	return Link{Hole: hole}, nil
}

func (g Generation) numberBefore(number uint64) uint64 {
	for _, name := range slices.Backward(g) {
		if name.Number < number {
			return name.Number
		}
	}
	return 0
}

// First returns the oldest file, or nil.
func (c Chain) First() *File {
	for _, link := range c {
		if link.File != nil {
			return link.File
		}
	}
	return nil
}

// Last returns the newest file, or nil.
func (c Chain) Last() *File {
	for _, link := range slices.Backward(c) {
		if link.File != nil {
			return link.File
		}
	}
	return nil
}

// Unbroken returns the links before the first hole.
func (c Chain) Unbroken() Chain {
	if first := slices.IndexFunc(c, func(link Link) bool { return link.Hole != nil }); first >= 0 {
		return c[:first]
	}
	return c
}

// Newest returns the last sound file of a generation, or nil.
func Newest(dir string, g Generation) (*File, error) {
	for _, name := range slices.Backward(g) {
		f, err := Describe(dir, name)
		if _, isHole := errors.AsType[*Hole](err); !isHole {
			return f, err
		}
	}
	return nil, nil
}

// missing names the file that a chain lacks. Only one that holds a single number is known not to have been merged.
func missing(generation, after, number uint64) *Hole {
	if number == after+1 {
		return &Hole{File: Name{Generation: generation, Number: number}.String()}
	}
	return &Hole{File: fmt.Sprintf("%06d-%010d-*.zst, with any others after number %d,", generation, number, after)}
}
