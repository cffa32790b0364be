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
)

var stories = flag.String("stories", "Replay|Epoch|PutBack|FormerDisks|OldDisksDeletes|NeitherResolves",
	`earlier releases' stories whose logs are applied again; "." for all`)

// forgingStories make up a shard-wide dictionary. No binary that writes disk format 16 ever proposed one.
const forgingStories = "ReseedForgetsTheDictionaries|WhatADocumentTakes|CompressedWritesAreStranded|" +
	"HaltedShardThatIsBehind|LeftOutReplica.*(File|Damage)|DictionaryOfAnUnsentWrite|DecompressedWithADictionary|" +
	"RuinedReplicaThatWasRebuiltElsewhere|FoundWithTheDictionary"

// A start applies the Raft log again from the last checkpoint, which is at another place on each replica. A command
// that now had another outcome would undo an acknowledged write, and make the replicas differ.
func TestEarlierReleasesLogsApplyAsTheyDid(t *testing.T) {
	t.Run(first.name, func(t *testing.T) { first.testItsLogs(t, "./internal/core", "-skip", forgingStories) })
	t.Run(second.name, func(t *testing.T) { second.testItsLogs(t, "./test/stories/...") })
	t.Run(third.name, func(t *testing.T) { third.testItsLogs(t, "./test/stories/...") })
}

// testItsLogs takes the arguments with which `go test` finds the release's stories.
func (e earlier) testItsLogs(t *testing.T, itsStories ...string) {
	const shard = "internal/core/shard"
	old, logs := e.checkOut(t), "LOGS="+t.TempDir()
	runIn(t, "testdata", "cp", "reapply_test.go", filepath.Join(old, shard))
	reapply := func(dir string, flags ...string) (lines []string) {
		words := append([]string{"env", logs, fmt.Sprint("NARROW=", e == first),
			"go", "test", "./" + shard, "-count=1", "-v", "-run=^TestReapply$"}, flags...)
		return regexp.MustCompile(`(?m)^LOG .*`).FindAllString(runIn(t, dir, words...), -1)
	}

	recording := e.checkOut(t)
	runIn(t, "testdata", "cp", "record.go", filepath.Join(recording, shard))
	apply := filepath.Join(recording, shard, "apply.go")
	rewrite(t, apply, apply, `^(func \(s \*Shard\)) Apply\(`, "$1 applyUnrecorded(")
	record := []string{"env", logs, "go", "test", "-trimpath", "-count=1", "-timeout=0", "-run", *stories}
	runIn(t, recording, append(record, itsStories...)...)

	was := reapply(old, "-trimpath")
	is := reapply("../..", "-vet=off", overlay(t, shard+"/reapply_test.go", "testdata/reapply_test.go"))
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
