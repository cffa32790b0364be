# Seeds that still fail

On `61ca6bd4`, 3 of 1,500 fresh seeds failed. The ranges began at 150673000000, 151673000000, 152673000000, 153673000000 and 160673000000.
Each has a story, which is marked while its bug is open.

| Seed | Complaint |
|---|---|
| 160673000272 | A deleted tenant's document is shown, after rival takeovers: [bug 1190](../bugs/1190-a-losing-creation-shielded-deleted-writes.md), since fixed |
| 153673000190 | The regions' tables of namesakes stay different, after a takeover strands a rescue: [bug 1191](../bugs/1191-a-stranded-rescue-files-erased-writes-again.md), since fixed |
| 160673000208 | The cluster does not settle, on disks from before its directory moved: [bug 1195](../bugs/1195-a-directory-waits-for-seats-that-it-has-left.md). It is now a listed wait, for the start of a node |

151671100041 [has been traced](seeds-that-asked-too-much.md) to [bug 1212](../bugs/1212-a-lost-entry-holds-up-a-drain.md), which has a marked story too.

Three more failed on `af4c072f`:

| Seed | Complaint |
|---|---|
| 153677100196 | Lag is understated: [bug 1560](../bugs/1560-lag-left-out-what-former-machines-wrote.md), since fixed |
| 395 | West does not settle. One original and two copies on empty disks are left of it, and each copy finds all three founders silent. The cause is not traced |
| 160677100106 | West's rejoin does not end. Replicas that restarted wait for two nodes, with `voters_missing`. The cause is not traced |

Both take other courses since the nodes judge their health, and pass. That shows nothing about their causes.

Two kept seeds failed on `b17f8949`, and took other courses a few commits later. In each, a region went back to old disks of different moments, and the node that then led had damage.
Its snapshot replaced the other two replicas, so all three lacked the same values and said so. We believe that no disk had a sound copy, which the simulator does not mean to cause, but did not establish it.

| Seed | Complaint |
|---|---|
| 1021010250 | One value of a shard in West stays lost, so `digest` is never answered |
| 1061003835 | Two values of East's directory stay lost |

Seed 11000013 failed on `64c65d0f`, where West's copy of its own log ended in one more expiry than East's. The two are read one after the other, so we take that for a race of the check.

Seeds 142000000237 and 142000000293 failed shortly after `2f4cc2a6`, and were not traced. They have since taken other courses.
