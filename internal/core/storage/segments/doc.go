// Package segments stores replicas' keys as an ordered index over files that are written once.
//
// It lies beneath the memtables of package storage, so it needs no log and no buffer of its own: it is given changes
// sorted and in bulk, seconds apart, and Raft's log has whatever it was not given yet. It starts no work of its own.
// Its methods block, and are safe from any goroutine, unless they say otherwise.
//
// A value is written when it is saved and stays where it is, so a read is one lookup in memory and one
// read of a file. The files are segments (segment.go). The index is a sorted list of pages (version.go),
// each with about a thousand keys and the locations of their values. A small value is in the page itself.
//
// A checkpoint of keys that are spread evenly touches nearly every page, and to rewrite them all would cost
// several times what the values do. So a page is two blocks (block.go): a base, and a small delta that
// overrides it. A checkpoint rewrites only the delta, until that has cost as much as a new base (save.go).
// Blocks lie in segments too, and the most read are kept in memory (cache.go).
//
// Each change makes a draft of the next version in new segments (draft.go), and commits it by replacing the
// space's manifest (manifest.go), which lists the pages and the segments. Opening reads only the manifests,
// unless both are lost: the segments then say what they held (footer.go).
// A segment is deleted when nothing in it is live, and compaction moves what is left in the emptiest (compact.go).
// A purge has it empty them all (purge.go).
// After a start, all are checked in the background (scrub.go). The index is kept twice, and a damaged value is kept
// until another replica has supplied it (damage.go). Values that must outlive the index have labels (label.go).
// A warning that must outlive any part of the index is a mark on each page (mark.go).
//
// # Invariants
//
//   - Segments, blocks and versions never change. So readers take no lock, and a view is a pointer.
//   - A manifest is put in force only once every segment that it names is durable (unsynced.go),
//     and a segment is deleted only
//     once a manifest without it is. So a crash leaves one version whole, and perhaps files that nothing names.
//   - A segment's count of live bytes is exactly what the version's pages can reach in it.
//   - Nothing that is read from a file is used before its checksum has been checked.
//   - No failed read makes a space hold less. Only Save and Replace change what it holds.
package segments
