package segments

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Bounds returns up to so many keys that cut the beginning of a range into parts of so many pages of the index. They
// need not exist, and must not be changed. It reads no file.
func (v View) Bounds(within engine.Range, pagesApart, most int) (bounds [][]byte) {
	for page := v.pageOf(within.Start) + pagesApart; page < len(v.pages) && len(bounds) < most; page += pagesApart {
		if bytes.Compare(v.pages[page].low, within.End) >= 0 {
			break
		}
		bounds = append(bounds, v.pages[page].low)
	}
	return bounds
}

// LingeringBytes is the size of the deleted segments that readers still keep open. It does not block.
func (s *Space) LingeringBytes() int64 { return s.lingeringBytes.Load() }
