# The quick moves of the layout

2027-01-09

**The problem.** `cmd/homeport` had 58 files, `node/api` 42, `router` 43 and `replica` 92, each as one flat package. A review resolved every identifier,
and found the parts that need few names of the rest.

**What moved.**

| From | To |
|---|---|
| `cmd/homeport` | `internal/cli`, by topic |
| `node/api` | `node/api/conn` |
| `frontdoor/router` | `frontdoor/feed` and `frontdoor/status` |
| `raft/replica` | `succession` and `folder` |

**What did not.** The router's dispatcher, writer and reader are a true cycle. `shard` is to be divided by type, once its wrong answers are mended, since
folders by feature would each need over a hundred outside names.

**How we know that nothing changed.** The simulator hashes every message and answer with its time. 240 seeds, 40 from each of six ranges that include damage, stories,
copies, deletions and cells, gave the same hash before and after. The simulator does not run `cli` or `conn`, which kept their tests.
