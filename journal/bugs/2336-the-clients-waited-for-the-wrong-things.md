# 2336. The clients waited for the wrong things

| How it showed | Cause | Fix |
|---|---|---|
| A Python `get` with 2 s took 16 s on a narrow line | httpx limits each read, and not the request | The client does each wait itself, under the call's deadline |
| TypeScript could not send 3 MB at 2 Mbit/s, as in [bug 766](766-a-narrow-line-passed-for-a-silent-node.md) | Only an answer's bytes renewed its patience | So do a request's. While a large body may still be in buffers, the node is asked whether it lives |
| A silent first nameserver failed every call, as in [bug 773](773-a-silent-nameserver-stopped-every-command.md) | The 2 s for a connection included the lookup | They begin after it. A node's connections share one lookup |
| `changes` with `follow=False` never ended in a cut | Its pages were sound, but never `caught_up` | It raises once its timeout has passed without an item, in both languages |
| Readers stayed at a node that was cut off from its peers | They took `not_caught_up` for the whole region's | They leave the node. So they do after `overloaded`, which had the same fault |

**Cost.** A frozen node holds a write of over 300 kB for 4 s, in place of 3. A finite feed that passes over other tenants' writes for its whole timeout raises too, and must go on from its cursor.

**Test.** In `test/clients`: `TestOnANarrowLineMovingBytesAreNoSilenceAndTheDeadlineHolds`, `TestACutHoldsOnlyTheCallsThatNeedTheLink` and `TestAClientLeavesANodeThatAloneCannotServe`. Each package has a test of a slow lookup.

**Found by** a model, testing on real processes.
