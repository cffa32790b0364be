# The checks that CI does not run

2027-01-10, on a crowded machine, with three cores for real processes

## Planted bugs

| Of 1,227 on `09e76b8f` | |
|---|---|
| Caught | 1,134 |
| Survived | 25 |
| Cut off after ten minutes of the kept seeds | 2, of which one had made seeds fail |
| Did not compile | 4 |
| Left for a later commit: those on real processes, and those that change a declaration | 62 |

After the mending, the last 93 of those and 14 newer ones were all caught. So each of the 1,241 has been seen caught, but the 1,134 not on the last commit.
As [last time](planted-bugs.md), all but ten were built into one scratch tree and chosen by an environment variable. Each named test also ran without its bug.

None showed a bug in the system. These are the 25, and the one that no seed had caught:

| How many | Why | Now |
|---|---|---|
| 15 | The story or seed ends well all the same. For margins of epochs we suppose that an order's date covers them, but did not trace it | A new test asks the rule directly, so it does not show that a cluster still needs the rule |
| 6 | The named test no longer depends on the rule | Another test already caught each, and is named |
| 2 | Their stories meet the rule only before an upgrade | They are told at both levels |
| 3 | A story watched too late, did not look, or depended on an election | Each is stricter |

## Fuzzing

Eleven of the 42 targets are new: frames, the lean server's heads and its pollers, keys, `traceparent`, an index's rows, `next`, the cursors of lists, made-up cursors of the feed and of indexes,
and an archive's lines and files. Where net/http, encoding/json, math/big, OpenTelemetry or a JSON Patch library reads the same input, they compare with it.
Each new one ran for a minute or more, on 11,000 to 430,000 inputs. Most others had 20 s at the lowest priority, and some of those managed only tens of inputs.

The targets for messages between nodes covered 11 of 24 topics, and now cover all. But their clusters have no long list of credentials, so pieces get only arbitrary bytes.

They found two panics, both mended: a delta of the cluster map with no change in it, and a condemnation's key that is too short. No sound node sends either.

## The rest

| Check | Result |
|---|---|
| `make torture` | 17 of 18 rounds passed. The other was [the recorder's mistake](../bugs/2131-the-recorder-took-an-unknown-move-for-refused.md). The 8 on `29dd8a7a` all passed, as did both returns under load |
| `make model` | 21 models hold, and break without each of their 170 rules |
| `make schemathesis` | **Failed,** and [those findings were mended later](../bugs/2653-a-refusal-of-large-headers-ended-in-a-reset.md). Of 17 findings in 8,295 requests, a null `unique` was taken for false, and four were bounds in the schema on a key that is ignored. Those are mended, and it was not run again. A null `unix_ms` is still taken for none. The other eleven are right refusals that no schema can foresee, such as a `min` above its `max`; its settings now expect the three about tokens, cursors and an index's fields. Two requests of over 32 kB had their connections reset |
| 90 scripts that reproduce earlier bugs on real processes | 79 held as they were, and 4 more once they were given the new Go types or `mkfs.xfs`. One needs the second directory stopped, [as `recover` now asks](../bugs/1421-recover-misses-a-second-directory.md), and then holds. Six strand a creation or a quota, which level 4 refuses in a cut. Before the upgrade is finished five of those hold, and [1141](../bugs/1141-a-stranded-quotas-retry-undid-a-later-change.md) stands as in 0.3.0 |

## Two tests that had each failed once

`TestWhatEarlierReleasesStoredOpensWhole` had met [a real bug](../bugs/2130-an-election-voided-the-word-for-a-recoverys-disks.md).

**`TestAttacks/frames_half_sent` is not mended.** A node that has not run for a second [refuses tokens until it hears from its directory](../decisions/trusting-credentials.md), and the test allows no refusal.
The attack does not seem to cause such a stall. In one run with the nodes, the attackers and the bystanders on the same three cores, no node's tick was 60 ms late during it.
In the run that failed, the attacks before and after it were slow too. So a machine that stalls a node for a second can still fail this test.
