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
		oneEdit("reads: name an old record by the last span", "shard/cache/view_hint.go", "offset < starts[len(starts)-1].Offset", "false",
			catcher{"internal/core/shard/cache", "TestAViewNamesThePositionsThatItsLogsDo"}),
	)
}
