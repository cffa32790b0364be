package pagecache

import (
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/vfs"
)

// Most of what a read of the disk costs a processor is in telling the disk, sleeping and being woken. Reads that
// go together share that. They cost half as much again if they go around the kernel's cache, which would allocate
// a page for each, and later reclaim it. journal/decisions/reads-from-the-disk.md has the figures.

const (
	// Reads count as missing the cache while more than one in readsPerMiss does. To look for a batch's misses
	// beforehand adds a third to each read, which is wasted unless a batch has several.
	readsPerMiss = 16
	// That is judged by a score, which each miss raises by readsPerMiss and each hit lowers by one.
	missingScore, highestScore = 4 * readsPerMiss, 20 * readsPerMiss
	// If no more than fewReads wait for the disk, there is nothing to share. They go through the cache, which so fills
	// again if the files fit in it.
	fewReads = 2
)

// gatherer implements vfs.Gatherer.
type gatherer struct {
	// unable says that this file system or this kernel cannot promise not to block.
	unable  atomic.Bool
	score   atomic.Int32
	waiting atomic.Int32 // reads
	queue   queue
}

func (fs *fileSystem) Gatherer() vfs.Gatherer { return &fs.gatherer }

func (g *gatherer) Able() bool { return !g.unable.Load() }

func (g *gatherer) Missing() bool { return g.score.Load() >= missingScore }

// note writes nothing while all reads hit, since every thread would write the same memory.
func (g *gatherer) note(hit bool) {
	switch score := g.score.Load(); {
	case !hit && score < highestScore:
		g.score.Add(readsPerMiss)
	case hit && score > 0:
		g.score.Add(-1)
	}
}

func (g *gatherer) ReadCached(r *vfs.Read) {
	f, ours := r.File.(*file)
	switch {
	case !ours:
	case !r.Keep && f.knownUncached(r.Offset, len(r.Data)):
		f.note(false)
	default:
		r.Done = f.readCached(r.Data, r.Offset)
	}
}

func (g *gatherer) ReadAll(reads []vfs.Read, urgent bool) {
	var cold []*vfs.Read
	for i, r := range reads {
		if !r.Done && !r.Keep {
			cold = append(cold, &reads[i])
		}
	}
	waiting := g.waiting.Add(int32(len(cold)))
	defer g.waiting.Add(-int32(len(cold)))
	if waiting > fewReads {
		var ended sync.WaitGroup
		g.queue.add(cold, urgent, &ended)
		ended.Wait()
	}
	readThroughCache(reads)
}

// readThroughCache starts all the reads that are not done before it waits for any.
func readThroughCache(reads []vfs.Read) {
	for i, r := range reads {
		if f, ours := r.File.(*file); ours && !r.Done {
			reads[i].Done = f.readCached(r.Data, r.Offset)
		}
	}
	for i, r := range reads {
		if !r.Done {
			n, _ := r.File.ReadAt(r.Data, r.Offset) // see vfs.Gatherer
			reads[i].Done = n == len(r.Data)
		}
	}
}
