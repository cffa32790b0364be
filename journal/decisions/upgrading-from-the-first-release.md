# Upgrading from the first release

2027-01-08

0.2.0 gives leases to histories and makes whoever may have forgotten wait. A process of 0.1.0 ignores both, so beside it the new rules would not hold.
Earlier changes of format [refused old folders](a-new-format-for-the-fixes.md), and a backup carries no tokens, keys, quotas, credentials or ledger. This time all of it must survive.

| Option | Verdict |
|---|---|
| A rolling upgrade, with the rules off until `upgrade finish` | Not built. Every rule would need its old behaviour beside it, and the switch would be one more protocol to get right |
| Rewrite each folder at its first start | Not built. Replicas stop at different indexes, so no node can rewrite replicated state by itself |
| Stop both regions, rewrite nothing, and give absent fields the meaning that they had | **Chosen.** The migration is one atomic write of `IDENTITY`, before any other. New state, such as a shard's first grant, arrives through Raft |

The binary works only at level 2, so the handshake and the folder's check of [feature levels](feature-levels.md) refuse every mix with no new code. The level comes into use by itself, since every node has recorded it.

**The cost.** Both regions are down for as long as the operator takes. There is no way back in place, even for one node that was upgraded by mistake.

**The rule that this needs.** A start applies the old Raft log again, so an old command must leave the very bytes that it left before. Each change to applying is behind a field that only a new leader sets.
`TestThePreviousReleasesLogsApplyAsTheyDid` records shards' logs in 0.1.0's own stories, applies them under both releases, and compares every table after every entry. It does not cover the directory's log,
a replica that has been reassembled, or more than 256 KiB of one log. `TestWhatThePreviousReleaseStoredOpensWhole` covers the whole on real processes.

Run over 2,201 logs with 131,000 entries, the comparison found 15 in which a shard had surrendered to the other side of a fork, and now would not. The rules that chose by dates had been deleted,
and no test on real processes had a fork in the tail of its log. Those rules are kept, for old commands alone, in `ownership/reconcile_first_release.go`.

**A wrong guess.** The test on real processes first healed the link just after killing East, and found two of three stranded writes in the ledger. The third had waited in the link's buffer and was in force. It now heals after the takeover.

The rolling test can no longer begin at the previous release. It goes from this tree to a build of it with one more level, which for the first time runs its checks of `upgrade finish` and of going back too late.
