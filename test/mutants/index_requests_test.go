package mutants

const (
	indexRequests  = "shard/apply/indexes_requests.go"
	indexDecisions = "shard/apply/indexes_decisions.go"
)

var indexRequestMutants = []mutant{
	oneEdit("index requests: act on a repeat",
		indexRequests, "first := c.FindIdempotencyRecord(tenant, IndexKey(r.Key))", `first := c.FindIdempotencyRecord(tenant, "")`,
		indexStory("TestTheRepeatOfAKeyedRequestUndoesNoLaterOne")),
	oneEdit("index requests: keep no key for one that changes nothing",
		indexRequests, "if p.Key == 0 && len(", "if len(",
		indexStory("TestTheRepeatOfAKeyedRequestUndoesNoLaterOne")),
	oneEdit("index requests: keep the key of one that was undone unacknowledged",
		indexRequests, "changes.GetAtOnce() {", "changes != nil {",
		indexStory("TestTheKeyOfAnUndoneDefinitionIsUndoneToo")),
	oneEdit("index requests: forget what a survivor answered alone",
		indexRequests, "changes.GetAtOnce() {", "changes.GetAtOnce() && false {",
		indexStory("TestARivalTakeoverKeepsWhatTheFirstSurvivorDefined")),
	oneEdit("index requests: confirm in a cut what the other region lacks",
		indexRequests, "return !p.c.isShared(x.DefinedIn, x.DefinedAt)", "return false",
		indexStory("TestWhatBothRegionsHaveCanBeRepeatedInACut")),
	oneEdit("index requests: define a creation's first indexes though a later one is refused",
		"frontdoor/router/indexes.go", "if d.changed {", "if true {",
		indexStory("TestACreationDefinesAllItsIndexesOrNone")),
	oneEdit("index decisions: take a retry for the last word",
		indexDecisions, "if d.Key == 0 ||", "if true ||",
		indexStory("TestARetryAtALaterRivalOutranksNothing")),
	oneEdit("index decisions: drop those of a stranded creation",
		indexDecisions, "case !isForTenant && c.mayBe", "case false && c.mayBe",
		indexStory("TestATenantWhoseCreationIsStrandedComesBackWithItsIndexes")),
	oneEdit("index decisions: give them to another tenant of the name",
		indexDecisions, "(identity == t.Identity() ||", "(true ||",
		indexStory("TestATenantWhoseCreationIsStrandedComesBackWithItsIndexes")),
	oneEdit("index builds: call one ready that a takeover could undo",
		"shard/apply/indexes_steps.go", "&& !step.Awaited &&", "&& false &&",
		indexStory("TestAnIndexThatWasReadyRefusesADuplicateAfterATakeover")),
	oneEdit("index builds: take the last room",
		"shard/indexes.go", "max(space.Kept, ", "max(0, ",
		indexStory("TestABuildLeavesTheLastRoomToOthersAndItsIndexCanBeDroppedFromAFullDisk")),
	oneEdit("index builds: finish one tenant's before the next",
		"shard/apply/indexes_steps.go", `if stepped != "" {`, `if stepped != "" && false {`,
		indexStory("TestASmallBuildWaitsForNoLargeOneOfItsShard")),
	oneEdit("index builds: give every turn to the first shards",
		"shard/mirror/steps.go", "return s.nextStepNumber < next.nextStepNumber", "return false",
		indexStory("TestEveryShardsBuildGetsTurns")),
	oneEdit("index builds: outrun the link",
		"shard/mirror/steps.go", "s.flowing() && s.mirror.admission.HoldsSteps()", "false",
		indexStory("TestABuildDoesNotOutrunTheLink")),
	oneEdit("index snapshots: share a moment between two definitions",
		"shard/reads/snapshot.go", "q.index + q.definition()", "q.index",
		indexStory("TestASnapshotOfARedefinedIndexCanBeReadToItsEnd")),
}

func init() { mutants = append(mutants, indexRequestMutants...) }
