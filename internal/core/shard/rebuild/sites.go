package rebuild

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// documentSite is where a damaged value has a document.
type documentSite struct {
	// tenant and key are empty if the value does not name the record.
	tenant, key string
	compressed  []byte // part of the value
	// nearest are the few other documents that differ from it in the fewest bits, nearest first. They may be damaged
	// too.
	nearest []candidate
	// original is the nearest of the documents that came from a value or a proposal which passed its checksum. It may
	// equal the site.
	original candidate
}

type candidate struct {
	site       *documentSite
	compressed []byte
	distance   int
}

const (
	// A site may be offered its document with the damage of either other replica, and whole.
	candidatesASite = 3
	// mostCombined bounds the tries of one search at 1,024, each of which has one chance in four billion of passing the
	// checksum by accident.
	mostCombined = 10
	// Two documents that differ in at most one bit of so many are taken for copies of one.
	bitsADifference = 128
)

// offer keeps a document of the site's size if it is among the nearest.
func (site *documentSite) offer(compressed []byte, sound bool) {
	c := candidate{site: site}
	for i := range compressed {
		c.distance += bits.OnesCount8(compressed[i] ^ site.compressed[i])
	}
	if sound && c.isCopy() && (site.original.site == nil || c.distance < site.original.distance) {
		site.original = candidate{site, bytes.Clone(compressed), c.distance}
	}
	at, _ := slices.BinarySearchFunc(site.nearest, c, nearer)
	if at < candidatesASite && c.distance > 0 &&
		!slices.ContainsFunc(site.nearest, func(had candidate) bool { return bytes.Equal(had.compressed, compressed) }) {
		c.compressed = bytes.Clone(compressed)
		site.nearest = slices.Insert(site.nearest, at, c)[:min(len(site.nearest)+1, candidatesASite)]
	}
}

func (c candidate) isCopy() bool { return c.distance*bitsADifference <= 8*len(c.site.compressed) }

// restoreBytes is restore for a value in which many documents have a few bad bits. It leaves the value as it was if it
// fails.
//
// Another replica's remains may have the only sound copy of one document, and bad copies of twenty that are sound here.
// All are equally near, and too many to combine. So each site that has a copy which is known to be sound takes that. At
// the other sites either copy may be wrong, or both in different places, so each byte in which they differ becomes a
// site of its own.
func restoreBytes(sites []*documentSite, sound func() bool) bool {
	var was [][]byte
	var disputed []*documentSite
	for _, site := range sites {
		was = append(was, bytes.Clone(site.compressed))
		if site.original.site != nil {
			copy(site.compressed, site.original.compressed)
			continue
		}
		for _, c := range site.nearest {
			for i := 0; c.isCopy() && i < len(c.compressed); i++ {
				if c.compressed[i] != site.compressed[i] {
					disputed = append(disputed, &documentSite{compressed: site.compressed[i : i+1]})
					disputed[len(disputed)-1].offer(c.compressed[i:i+1], false)
				}
			}
		}
	}
	if sound() || restore(disputed, sound) {
		return true
	}
	for i, site := range sites {
		copy(site.compressed, was[i])
	}
	return false
}

// writeSites are the sites of one write's documents.
type writeSites struct {
	entry      *shardpb.Entry
	sites      []*documentSite
	dictionary *compression.Dictionary // or nil
}

// mostSettledBytes bounds the documents of a write that are decompressed for each of a thousand tries.
const mostSettledBytes = 256 << 10

// settleWrites restores each write of a value by its own fingerprint, and reports whether any is now known to be sound.
//
// A run whose two copies are each damaged in ten writes has twenty disputed bytes. To try a million combinations would
// let a wrong one pass the run's checksum too often. But each write has only one or two of them, and a fingerprint of
// 64 bits.
func settleWrites(writes []writeSites) (settled bool) {
	for _, w := range writes {
		if !slices.ContainsFunc(w.sites, func(site *documentSite) bool { return len(site.nearest) > 0 }) ||
			!restoreBytes(w.sites, w.matchesFingerprint) {
			continue
		}
		for _, site := range w.sites {
			site.original, settled = candidate{site: site, compressed: bytes.Clone(site.compressed)}, true
		}
	}
	return settled
}

// matchesFingerprint is false for a write whose dictionary is missing.
func (w writeSites) matchesFingerprint() bool {
	var ops []*pb.Op
	room := mostSettledBytes
	for _, op := range w.entry.Ops {
		size := compression.Size(op.Value)
		room -= size
		if size < 0 || room < 0 {
			return false
		}
		document, err := compression.Decompress(nil, w.dictionary, op.Value)
		if err != nil {
			return false
		}
		ops = append(ops, &pb.Op{Key: op.Key, Value: document})
	}
	return keyspace.Fingerprint(ops, w.entry.Resolves...) == w.entry.Fingerprint
}

// nearer orders candidates by their share of differing bits. Two versions of a tiny document may differ in a single
// bit.
func nearer(a, b candidate) int {
	return cmp.Compare(a.distance*len(b.site.compressed), b.distance*len(a.site.compressed))
}

// restore writes documents into a value's sites until it is sound, and reports whether it is.
//
// A site may be sound, and have been offered only another version of its record. That is as a rule further from it than
// a damaged document is from its original, so the nearest are tried in every combination. Each of the others is tried
// alone, for damage that hit many bits, and then all in turn, for damage that hit many documents.
func restore(sites []*documentSite, sound func() bool) bool {
	var all []candidate
	for _, s := range sites {
		all = append(all, s.nearest...)
	}
	slices.SortStableFunc(all, nearer)
	var someOf func([]candidate) bool
	someOf = func(candidates []candidate) bool {
		for i, c := range candidates {
			was := bytes.Clone(c.site.compressed)
			copy(c.site.compressed, c.compressed)
			if sound() || someOf(candidates[i+1:]) {
				return true
			}
			copy(c.site.compressed, was)
		}
		return false
	}
	if someOf(all[:min(len(all), mostCombined)]) ||
		slices.ContainsFunc(all, func(c candidate) bool { return someOf([]candidate{c}) }) {
		return true
	}
	return slices.ContainsFunc(all, func(c candidate) bool {
		copy(c.site.compressed, c.site.nearest[0].compressed)
		return sound()
	})
}
