package replica

import (
	"encoding/binary"
	"time"
)

// uptimeAt is where the watermark's memory has a date, in Unix milliseconds. No proof depends on it.
const uptimeAt = 24

// MarkUptime leaves a date for this machine's next process: when the region was last known to be up.
func (h *Host) MarkUptime(date time.Time) {
	binary.LittleEndian.PutUint64(h.watermark.memory[uptimeAt:], uint64(date.UnixMilli()))
}

// UptimeMark returns that date, which is in 1970 after a reboot. There is none if the last process left a watermark
// without it, as release 0.1.0 does.
func (h *Host) UptimeMark() (date time.Time, kept bool) {
	unixMs := binary.LittleEndian.Uint64(h.watermark.memory[uptimeAt:])
	return time.UnixMilli(int64(unixMs)), unixMs != 0 || !h.watermark.inherited
}
