package replica

import "tidewell.dev/homeport/internal/release"

// Level returns the feature level that the data folder is at.
func (h *Host) Level() release.Level { return release.OfDiskFormat(h.folder.Owner.Format) }

// RecordLevel raises the data folder's feature level, so that no binary below it opens the folder again. Calls must not
// overlap.
func (h *Host) RecordLevel(level release.Level, done func(error)) {
	raised := h.folder.Owner
	raised.Format = level.DiskFormat()
	var err error
	h.m.Go(func() { err = h.folder.WriteIdentity(raised) }, func() {
		if err == nil {
			h.folder.Owner = raised
			h.announceLevel()
		}
		done(err)
	})
}

func (h *Host) announceLevel() {
	if h.config.AtLevel != nil {
		h.config.AtLevel(h.Level())
	}
}
