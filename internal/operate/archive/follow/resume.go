package follow

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// verifiedBytes of a generation's newest files are read through at each start.
	verifiedBytes = 256 << 20
	// Partitions of the feed are read side by side, a page at a time. A page has a thousand writes, and may take a fifth
	// of a second in a busy cluster. So a cluster of more shards, which takes more writes, gets more partitions.
	shardsAPartition = 3
	fewestPartitions = 4
	mostPartitions   = 32
)

// resume returns a recorder for each generation that is unfinished, oldest first, and the number for the next.
func (f *Follower) resume(ctx context.Context) (unfinished []*recorder, next uint64, _ error) {
	generations, err := folder.List(f.Dir)
	if err != nil || len(generations) == 0 {
		return nil, 1, err
	}
	for _, g := range slices.Backward(generations) {
		r, err := f.reopen(ctx, g, unfinished)
		switch {
		case errors.Is(err, errFinished):
			return unfinished, generations[len(generations)-1].ID() + 1, nil
		case err != nil:
			return nil, 0, err
		case r != nil:
			unfinished = slices.Insert(unfinished, 0, r)
		}
	}
	return unfinished, generations[len(generations)-1].ID() + 1, nil
}

var errFinished = errors.New("the generation has ended")

// reopen returns nil for a generation that cannot go on. It takes the later ones that do.
func (f *Follower) reopen(ctx context.Context, g folder.Generation, later []*recorder) (*recorder, error) {
	last, err := folder.Newest(f.Dir, g)
	switch {
	case err != nil || last == nil:
		return nil, err
	case len(later) > 1 || len(later) == 1 && last.Reaches(later[0].saved()):
		return nil, errFinished
	}
	if err := f.checkCluster(last); err != nil {
		return nil, err
	}
	chain, err := f.loadVerified(g)
	if err != nil {
		return nil, err
	}
	chain, flawed := f.mend(ctx, chain)
	if chain.Last() == nil || flawed && chain.Last().Copied == 0 {
		return nil, nil
	}
	summary := chain.Last().Summary
	summary.CopyDue = summary.CopyDue || flawed
	summary.Abandoned = last.Abandoned
	// A kill leaves one unfinished file, which is of no use. Files that cannot be read today may be readable tomorrow.
	if from := chain.Last().Name.Number; last.Name.Number > from || g.LastNumber() > from+1 {
		summary.Abandoned = append(slices.Clone(last.Abandoned), g.LastNumber())
	}
	return f.newRecorder(g.ID(), g.LastNumber(), chain, summary), nil
}

// loadVerified has a hole in the place of each recent file that is damaged within, and of each that a merge found so.
func (f *Follower) loadVerified(g folder.Generation) (folder.Chain, error) {
	chain, err := folder.Load(f.Dir, g)
	var verified int64
	for i, link := range slices.Backward(chain) {
		if link.File == nil {
			continue
		}
		verified += link.File.Size
		if _, suspect := f.suspects.Load(link.File.Name.String()); verified > verifiedBytes && !suspect {
			continue
		}
		if err := link.File.Verify(); err != nil {
			hole, isHole := errors.AsType[*folder.Hole](err)
			if !isHole {
				return nil, err
			}
			chain[i] = folder.Link{Hole: hole}
		}
	}
	return chain, err
}

// mend returns the chain to go on from. If the logs still reach back to its first hole, that is the part before the
// hole, and the rest is read again. Otherwise the rest goes on for the tenants that the hole spares, and is flawed.
func (f *Follower) mend(ctx context.Context, chain folder.Chain) (_ folder.Chain, flawed bool) {
	sound := chain.Unbroken()
	first := len(sound)
	if first == len(chain) {
		return chain, false
	}
	hole := chain[first].Hole
	if chain[first:].Last() == nil { // A kill leaves such an end.
		f.Warn(hole.Error() + "; going on from the file before it")
		return sound, false
	}
	if first > 0 && f.logsReach(ctx, sound.Last().Through()) {
		f.failed("%v; reading its writes again from the cluster's logs", hole)
		return sound, false
	}
	f.failed("%v; taking a new full copy", hole)
	return chain, true
}

func (f *Follower) logsReach(ctx context.Context, unixMs int64) bool {
	status, err := f.status(ctx)
	return err == nil && status.ShardsSilent == 0 && status.LogReachSeconds >= time.Since(time.UnixMilli(unixMs)).Seconds()
}

// status outlasts any outage.
func (f *Follower) status(ctx context.Context) (*pb.StatusResponse, error) {
	for {
		status, err := f.Client.Status(ctx, &pb.StatusRequest{})
		if err == nil || isFinal(err) || !pause(ctx, filePeriod) {
			return status, err
		}
	}
}

func (f *Follower) newGeneration(ctx context.Context, id uint64) (*recorder, error) {
	status, err := f.status(ctx)
	if err != nil {
		return nil, err
	}
	shards := int(status.ShardCount)
	parts := max(fewestPartitions, min(shards/shardsAPartition, mostPartitions))
	parts = max(parts, 2*shards/limits.FeedShards+1) // A cursor has room for only so many.
	return f.newRecorder(id, 0, nil, folder.Summary{Parts: make([]folder.Part, parts), Replays: &folder.Replays{}}), nil
}
