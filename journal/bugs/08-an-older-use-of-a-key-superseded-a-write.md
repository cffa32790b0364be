# 08. An older use of its idempotency key superseded a stranded write

Fixed, by the seventh fix below.

**How it showed.** A job used one idempotency key every 80 minutes. East had let the key expire, and accepted the write as new. West had received the first use late, and still had the key.
When the second was stranded, West closed it as `superseded` by the first, and even a forced replay wrote nothing. If both uses were stranded, the replay of the first closed the second.

**The cause.** The ledger took any write with the same key and content for the same write. Each region ages its keys by its own clock.

**The fix.** The place in the log decides. A region never makes a write twice while it has the key, so a write from before an item's fork is not its retry, and two of a client's writes in one
branch are two writes. Once the item is filed, a retry is made as a new write, though the owner still has the older use of the key.

**A hole in the fix.** Only the owner asked the ledger. A region that had the older use, and was cut off from the owner, still answered the retry from it. It now refuses that retry as `owner_unreachable`.

**The second fix.** A retry that came before the deposed region was back, or after its item was discarded, still got the answer of the older use. Keys now expire by an entry of the log, `expiry`, which names a place
in each log that is over an hour old (`shard/expiry.go`). The region that receives it forgets the keys up to there. The one that wrote it answers from them until the entry is acknowledged, or it takes over.
So in a cut the owner holds the five generations that it had when the first expiry fell due, and the later ones expire as before.

**The third fix.** Two kinds of key still expired without the other region's word: that of a write whose delivery was never acknowledged, and those that a survivor drops while the other region is deposed.
The other region may have such a write all the same, or receive it later. Those keys now expire by their age, and in the receiver first (`shard/key_ages.go`). A write carries the age of its shard, and so does a batch, so the receiver
knows how old a key is when it arrives. After 61 minutes it answers from the key only for a tenant that it owns, and if it takes over, its entry is an expiry of all such keys. The writer waits for 77 minutes, where it still has the key.

**The fourth fix.** Two kinds of survivor could still have a key that the other region had used again. One was down, and cannot tell a minute from two hours, since a shard ages only while it has a leader and no calendar can be trusted.
The other had been taken over unheard, which ends the wait for an expiry. If the key is young, a commit under it is a repeat, and must write nothing. If it is old, the commit may be the retry of a second use, and must be written.
The survivor's disks and messages are the same in both cases, so it refuses the commit as `unavailable` (`shard/key_doubts.go`). It does so only for a key of which both of these held as it took over:

- The key may have been over an hour old. For this a shard has a second clock, which errs toward too much. Each new leader adds the time since it last saw that clock run, or two hours if it never has.
- The other region need not have waited for this one's word: the key's arrival was not acknowledged, or there may have been a rival takeover, or the disks may be old. Any ordered takeover allows for a rival, unless it is between two sites and the lease still runs.

The refusal ends when the other region has rejoined, since the ledger then tells a retry from a repeat. It also ends once the key is surely over an hour old, and the commit is then a new write. The takeover's entry names those keys,
so that the other region doubts them in its turn. A region that does not own the tenant leaves a key that it cannot judge to the owner.

**What the model of the ledger found.** The seeds are kept in its test.

| What went wrong | Now |
|---|---|
| The second use was replayed while the first was still open, and its retry then made it again | Only the replay of an *earlier* use is passed over |
| The second was discarded and the first replayed, and a retry of the second was judged by that replay | A discarded item counts as an open one does, so the retry is a new write |
| A replay of the first was stranded together with the second, and the next replay closed both | A write that follows the same write in its own branch is a new use, whichever branch the first came from |
| A re-seeded region lacked the keys that were due in the survivor, and let one be used again before the survivor had announced that | A takeover lets the keys that are due expire |
| An item was replayed over an hour after a takeover, and its client's stranded retry was filed hours later. That stayed open, and could be made again | A replay's idempotency record is kept for as long as its tenant is watched |
| A rival retried a write and used its key again. When it lost, the winner's first use closed both items | A write closes no item that follows, in its own branch, a use of the key that is no older than that write |
| A survivor let a key be used for another write, and no longer found the retry that had the key before | An item's retry is sought in every generation |
| The retry of a second use was undone, and took with it the record of the first use's retry | That record is put aside, and counts again |

**The fifth fix.** A region used a key again in a cut, and came back on disks from before that. The retry of the lost write got the answer of the first use. To that region it looks like any power loss,
but the other knows when it last had all of its log. If that was 58 minutes ago or more, [the possible loss](../../docs/runbooks/possible-loss.md) is marked, and both regions refuse the keys on those disks until it is cleared or they expire.

**Holes in the fourth fix.**

| What went wrong | Now |
|---|---|
| A batch that had waited, in a frozen region for instance, made its keys seem young | The receiver's leader tells the second clock how long ago it may have been sent. |
| So did a batch that the witness carried with a move, and had held back | It counts as sent when the receiver last had all of that log. That errs toward too old, by up to the lag, so after a takeover its repeats may be refused that much sooner |
| The Go client went on retrying a refused repeat for as long as its deadline allowed, and so until the key had expired and the write was made again | It gives up on a write that may have been applied after 55 minutes |
| Only the refused client knew of the refusal | The status has an alarm |

**The sixth fix.** The other region's word was missing after a `vouch`, a blackout, a lost takeover, and a rejoin without the second use. But no key is used again within the hour, and no answer is promised after it.
So a shard that may lack writes refuses every key that is over an hour old, and answers the younger ones as before (`mayLackWrites` in `shard/key_doubts.go`). It may lack writes while a possible loss is open, while it re-seeds its peer shard, and from an epoch bump until the peer shard's raise arrives.
The shard's age does not count the time that was lost with the disks, so a key is also old if the calendar says so and a second voter has the same calendar. An idempotency record now has its write's date. The calendar can only cause a refusal.

It was suspected that a loss of only two replicas made no key doubtful. It does: such a restart counts as one of the whole shard (`TestAnOldKeyIsRefusedAfterTwoReplicasLoseItsSecondUse` passed before this fix).

**The seventh fix.** The second use was lost with its disks, no process could say that an hour had passed, and the calendars were wrong. Disks, messages and clocks are then the same as after a short blackout,
so only a refusal is right in both. [A recovery](../decisions/forks-wait-for-a-choice.md) now records where both logs end, and both regions refuse the keys up to there until they expire, or until each region is vouched for. So does a takeover on `vouch disks`, whose doubts used to end at the rejoin.
A peer shard that remembers, but whose processes have restarted and cannot say when it last had the whole log, now marks the loss as in the fifth fix. The tests are in `test/stories/olddisks/forks_test.go`.

A false `vouch region` or `vouch-after`, with wrong calendars, still gives the older answer.

**The eighth fix.** Clearing a marked loss ended its refusals, and the retry then got the older answer. But to clear a loss only says that somebody has seen it. The keys are now refused until they expire.

| Way out | Why it was not taken |
|---|---|
| The survivor makes every repeat of an older write as a new one | Tried. An ordinary repeat across a takeover is then made twice |
| The survivor refuses it until the rejoin | Tried. An ordinary repeat is then refused for as long as the region is dead, and so is the retry |
| The survivor goes by each key's age at the time of the repeat, and tells nobody | Tried. It then lets keys be used again that the deposed region still has, and the model of the ledger found the same bug after the next takeover |
| A survivor's doubts outlast a rejoin that reports a loss | Tried. Both regions then refused young keys for an hour after a re-seed, and old disks that report no such loss were still not covered |
| A takeover lets every received key expire that is over an hour old | Tried. That is not enough: West takes over when the key is 63 minutes old and uses it again, and East then takes over with the key |
| A possible loss is marked unless its stretch can be shown to be short | Tried. It closes the case of the blackout. But after both regions lose power for a moment, the repeat of a write that is seconds old is refused until an operator clears the loss, which breaks the promise of an hour. `TestARepeatIsAnsweredAfterAShortBlackout` shows that. A `vouch` would cost the same after every power loss in a cut, and was not tried |
| The owner keeps every key that it may have sent | Not built. It cannot tell a lost write from a lost acknowledgement, so a key first used as a cut begins would not expire in that cut. `TestTwoStrandedUsesOfOneKeyAreTwoWrites` requires that it does. Keeping all for a deposed region is bug 59 |

**Only a refusal could close it.** Say a survivor was down, and is sent a write under a key that it has. If it was down for a minute, that is a repeat, and must write nothing. If it was down for two hours, it may be the retry of a second use, and must be written.
Its disks and its messages are the same in both, so it can be right in both only by refusing until it meets the other region. Rivals that were up could do with less: no key is used again before 77 minutes, and a survivor refuses those that are between 61 and 77. That was not built.

**The tests.** Those of `expired_key_test.go`, `doubted_key_test.go`, `key_dates_test.go` and `lost_key_use_test.go` in `test/stories`, and of `key_model_test.go` in `internal/core/shard`.

**What it cost.** A repeat reads the ledger's index if some item is open. Each region adds one small entry to the log of a busy shard every quarter of an hour, and a long cut holds up to twice as many keys.
A write with a key is up to six bytes longer in the log, and a batch about twelve. A shard goes on ticking for up to 77 minutes after one, and a busy shard's state has about 4 KB of dates. None of this was measured.
The expiry is a new kind of entry, and the shard's state has new fields.
A survivor that restarted as a whole in the hour before its takeover may refuse the repeats of writes from before that restart, until the rejoin or for up to 62 minutes. So may one that stayed up, if a shard's new leader was never current under the last.
A region that loses power, and is out of touch for about an hour without being taken over, refuses earlier keys until its possible loss is cleared.
An idempotency record is up to six bytes longer, a command three, and a heartbeat eight. While a possible loss is open, a repeat that comes after the hour is refused. So is a younger one if the calendars
of two of the shard's machines are then an hour ahead of the one that dated the write.
A client of the HTTP API that goes on repeating such a write until its key has expired has it made again.

**Found by** an independent review of `cd3f5b49`.
