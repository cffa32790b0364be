package upgrade

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/test/releases"
)

var stories = flag.String("stories",
	"Replay|AnOverride|Epoch|PutBack|FormerDisks|OldDisksDeletes|NeitherResolves|AnIndex|Indexes|Expir|Numbers|IsDeleted",
	`earlier releases' stories whose logs are applied again; "." for all`)

// forgingStories make up a shard-wide dictionary. No binary that writes disk format 16 ever proposed one.
const forgingStories = "ReseedForgetsTheDictionaries|WhatADocumentTakes|CompressedWritesAreStranded|" +
	"HaltedShardThatIsBehind|LeftOutReplica.*(File|Damage)|DictionaryOfAnUnsentWrite|DecompressedWithADictionary|" +
	"RuinedReplicaThatWasRebuiltElsewhere|FoundWithTheDictionary"

// A start applies the Raft log again from the last checkpoint, which is at another place on each replica. A command
// that now had another outcome would undo an acknowledged write, and make the replicas differ.
func TestEarlierReleasesLogsApplyAsTheyDid(t *testing.T) {
	t.Run(releases.First.Name, func(t *testing.T) {
		testItsLogs(t, releases.First, "./internal/core", "-skip", forgingStories)
	})
	t.Run(releases.Second.Name, func(t *testing.T) { testItsLogs(t, releases.Second, "./test/stories/...") })
	t.Run(releases.Third.Name, func(t *testing.T) { testItsLogs(t, releases.Third, "./test/stories/...") })
	t.Run(releases.Fourth.Name, func(t *testing.T) { testItsLogs(t, releases.Fourth, "./test/stories/...") })
}

// testItsLogs takes the arguments with which `go test` finds the release's stories.
func testItsLogs(t *testing.T, e releases.Release, itsStories ...string) {
	t.Parallel()
	const shard = "internal/core/shard"
	old, logs := e.CheckOut(t), "LOGS="+t.TempDir()
	releases.RunIn(t, "testdata", "cp", "reapply_test.go", filepath.Join(old, shard))
	reapply := func(dir string, flags ...string) (lines []string) {
		words := append([]string{"env", logs, fmt.Sprint("NARROW=", e == releases.First),
			fmt.Sprint("CHECKSUMS=", e == releases.Previous), // Replicas of both releases compare their running ones.
			"go", "test", "./" + shard, "-count=1", "-v", "-run=^TestReapply$"}, flags...)
		return regexp.MustCompile(`(?m)^LOG .*`).FindAllString(releases.RunIn(t, dir, words...), -1)
	}

	recording := e.CheckOut(t)
	addRecorder(t, e, filepath.Join(recording, shard))
	record := []string{"env", logs, "go", "test", "-trimpath", "-count=1", "-timeout=0", "-run", *stories}
	releases.RunIn(t, recording, append(record, itsStories...)...)

	was := reapply(old, "-trimpath")
	is := reapply("../..", "-vet=off", overlay(t, "../../"+shard+"/reapply_test.go", "testdata/reapply_test.go"))
	ledgerTable := fmt.Sprintf("%q:", []byte{byte(schema.Ledger)})
	if !slices.ContainsFunc(was, func(line string) bool { return strings.Contains(line, ledgerTable) }) {
		t.Fatal("no recorded entry reached the ledger")
	}
	for i := range min(len(was), len(is)) {
		if was[i] != is[i] {
			t.Fatalf("the tables' checksums or the state differ:\nwas %s\nis  %s", was[i], is[i])
		}
	}
	if len(is) != len(was) {
		t.Fatalf("%d entries of %d were applied", len(is), len(was))
	}
	t.Logf("%d entries left the same bytes", len(was))
}

// addRecorder has a release's package shard record the entries that it applies.
func addRecorder(t *testing.T, e releases.Release, shard string) {
	recorder := filepath.Join(shard, "record.go")
	releases.RunIn(t, "testdata", "cp", "record.go", recorder)
	if e.Level < release.Rolling {
		apply := filepath.Join(shard, "apply.go")
		rewrite(t, apply, apply, `^(func \(s \*Shard\)) Apply\(`, "$1 applyUnrecorded(")
		return
	}
	// The package has been divided, and the recorder's Apply hides that of an embedded part.
	for old, divided := range map[string]string{
		`s\.applyUnrecorded`: "s.Worker.Apply", `s\.work\.state`: "s.Work.State", `s\.m\.`: "s.M.", `s\.region`: "s.Region",
	} {
		rewrite(t, recorder, recorder, old, divided)
	}
}
