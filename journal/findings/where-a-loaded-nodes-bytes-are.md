# Where a loaded node's bytes are

**The problem.** Just after loading 15 million orders a node's folder has 6.5 GiB, against a target of 5.6.

We loaded 1.5 million into one node, stopped it, and counted its store by table (`25bedfdd`).

| | Bytes an order | For 15 million, GiB |
|---|---|---|
| The record, compressed from 507 | 157 | 2.2 |
| Its label, with its key | 52 | 0.7 |
| The index, twice | about 45 | 0.6 |
| Dictionaries, twice | 2 | |
| Garbage | 1 | |
| Its entry in the replay window | 176 | 2.5 |
| The Raft log, and the reserve | | 0.5 |

That adds up to the 6.5. **Two guesses were wrong:** the records are compressed as well as [their dictionaries](../decisions/a-dictionary-for-each-tenant.md) allow, since a large commit brings its own, and there is no garbage.
Over a third is the replay window, which keeps five minutes, in up to an eighth of the free disk.

**The second design** gave the window a sixteenth (`89bd5e8d`). By arithmetic that saves 1.1 GiB. We loaded a quarter of a node's orders, with the window fixed at a quarter of each size, twice in turn.

| The window | The folder just loaded, MiB | 80 s later |
|---|---|---|
| 560 MiB | 1,958; 1,957 | 2,116; 2,127 |
| 300 MiB | 1,969; 1,927 | 2,033; 1,934 |

A trim waits for a tick, and its room comes back only at a later checkpoint, so little of it shows in a load of 30 to 80 s. At a tenth of the size, on a small RAM disk, the real change gave 683 MiB against 687.
A full load takes 150 s and should gain more, but was not run.

**It was not kept.** It halves how far a consumer of the change feed may fall behind on a half-full disk, and the window already shrinks as a disk fills.
The saving that would last is in the labels and the second index, which repair needs.
