package archive

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash"
	"runtime"
	"slices"
	"sync"
)

// partBytes of a backup's lines are parsed at a time, on all processors. A restore reads the file twice.
const partBytes = 4 << 20

// backupBody reads the lines between a backup's heading and its checksum.
type backupBody struct {
	reader *bufio.Reader
	chosen map[string]bool // empty for all
	sum    hash.Hash

	// These are of the last line that was read. If that was the checksum, and matched, the body has ended.
	number int
	tenant string
	ended  bool

	// The next part overwrites these.
	lines []savedLine
	text  []byte
}

// savedLine is a line of a tenant that was chosen.
type savedLine struct {
	number int
	tenant string
	begins bool // the line before is not of this tenant
	text   []byte
	parsed *line
	flaw   error
}

// next returns the next part's lines, parsed.
func (b *backupBody) next() ([]savedLine, error) {
	b.lines, b.text = b.lines[:0], b.text[:0]
	for !b.ended && len(b.text)+recordBytes*len(b.lines) < partBytes {
		if err := b.readLine(); err != nil {
			return nil, err
		}
	}
	var parsing sync.WaitGroup
	for share := range slices.Chunk(b.lines, 1+len(b.lines)/runtime.GOMAXPROCS(0)) {
		parsing.Go(func() {
			for i := range share {
				share[i].parsed, share[i].flaw = parseLine(share[i].text)
			}
		})
	}
	parsing.Wait()
	return b.lines, nil
}

func (b *backupBody) readLine() error {
	text, err := b.reader.ReadSlice('\n')
	if err != nil {
		return fmt.Errorf("it has no checksum at its end: %w", err)
	}
	rest, ofTenant := bytes.CutPrefix(text, []byte(`{"tenant":"`))
	if !ofTenant {
		b.ended = bytes.Equal(text, seal(b.sum.Sum(nil)))
		if !b.ended {
			return errors.New("its checksum does not match")
		}
		return nil
	}
	name, _, _ := bytes.Cut(rest, []byte(`"`))
	begins := b.number == 1 || b.tenant != string(name)
	if begins {
		b.tenant = string(name)
	}
	b.number++
	b.sum.Write(text)
	if len(b.chosen) == 0 || b.chosen[b.tenant] {
		b.text = append(b.text, text...)
		kept := b.text[len(b.text)-len(text):]
		b.lines = append(b.lines, savedLine{number: b.number, tenant: b.tenant, begins: begins, text: kept})
	}
	return nil
}
