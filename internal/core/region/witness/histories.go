package witness

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	historiesFile = "histories"
	// mostRetired bounds each region's list. Every power loss adds one.
	mostRetired = 1024
)

// histories is the list of each directory's present history and its retired ones. In a cut nobody else hears that a
// region has begun one: see lease/retired.go.
//
// What the file held is used only to refuse. A grant still needs both lease records, read by this boot. So a file that
// is old or lost costs the refusals that it would have made, and nothing else. A damaged one counts as lost, since it
// could refuse a history that is not retired.
type histories struct {
	m machine.Machine
	// disk is nil if the list is kept only in memory.
	disk vfs.FS
	path string

	list *leasepb.WitnessedHistories
	// changed says that the list has changed since a save last began, and saving that one is under way.
	changed, saving bool
	// failing says that the last save failed.
	failing bool
}

func newHistories(m machine.Machine) *histories {
	return &histories{m: m, list: noHistories()}
}

func noHistories() *leasepb.WitnessedHistories {
	return &leasepb.WitnessedHistories{East: &leasepb.DirectoryHistories{}, West: &leasepb.DirectoryHistories{}}
}

// encodeHistories puts a checksum before the list, as a value of East's `present` that the next one overwrites. So release
// 0.4.0 reads the list and drops the checksum. A field that it did not know it would write back, stale.
func encodeHistories(list *leasepb.WitnessedHistories) []byte {
	present := func(value uint64) []byte {
		east := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), value)
		return protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), east)
	}
	body := codec.Encode(list)
	return slices.Concat(present(uint64(crc32.ChecksumIEEE(body))), present(0), body)
}

// decodeHistories takes only the very bytes that this release would write for a list, or an earlier one with no checksum.
func decodeHistories(data []byte) (*leasepb.WitnessedHistories, error) {
	list := noHistories()
	if err := (proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}).Unmarshal(data, list); err != nil {
		return nil, err
	}
	if len(data) > 0 && !bytes.Equal(data, encodeHistories(list)) && !bytes.Equal(data, codec.Encode(list)) {
		return nil, errors.New("its checksum does not match")
	}
	return list, nil
}

// load reads the list from a folder, and shows that it can be written there.
func (h *histories) load(disk vfs.FS, dir string) error {
	h.disk, h.path = disk, filepath.Join(dir, historiesFile)
	if err := durable.MakeFolder(disk, dir); err != nil {
		return fmt.Errorf("making the witness's folder: %w", err)
	}
	data, err := durable.ReadFile(disk, h.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading the list of histories: %w", err)
	}
	if read, err := decodeHistories(data); err != nil {
		h.m.Log().Warn("the list of histories is damaged, and begins again", "file", h.path, "error", err)
	} else {
		h.list = read
	}
	if err := durable.WriteFile(disk, h.path, encodeHistories(h.list)); err != nil {
		return fmt.Errorf("writing the list of histories: %w", err)
	}
	return nil
}

func (h *histories) of(r pb.Region) *leasepb.DirectoryHistories {
	if r == pb.East {
		return h.list.East
	}
	return h.list.West
}

func (h *histories) isRetired(r pb.Region, history uint64) bool {
	return slices.Contains(h.of(r).Retired, history)
}

// succeed makes a history the region's present one, unless it is retired.
func (h *histories) succeed(r pb.Region, history uint64) {
	of := h.of(r)
	if history == 0 || history == of.Present || h.isRetired(r, history) {
		return
	}
	if of.Present != 0 {
		of.Retired = append(of.Retired[max(0, len(of.Retired)+1-mostRetired):], of.Present)
	}
	of.Present = history
	h.changed = true
}

// read takes in a lease record that the boot believes.
func (h *histories) read(l *boot, r pb.Region, c *leasepb.LeaseRecord) {
	other := l.side(r.Other())
	// If the file is old, only the other region's record can show that the asker is not the earlier of the two.
	if other.replaces != nil || slices.Contains(c.GetAncestors(), h.of(r).Present) {
		h.succeed(r, c.GetIncarnation())
	}
	// A predecessor that holds the vote cannot be waited out, and may be all that serves.
	if c.GetPredecessorMayRun() && l.active() && !other.voted {
		h.succeed(r.Other(), l.side(r).names.GetIncarnation())
	}
}

// synced reports whether the list is as durable as it can be.
func (h *histories) synced() bool { return h.disk == nil || !h.changed && !h.saving }

// save writes the list off the loop, if it has changed. One that fails is tried again at the next call.
func (h *histories) save() {
	if h.synced() || h.saving {
		return
	}
	h.changed, h.saving = false, true
	data := encodeHistories(h.list)
	var err error
	h.m.Go(func() { err = durable.WriteFile(h.disk, h.path, data) }, func() {
		if err != nil && !h.failing {
			h.m.Log().Error("no lease is granted until the list of histories can be written", "error", err)
		}
		h.saving, h.failing = false, err != nil
		h.changed = h.changed || h.failing
	})
}
