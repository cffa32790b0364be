# The known rows

Release 0.4.0 (`a0370cc6`) had admitted these losses and wrong answers. This is what became of each in 0.5.0. A model made the table from the pages that it links to, and did not rerun every test.

*Marked* means that it stays, with a test that is expected to fail, and a line in the known issues or among the promises' exceptions. A fix at level 5 begins once the upgrade is finished.

| Kind | Row | State | Page |
|---|---|---|---|
| Loss | `recover` is accepted while a running node's disk hangs | fixed | [2310](../bugs/2310-a-word-left-out-a-running-node.md) |
| Loss | 1960: expiry deletes a record whose time was put off | fixed; a rest is marked | [2302](../bugs/2302-expiry-deleted-a-record-whose-time-was-put-off.md). [2452](../bugs/2452-expiry-after-a-restart-on-old-disks.md) is the rest |
| Loss | 1302: a diverged leader's write is not filed | fixed for recent writes with a key; the rest is marked | [1302](../bugs/1302-a-condemned-replica-filed-writes-in-force.md) |
| Loss | After rival takeovers a replayed tenant lacks its indexes | fixed; marked until the upgrade is finished | [2306](../bugs/2306-rival-takeovers-lost-an-index.md), [2451](../bugs/2451-indexes-before-the-upgrade-is-finished.md) |
| Loss | An index that only lost disks had is not recovered | marked; the fix was read and not built | [2450](../bugs/2450-a-lost-definition-does-not-return.md) |
| Loss | 1800: a losing rival's drop of an index leaves no entry | fixed; marked until the upgrade is finished | [2306](../bugs/2306-rival-takeovers-lost-an-index.md), [2451](../bugs/2451-indexes-before-the-upgrade-is-finished.md) |
| Loss | `recover --keep` against an abandoned log | unavoidable for overwritten puts, and marked; deletes are filed | [2615](../bugs/2615-an-abandoned-log-loses-overwritten-puts.md) |
| Loss | `recover --keep` files `both` writes | unavoidable, and marked | [2614](../bugs/2614-a-fork-undoes-writes-that-both-regions-had.md) |
| Loss | 701: 0.2.0 is stopped just after a bulk replay | open, and marked | [701](../bugs/701-a-replica-diverged-in-a-bulk-replay.md) |
| Loss | A shard is damaged on all three replicas | fixed for deletes; unavoidable where no byte is left | [2611](../bugs/2611-a-destroyed-delete-was-not-filed.md) |
| Loss | Orders after a destroyed Raft entry are lost | fixed for quotas and discards; marked for moves | [2613](../bugs/2613-orders-after-an-entry-that-both-regions-lost.md) |
| Loss | A replica that was away during a false vouch is erased | was fixed already, and has tests | [Decision](../decisions/entries-that-leave-a-log.md) |
| Loss | A log is trimmed over a damaged checkpoint | fixed; unavoidable for damage after the last check | [2610](../bugs/2610-a-log-was-trimmed-over-a-damaged-checkpoint.md) |
| Loss | 11: a takeover after a restore strands its writes | fixed | [11](../bugs/11-restore-and-import-missed-a-takeover.md) |
| Loss | 1102: an old backup overwrites a namesake | fixed | [1102](../bugs/1102-an-old-backup-overwrote-a-namesake.md) |
| Loss | A second loss is not listed | impossible now | [Finding](four-loose-ends.md) |
| Answer | 2200: a page understates its lag | fixed | [2200](../bugs/2200-a-page-understates-its-lag.md) |
| Answer | 2201: an item has two conflicts | fixed | [2201](../bugs/2201-an-item-has-two-conflicts.md) |
| Answer | 2202: a numbered write cannot be replayed | marked, after an attempt | [2202](../bugs/2202-an-item-is-refused-for-its-number.md) |
| Answer | 1303: a double restock | fixed for two operators; impossible now under 0.3.0; marked under a leader of 0.4.0 | [2308](../bugs/2308-a-replay-made-a-guard-true-again.md), [2700](../bugs/2700-this-release-ran-beside-the-third.md) |
| Answer | 1302: a missed delete is filed as a put | fixed for recent writes with a key; the rest is marked | [1302](../bugs/1302-a-condemned-replica-filed-writes-in-force.md) |
| Answer | 1301: replicas of 0.3.0 condemn each other | impossible now | [2700](../bugs/2700-this-release-ran-beside-the-third.md) |
| Answer | 1141: a stranded quota's retry undoes a later one | marked | [1141](../bugs/1141-a-stranded-quotas-retry-undid-a-later-change.md), [2630](../bugs/2630-a-retried-quota-undoes-a-later-one.md) |
| Answer | 1761: a number twice after two wrong calendars | unavoidable, and marked | [1761](../bugs/1761-two-restores-gave-one-number.md) |
| Answer | 1801: a number twice from a salvaged write | fixed if its command is left; the rest is marked | [2612](../bugs/2612-a-salvaged-write-gave-a-rivals-number.md) |
| Answer | A number twice after more than eight forgotten epochs | marked; four fixes were weighed, and none built | [2704](../bugs/2704-a-bump-passes-only-eight-forgotten-epochs.md) |
| Answer | Numbers skip after 32 moves | fixed | [2315](../bugs/2315-three-small-wrong-answers.md), [2703](../bugs/2703-a-first-number-after-many-moves.md) |
| Answer | Numbers skip after a power loss | some gap is unavoidable, and the API gives its size | [2702](../bugs/2702-a-restore-and-a-recovery-use-up-the-numbers.md) |
| Answer | `next` can fail with `overflow` from about 2039 | marked; two fixes were weighed, and none built | [2702](../bugs/2702-a-restore-and-a-recovery-use-up-the-numbers.md) |
| Answer | 1570: sound commits are refused as `guard` | three forms are fixed; a mark must outlive a client's write. That rest has no marked test | [1570](../bugs/1570-a-forced-write-meets-the-next-guard.md) |
| Answer | 2082: an item says `earlier`, and not `guard` | marked; two fixes were weighed, and none built | [2082](../bugs/2082-a-ledger-of-wide-commits-could-not-be-listed.md) |
| Answer | Beside 0.3.0 the regions give items different conflicts | impossible now | [2700](../bugs/2700-this-release-ran-beside-the-third.md) |
| Answer | Expiries use up a tenant's tombstones | fixed at the survivor, which expires nothing. After the rejoin the verdict `unknown` remains, is true, and has no marked test | [Decision](../decisions/expiry.md) |
| Answer | 1305: a misused quota key passes for a repeat | fixed | [1305](../bugs/1305-a-quotas-key-served-two-values.md) |
| Answer | 2102: a replaced replica files an uncommitted write | fixed | [2102](../bugs/2102-a-replaced-replica-files-an-uncommitted-write.md) |
| Answer | 21: uncommitted writes are filed after a lossy restart | unavoidable, and marked | [21](../bugs/21-the-ledger-was-given-writes-in-force.md) |
| Answer | 1114: a node that is cut off says `fenced` | marked; a fix was weighed, and not built | [1114](../bugs/1114-commands-did-not-go-around-a-cut-off-node.md) |
| Answer | 930: an empty guard from 0.2.0's schema | open, and marked | [930](../bugs/930-an-empty-guard-over-grpc-passes-for-none.md) |
| Answer | An older node or gateway ignores a gRPC field | fixed in this release; no later one can change 0.4.0 | [Decision](../decisions/feature-levels.md) |
| Answer | 02, 22: a write starts after its caller gave up | unavoidable, and marked | [02](../bugs/02-a-gateway-queued-writes-in-a-cut.md) |
| Answer | 13: a quota, discard or move of unknown outcome is made late | unavoidable, and marked for a quota | [21](../bugs/21-the-ledger-was-given-writes-in-force.md) |
| Answer | 01: a rescue takes the wrong dictionary | impossible now | [01](../bugs/01-dictionaries-of-one-name.md) |
| Answer | 1210: a lost value hides an odd replica | fixed. Undos are still compared only as they are used, and the page says why | [2701](../bugs/2701-a-lost-value-hid-an-odd-replica.md) |
| Answer | 1190: a deleted tenant's late attempt is spared | marked; two fixes were weighed, and none built | [1190](../bugs/1190-a-losing-creation-shielded-deleted-writes.md) |
| Answer | 154, 171: an item stays open | marked; no fix was built | [154](../bugs/154-a-rescued-write-was-stranded-too-and-made-twice.md), [171](../bugs/171-pieces-of-a-write-stayed-open.md) |
| Answer | 398: a loss is listed late, or with wrong times | the lateness is fixed; the times are only as good as the calendars | [398](../bugs/398-two-regions-lapses-had-one-id.md) |
| Answer | 124, 169: a needless possible loss | were fixed already | [124](../bugs/124-processes-that-return-apart-count-as-a-loss.md), [169](../bugs/169-an-ordered-takeover-did-not-happen.md) |
| Answer | 370: a creation gets a condemned tenant | fixed | [370](../bugs/370-a-creation-got-a-condemned-tenant.md) |
| Answer | 192: former machines lead, or disturb the stream | was fixed already; new stories show it | [192](../bugs/192-a-shards-former-machines-wrote-beside-their-successors.md) |
| Answer | 1561: nodes of 0.3.0 raise false alarms | impossible now | [2700](../bugs/2700-this-release-ran-beside-the-third.md) |
| Answer | Seeds of the branch that split shards | four were traced already, and two cannot be | [Below](#the-untraced-seeds) |
| Answer | `make schemathesis` fails | its old findings are fixed. It fails on a new one, which has no marked test | [2653](../bugs/2653-a-refusal-of-large-headers-ended-in-a-reset.md) |

## Rows with no attempt in code

For 2450, 2702, 2704, 2082, 1114, 1190, 154 and 171, fixes were only weighed on paper. Each page says why, and none is a proof that no design could do it.
The same holds for comparing undos, and for the tombstones of expiries after a rejoin. Those two, and what is left of 1570, have no marked test.

## The untraced seeds

Each was run once on `a0370cc6` and once on `0836c6c4`, and passed on both. That shows little, since a seed tells another story on another tree.

| Seed | What is known |
|---|---|
| 3075001409 | It had been traced to [bug 397](../bugs/397-recover-offered-a-takeover-from-serving-machines.md), which is fixed |
| 3075002058, 3075001709, 153674000054 | They had been [traced to the checker](six-seeds-with-copies.md) |
| 142000000237, 142000000293 | The tree on which they failed was not recorded, so they cannot be traced |
