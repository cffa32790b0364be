package release

// This file names each change that release 0.5.0 made to the wire, to the disk or to the effect of an entry.
// Below its level, this binary applies, writes and sends just what release 0.4.0 does.

// SealedIdentity gives a data folder's IDENTITY a checksum.
const SealedIdentity = fifth

// EveryOverrideMarked has a replay mark whatever it writes over a record that is not as its write found it, and has a
// min and a max mind those marks.
const EveryOverrideMarked = fifth

// AbandonsOlderHalf has a survivor that passes its log's budget keep the newer entries for the change feed.
const AbandonsOlderHalf = fifth

// UndoneByRestore has a restore name the writes that it undoes, and refuses their repeats.
const UndoneByRestore = fifth

// IndexRequests defines and drops indexes as writes are made: once for each key, and in one entry for each request.
const IndexRequests = fifth

// SafeBuilds calls an index ready only once no automatic failover can undo its build.
const SafeBuilds = fifth

// IndexTurns has tenants' builds take turns, and lets a dropped index's rows go while builds wait for room.
const IndexTurns = fifth

// QuotaAfterConflicts leaves a replay's quota to the write itself, so that a verdict of `quota` hides no conflict.
const QuotaAfterConflicts = fifth

// ResolversNamed has an item that a commit resolves name who sent that.
const ResolversNamed = fifth

// NumbersFollowMoves has a move bring its tenant's sequences up to date before the history forgets their epoch.
const NumbersFollowMoves = fifth

// ReportsOnReads has a node say that a read which was passed to it is still under way, so that its asker waits on.
const ReportsOnReads = fifth

// SalvageRenewsPurge purges a shard's files again once a re-seed has brought it writes of a deleted tenant.
const SalvageRenewsPurge = fifth

// MovesShiftNoNumber refuses the replay of a numbered write that was left behind by a history which only moved on.
const MovesShiftNoNumber = fifth

// SalvageFlagsCondemned has a re-seed say which of its stranded settings were of a deleted tenant, as a rejoin does.
const SalvageFlagsCondemned = fifth

// PathProbes has nodes that share Raft groups test whether large packets pass between them.
const PathProbes = fifth

// Detours has two nodes that cannot hear each other pass requests and answers by way of a third.
const Detours = fifth

// NumbersPassEachBreak raises a tenant's shift for each takeover and raise, and not only for the last since its number.
const NumbersPassEachBreak = fifth

// ChecksPlaced has a commit's entry say which write it found in each record that it only checked.
const ChecksPlaced = fifth

// TwinsKeptApart files and replays each of several equal writes of one millisecond that a returning disk brings.
const TwinsKeptApart = fifth

// RestoresRaiseEpochs lets a restore raise the epoch of a tenant that exists, and say that it will only delete.
const RestoresRaiseEpochs = fifth

// CreationsKept keeps a tenant's creation among its changes of epoch, however many follow.
const CreationsKept = fifth

// GivenUpSources has a replica name the entries of the writes that it gave up, so that none is filed which is known
// never to have been committed.
const GivenUpSources = fifth

// GapsAudited has each replica list its records after a salvage that has left gaps, so that the deletes among those
// reach the ledger.
const GapsAudited = fifth

// SalvagedNumbersChecked has a replay check the numbers of a write that was made up from its command.
const SalvagedNumbersChecked = fifth

// DivergedKeys has a diverged replica name the idempotency keys of the writes that only its records tell of.
const DivergedKeys = fifth

// RelayedDecisions has a replica hand over the other region's quotas and discards among the entries that it gave up.
const RelayedDecisions = fifth

// CopiesAskFirst has a node at a new address ask the peers that it knew whether its name is taken, and wait for that.
const CopiesAskFirst = fifth

// RecoveryOutlivesElections has a shard record that it has had only elections, and no restart, since a recovery.
const RecoveryOutlivesElections = fifth

// RetriesOutlastTheirHour holds a whole hour of a survivor's keys, and doubts a write that is rescued after its retry's key.
const RetriesOutlastTheirHour = fifth

// SummariesInLanes has a summary of the ledger ask several shards at once, with a cursor that names them all.
const SummariesInLanes = fifth

// ExactQuotas has the idempotency key of a change of quota keep its max_bytes, and not 23 bits of a hash of that.
const ExactQuotas = fifth

// RestoresPassTakeovers adds a tenant's takeovers to the number that a restore has its sequences pass.
const RestoresPassTakeovers = fifth
