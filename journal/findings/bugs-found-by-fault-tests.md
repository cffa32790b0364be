# Bugs found by the fault tests on real processes

2027-01-04

None lost an acknowledged write. Two gave a wrong answer.

| Bug | Found by | Cause | Mended |
|---|---|---|---|
| A restarted node showed a tenant at seq 33 after it had shown seq 210 (P6) | `TestTheOnlyOtherHolderIsDownWhenAStaleNodeReturns`, with the third node thawed | A copy that was not ready passed reads to any other, here one just woken from a freeze | Such a read goes to a leader, after a barrier. The contract tests and the simulator met it too |
| 29 s into a cut, lag read 1.6 s (P4) | `TestATimeoutNeverForcesAMove`, by luck: the machine stalled for 20 s and every shard changed leader | A new leader began from the lag that the last had recorded, which it does every 10 s | It also counts the silence that its own node has seen. `TestLagOutlivesItsLeaders` failed before and passes now. A node that restarts during the cut has seen none, and may still read low by up to 10 s for the shards that it then leads |
| The two regions' copies of a log differed (P5) | Torture, two sites, seed 2 | The entry that marks a restart had a time in one copy and none in the other | The entry is the same in both. The simulator met it too |
| Damage to the newest segment of the Raft log passed without a word | `TestADamagedFileIsHealed` | It was taken for a torn write. That is safe, since every start is treated as an old disk, but nobody learned that the disk was failing | An intact record after a bad one is reported as damage |

## What the tests themselves got wrong

- **A cut does not lose bytes.** The first tests cut the link, wrote, killed East and healed, and expected the
  write to be stranded. It arrived: like TCP, the link delivers what a dead process had sent. The cut now
  lasts until the takeover, which also has batches of the old term arrive after it.
- **Go's HTTP client retries by itself** any request with an `Idempotency-Key` header, which would make one
  recorded call two attempts. The recorder spells the header in lower case, where the client does not look.
- **`confirm_down` is not enough** for a region that restarted alone. It refuses, and asks for a vouch first.

## Seen, and as designed

With two sites and the link cut, the same stall of the whole machine let the lease lapse, and the region stayed
fenced. That is the rule that makes a frozen region safe, and the way out is `vouch`.

## A frozen node queued far writes

One round of 96 (`witness 19404`) had East frozen from before a cut until after it. Its clients sent far writes, gave up
after 6 s and hung up. When East woke it read them from its sockets as if they were new, and forwarded them over the healed
link. Every expiry inside the cluster had held; the queue was the kernel's, in front of the first clock reading. A node now
notices that it was frozen, and for two seconds waits a moment before each write to see whether its caller has hung up
(`api/thaw.go`). That covers HTTP and unary gRPC. Streams [came later](../decisions/streams-and-freezes.md).
