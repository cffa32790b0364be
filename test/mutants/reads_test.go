package mutants

// These are the rules of reads that are answered where they arrive.
func init() {
	const atOnce, lone = "../node/api/at_once.go", "../node/api/call_at_once.go"
	sameAnswers := catcher{"internal/node/api", "TestAReadGetsTheSameAnswerAndCountWhetherOrNotItIsAdmitted"}
	revoked := catcher{"internal/node/api", "TestACallerWhoIsRevokedDuringAReadIsNotShownIt"}
	disturbed := catcher{"internal/core/shard", "TestAReadThatIsDisturbedUnpacksNothing"}
	mutants = append(mutants,
		oneEdit("reads: answer at once what the caller may not ask", atOnce, " && s.permit(caller, request) == nil", "", sameAnswers),
		oneEdit("reads: answer at once what is invalid", atOnce, " && validate.Request(request) == nil", "", sameAnswers),
		oneEdit("reads: answer at once despite an unknown field",
			"../node/api/validate/room.go", "if refusal != nil || o.unknown {", "if refusal != nil {", sameAnswers),
		oneEdit("reads: answer a gateway's caller who was revoked meanwhile", atOnce, "case a.recheck && ", "case false && ", revoked),
		oneEdit("reads: answer a lone caller who was revoked meanwhile",
			lone, "s.keyring.Recheck(l.caller); refusal != nil", "s.keyring.Recheck(l.caller); false", revoked),
		oneEdit("reads: go on answering at once for a stream that takes no answers", atOnce, "-e.queuedBytes()", "",
			catcher{"internal/node/api", "TestAnswersThatPileUpAreChargedToTheirTenant"}),
		oneEdit("reads: go on answering at once after a bulky answer", atOnce, "b.hog = a.hog", "",
			catcher{"internal/node/api", "TestOneTenantsLargeReadsDoNotHoldUpItsBatch"}),
		oneEdit("reads: keep what an interrupted read has unpacked", "shard/reads/unpacked.go", " || r.interrupted()", "", disturbed),
		oneEdit("reads: keep what a read has unpacked across a purge", "shard/reads/unpacked.go", " || r.purged()", "", disturbed),
		oneEdit("reads: name a span's first record by the span before", "shard/cache/view_hint.go", "s.firsts, offset+1)", "s.firsts, offset)",
			catcher{"internal/core/shard/cache", "TestAViewNamesThePositionsThatItsLogsDo"}),
		oneEdit("reads: unpack a hit that a commit has overtaken", "storage/hot/stripe.go",
			"bytes.Equal(held.Stored, v.Stored)", "bytes.Equal(v.Stored, v.Stored) && held.Stored != nil",
			catcher{"internal/core/storage/hot", "TestAKeyHasItsLatestValueOrNone"}),
		oneEdit("reads: wait for the disk in a prompt read", "storage/prompt.go", "l.prompt = &l.room", "l.prompt = nil",
			catcher{"internal/core/storage", "TestAPromptReadIsRightOrElseWouldWait"}),
		oneEdit("reads: put off the check of a hit", "storage/unpacking.go", "prompt = nil", "",
			catcher{"internal/core/storage", "TestAHitThatIsCheckedGoesToTheDiskEvenIfItIsPrompt"}),
		oneEdit("reads: search a page of an older index", "storage/segments/prompt.go", "h.version == v && ", "",
			catcher{"internal/core/storage", "TestALookupThatACheckpointOvertakesFindsTheNewValue"}),
		oneEdit("reads: give a late answer to a later call", "../../client/sent.go", " || s.slots[number].id != id", "",
			catcher{"client", "TestALateAnswerFindsNoLaterCall"}),
	)
}
