package mutants

// surroundingMutants each have a process or a client misjudge what is around it.
var surroundingMutants = []mutant{
	{
		"leave a migrated folder open to the previous release",
		[]edit{{"raft/replica/folder/folder.go", "if owner.Format < self.Format {", "if false {"}},
		catcher{"internal/core/raft/replica/folder", "TestACrashInAMigrationLeavesTheOldFormatOrTheNew"},
	},
	{
		"leave the name of a new data folder unsynced",
		[]edit{{"../node/folder.go", "durable.MakeFolder(files, dir)", "os.MkdirAll(dir, 0o700)"}},
		catcher{"internal/node", "TestTheNameOfADataFolderIsSyncedWhoeverMadeIt"},
	},
	{
		"trust the region under which a node is listed",
		[]edit{{"../../client/stream.go", "n.noteHello(answer)", "answer.Region = 0; n.noteHello(answer)"}},
		catcher{"test/commands", "TestNoLabelIsTrustedOverWhatANodeSaysOfItself"},
	},
	{
		"stop without a drain",
		[]edit{{"core.go", "c.router.Drain(c.host, done)", "done()"}},
		catcher{"test/surroundings", "TestAPlannedStopLeavesNoWriteUnknown"},
	},
	{
		"pass writes to a node of another cell that has given notice",
		[]edit{{"frontdoor/router/drain.go", "j.hops < 2*replicas", "false"}},
		catcher{"internal/core/frontdoor/router", "TestANodeThatHasGivenNoticeIsShunnedUntilTheOthersHaveDeclinedTwice"},
	},
	{
		"keep no files back from callers",
		[]edit{{"../node/api/conn/descriptors.go", "limit - max(limit/4, min(limit/2, 2048))", "100 * limit"}},
		catcher{"test/surroundings", "TestConnectionsCannotTakeTheFilesThatANodeNeeds"},
	},
	{
		"die with the log's reader",
		[]edit{{"../cli/serve/signals.go", "signal.Ignore(syscall.SIGPIPE)", ""}},
		catcher{"test/surroundings", "TestNoProcessEndsOnAnOrdinarySignalOrWithItsLogsReader"},
	},
	{
		"wait at a node that answers only pings",
		[]edit{{"../../client/health.go", "if n.stalls(k, ticks) {", "if false && n.stalls(k, ticks) {"}},
		catcher{"client", "TestAWriteGoesAroundNodesThatAnswerOnlyPings"},
	},
}

func init() { mutants = append(mutants, surroundingMutants...) }
