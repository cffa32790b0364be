# An outside audit

2027-01-04

The fault tests and the simulator share one checker, written beside the server. If both misread a promise in the same way,
nothing would show it. So [audit/](../../test/audit) was written from the documents and a running cluster alone, in the standard
library. [docs/promises.md](../../docs/reference/promises.md) has its verdict.

**How it judges.** Every write carries its own name in its first document, and the final logs give each tenant a tree of
versions. After that no search is needed: a page names its `seq`, a token names a version, and real time is a running maximum.
The price is that it needs whole logs, and cannot attribute a lone `DELETE`.

**What it found.**

- *A restarted region showed less than before.* With all three of East's disks put back to copies six seconds old, a node listed a
  West tenant at seq 6 that it had shown at 15. It lasted under a second, in two tries of two. The region had been confirmed, but its inbox had
  not caught up. Such reads now wait, and the case is part of `make audit`.
- *Lag read zero while nothing arrived.* With two of West's three nodes dead no shard had a leader, so none reported any lag.
  Found by hand.
- The page said that a move's log entry shows tenants "as it left them", but their `seq` is always 0. The page was changed.

Four smaller reports were mended later. A region with most of its machines lost said `serving` until its lease ended. A `vouch` with no directory to
record it said only to try again. A takeover after a lapsed lease counted the survivor's own tenants, whose epochs it raises. And a list of the ledger
by a state that no item had read every item.

**A wrong guess.** We expected a wall clock set forward to expire idempotency keys. Two hours, then 35 days: repeats still got their
first answers, for the few minutes that we watched.

**What the checker got wrong,** each time too strictly. It judged the repeat of a surviving write by when the repeat was sent. It expected a
failed condition to reflect the other region's writes during a false `confirm_down`. And it wanted an isolated region to serve a tenant
that had been created in the other.

A later reader held those three changes to the contract. Each was right to be looser, and each had gone too far. An isolated region could
answer 404 for any tenant; now only for one that it has not shown. During a false word no failed condition was judged at all; now it is, against
the writes of its own region. And a repeat was timed from its first attempt even if that had been refused; now from the first that can have been applied.

**Two recorders on one cluster.** `homeport record` ran beside the audit four times on separate machines, and says that nothing else may write while
the cluster comes to rest. One verdict was clean. Once a machine took so long to replace that the audit's load
was still running, and it gave up waiting. Twice it reported P5 broken, on one of the audit's tenants: in each cluster a write had hung for 15 s at a machine
that lost power, and its retry landed between the reading of East and the reading of West. The audit's own reading, a minute later, found the regions
identical. Run alone, `record` was clean in both clusters.

## The second audit

The store, the keeping of logs and undo, and leadership were then rewritten, so `5dc6f8e` was audited afresh, again without reading the server. The first audit's
documents were small and its tenants all busy, so it would have tested little but memory. Now:

- One document in eight carries noise that follows from its name. The client checks it and takes it out, so the record stays small. With 192 MiB a node
  wrote new tables every few seconds.
- Some calls go to tenants long left alone, and some repeats and tokens are of any age.
- Two rules hold lag to the truth under any fault: it must cover the time that the regions have been apart, and any write that a later read still lacks. Before, it was judged
  only in a cut with no other fault near.
- One rule demands that the other nodes serve everything from 6 s into one machine's fault. No rule was loosened.

**What it found.** *Lag began again from zero when a region restarted.* The first run of the new rules showed it: `rejoining`, link up, lag 0.04 s, and a second later
a page that lacked a write four seconds old. On separate machines, after 65 s without power, a region said 0.1 s while the link was still cut, and 60 s for a true 74 once it was healed.
`5dc6f8e` counts from the inbox's last entry. After 74 s without power it never said too little, though up to 177 s.

*That is not mended for empty disks,* which have no last entry: 12 statuses broke the rule, and the rule stands. Reading the record by hand also showed a lag of zero, twice, in the middle of
a re-seed. No rule sees that, because the region refused reads at the time.

**A false alarm.** A rehearsal broke some 10,000 demands, 157 of them acknowledged writes that were nowhere. They were the oldest of one busy shard, whose logs
answered `trimmed`. The page had said that logs are trimmed early past a sixteenth of the disk, and the whole disk held half of that; the limit is evidently each shard's share. The page was changed,
and the audit proper used less noise. The checker needs whole logs, and cannot tell trimming from loss.

**What power loss did not show.** The open files' flags say that the Raft log is written with `O_DIRECT` and `O_DSYNC`. These machines keep direct writes through a power loss, so a missing sync there would have
passed.

## Once more

Two fixes followed, so `01e2de9` had seven minutes of the same faults, closer together, with the checker unchanged. The verdict was the same: no wrong data, and 9 statuses
with too little lag from empty disks. `make audit` passes that rule only because it heals the link 30 ms after the wiped region has started; its records hold the same zero, 0.2 s later.

A second reader compared the checker with the first audit's, and found no rule looser. The load is spread a little thinner: the 40 busy tenants are picked outright for 77% of calls, where they had 90%.

## The last audit

Lag was then [rebuilt](../decisions/lag-as-a-proof.md), and the audit widened to 57 rules: rival takeovers, `vouch`, a wiped region that stays in its cut, a lone `DELETE`, paging, limits and gRPC.
On `63d2b5c` every rule about lag held.

*Rivals overturned `stranded`,* 32 times in the first such run. That [cannot be prevented](bugs-found-by-simulation.md#a-ruler-that-slept), so the answer now says when it is provisional. The rule was replaced
by one that allows a revived write only after such an answer, from a ruler that then lost. Three other rules were loosened, each with a second reader: a loser's failed condition is judged by its own writes;
a false word also covers the attempt that earned a token; and a repeat is not stale while the later epoch is built on its write.

*A far write of 1 MiB timed out,* once in two tries, seconds after the cluster was created. The answer was true, `unknown`, but the rule wants a write within the limits to succeed, and it stands broken.
A far write has under a second whatever its size, because in a cut it must be answered by then, and never be applied later. We think that a new connection needed that long to open its window, but have not shown it.

| Mend | |
|---|---|
| More time for a larger write | Breaks the promise of one second in a cut |
| Send the body first, for as long as the link answers, and then a small order with the expiry | Keeps both. It needs a bounded store of bodies on the far side, and longer waits on the hops inside a region. [Built later](../decisions/large-far-writes.md) |
