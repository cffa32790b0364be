# 2543. A leader with a wrong MTU could not be dialled

**How it showed.** The case of [2341](2341-one-sick-leader-stopped-its-shards.md), in which a leader's packets over 1,500 bytes are lost, still failed in some runs: 1 of 8 with
[padded roll calls](2540-a-probe-stopped-a-working-region.md), and 10 of 16 without. No write was acknowledged, and the leader stayed. It had proposed nothing, and its roll calls were answered.

**Cause.** The node that passed the writes on had no connection for calls to the leader yet. TLS's answer to a dialler went out as one large packet, so none could be made. With one small write before the fault, 8 of 8 runs held.

**Fix.** A handshake is written in pieces of 1,200 bytes. The writes then reach the leader, and it is judged by them. 16 of 16 runs held.

**Cost.** One or two more packets for each connection. The bytes are the same, so it needs no feature level. A kernel may join the pieces again, as when it sends them a second time, and then that attempt fails as before.

**Test.** `TestOnlyAHandshakeIsSentInPieces`.

**Found by** a model, testing on real processes.
