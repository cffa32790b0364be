# Earlier audits, sweeps and torture runs

2027-01-08. These are the runs up to `25bedfdd`. [The verdicts](../../test/promises/verdicts.md) have the latest check.

## The audit of `63d2b5c`

**Much has changed since, the store included, and the present code has not been audited on separate machines.** `63d2b5c` was audited once, on 17 one-core machines: two clusters of 4 + 4 nodes with TLS, 70 ms between the sites, 256 MiB a node and padded documents.
One had a witness and 48 shards, the other no witness and 12. Each had ten minutes of load from a further machine, 723,029 calls in all,
with about half of the reads and writes over gRPC. There were these faults:

| | Faults in each cluster |
|---|---|
| One machine, while it led | Power loss three times, once returning on an old disk and once on an empty one. A pause of 11 s; cut off from its own region; from the other; from hearing the other |
| A region | Power loss ten times: on slowed disks, in cuts, during a rejoin, in both regions at once, returning on old disks, on empty ones and then staying in the cut for 12 s, and during that re-seed. Each region frozen for 13 to 15 s |
| The link | Eight cuts, of 12 to 29 s, and one that lost packets one way only |
| The witness | Power loss, then a cut; East isolated from it and from West |
| Clocks | For the last seven minutes, two of West's were two hours fast and one of East's half an hour slow |
| Rival takeovers | Each region frozen in turn and taken over by the other, every word true. Without the witness, also both told `confirm_down` in one cut |
| Operators | Moves, replays and discards throughout, in both regions; failbacks; a true `vouch` for a region, and one for disks. With the witness, a failover of a live region |

**No answer about data was wrong. One rule of the 57 was broken, once:** a write of the largest size timed out on its way to the other region.

| | How it was attacked, in both clusters together | Result |
|---|---|---|
| **P1** | 238,101 acknowledgements, 20,958 of them with `Durability: both` and 16,251 of a lone `DELETE`, through 26 power losses, 12 listed takeovers and re-seeds, and 3 pairs of rivals | **Held.** 4,781 writes were stranded, 3,481 of them over another stranded write. Each was filed once and rightly; 1,355 were then replayed and 1,068 discarded. 428 acknowledgements were lost with a whole region's disks, none of them `both`; a loss was reported, and their tokens were refused |
| **P2** | Each of those against the highest epoch seen before it was sent, through the takeovers and 802 moves; 799 writes to an isolated region after its 5 s; 1,482 by the rival that should win | **Held**, but for the two false `confirm_down`s in one cut: then 371 writes were acknowledged under a stale epoch, as documented |
| **P3** | 276,497 reads, 102,691 of them with a token; 35,714 pages of walks through records; 17,155 repeats; 58,878 conditions; 415,362 log entries read while they were written | **Held.** Rivals that went on to lose gave 29 answers of `stranded`, all `provisional`, for writes that survived, and failed 2 conditions for lack of such a write. Both are documented |
| **P4**, service | 63,320 writes sent into 16 cuts; 55,848 writes refused or never sent. In the 6 cuts with no other fault near: 8,957 owned writes, 9,086 reads, 5,748 remote writes | **Held.** No write crossed a cut and no refused one was applied. In those 6, every read and owned write was served, and every remote write was answered within 1 s |
| **P4**, lag | 2,292 statuses against how long the regions had been apart; 11,597 against what later reads still lacked; 467 against being overstated | **Held.** 444 statuses said `lag_unknown`, among them all 90 from a region on empty disks in a cut |
| **P5** | 231,926 log entries, tenants, ledger items, takeovers and digests compared between the regions; every tenant's final records compared with its log | **Held** |
| **P6** | All of the above under all of the faults; 65,605 pages from restarted nodes; 7,874 calls to a region that was waiting to be confirmed, and 3,918 to one that had been vouched for; 12,357 to other nodes, from 6 s into one machine's fault | **Held.** The last call to fail at another node began within 1 s of a leader's death or pause, and within 3.4 s of its losing a link. Service was back within 0.4 s of a `vouch` |
| **Limits** | 80 requests at a limit, past one or malformed, sent to each region before any fault | **Broken once.** A record of 1 MiB, sent to the region that did not own it, was answered `owner_unreachable` and `unknown` after 846 ms. It was not applied. [Since mended](../decisions/large-far-writes.md) |

On one machine the same commit passed `make audit` in both modes, with 256,137 calls. That adds rivals that are killed in turn, with the false `vouch` that this takes.

## Earlier commits

With 42 rules and HTTP alone, `01e2de9` was audited in the same way with 478,745 calls, and `5dc6f8e` with 968,761. Neither gave a wrong answer about data. In both, a region on
empty disks understated its lag; that is mended, as are [the bugs found before](../findings/an-outside-audit.md). Widening the audit to rival takeovers showed that a
`stranded` answer could be overturned even when every word was true. That cannot be prevented, so the answer now says `provisional`, and the rule allows it only from a region that took over and then lost to a rival.

## What the audit did not test

- The Go client; gRPC beyond reads and writes, or with more than one request to a batch; following a log by `mark`; credentials, but for one wrong token; backups.
- More than about 600 calls a second, more than four nodes a region, more than about 130 MB a node, or a cut of more than half a minute. So no log was trimmed
  (retention was raised, since the checker reads whole logs), none passed its budget, and no idempotency key was an hour old.
- **The sync of the Raft log.** Power loss on these machines drops what is only in the page cache, which tests the store and its checkpoints. But the log is
  written past that cache, and such writes stay whether or not they were synced.
- Full or damaged disks; torn writes; clocks that run at a wrong rate; a false `vouch` for lost disks; a forgotten takeover. No ledger item was `before_unknown`.
- Only earlier commits were audited with nodes added or replaced, a region split in two, or outages of over a minute.
- What no client can see: an answer decided under a lapsed lease looks like one that was slow to arrive. And a cut was timed from when it was surely
  in place, so the 2 s within which it must be noticed were checked only to within about 0.3 s more.

## Sweeps

These were fresh seeds, on `636df519`. None lost a write or had two writers.

| Seeds | Run | Failed | Why |
|---|---|---|---|
| Plain | 400 | **2** | Bugs 271 and 273, since fixed |
| Damaged disks, with dictionaries, stock and bulk replays | 400 | **4** | Those, and bug 272 |
| The same without dictionaries, after the fix of bug 274 | 400 | **5** | Bugs 271, 272, 276 and 277 |

[The journal](../findings/bugs-found-by-simulation.md) has the earlier sweeps, and [what copies found](../decisions/copies-and-a-truthful-operator.md).
A change of timing gives a seed another path, so more seeds would probably find more.

## Torture, and separate machines

On `76ea713a`, `make torture DURATION=6m SEED=8101 WRITES=1000` found no violation in 8 rounds, and both regions recovered under load.
On `9ae22ef2`, `make bench WORKLOAD=benchmarks/workloads/three-failures.json SCALE=1` drained 2.4 million writes of 40,000 tenants through East's death and stale return, with no operator. West had East's tenants writable in 4.3 s, and 1,210,875 stranded writes reached the ledger. No answer was wrong, no write was lost, and the regions converged. The machine was crowded, and 0.7% of requests were refused during the return. The run needs about 30 GB of disk.
The 81 planted bugs that were new since `ab67e848` were run on `76ea713a`: three survived, and their tests were mended. The whole of `make mutants` was not run on the last commits.

On `645dc4d9`, `make torture DURATION=6m SEED=7101 WRITES=1000` found no violation in 8 rounds, and both regions recovered under load.

On `57900e5`, `make torture SEED=20270105` found no violation in 13 rounds, and both regions recovered under load. A checker written from the documents alone found none either, in 117,000 calls
to a local cluster, through nodes and gateways, with 28 faults and 5 takeovers. It did not use gRPC, reboots, old or full disks, or an operator's overrides.

On 2027-01-04 two checkers who had read only the documents attacked a local cluster under load, with clients of their own: `56a498b` first, and then `3c38e5c` and `ae48147`. Between them they recorded
1.7 million acknowledgements and 2.7 million reads, and no answer about data was wrong. Both found ways for one caller to hurt the rest, which have been mended and were then tried again by whoever mended them.
A region that was catching up after a freeze still answered some reads without a token from its own old records, which [has since been mended](../decisions/ready-means-current.md).

On `63d2b5c`, `make torture DURATION=8m SEED=20270105` found no violation in 10 rounds.
On `144c175`, 96 rounds of torture (72 minutes; both modes; 1.09 million calls and 4,400 faults) found no violation. They ran six to a
machine on 16 four-core machines, as `make torture DURATION=4m30s MODE=both SEED=18000`, then `18100`, and so on. The same seeds
had just found [one bug](../findings/bugs-found-by-fault-tests.md#a-frozen-node-queued-far-writes).

`homeport record --for 230s --rate 800` found none on 2 x 4 one-core machines 70 ms apart and a witness, at about `d36cb34`: 170,507 calls, 70,089
writes acknowledged, 725 stranded, none lost. Meanwhile single machines lost power twice and whole regions three times, one machine
was destroyed and replaced, two clocks were set hours wrong, the link was cut twice, and one machine was cut off one way.
