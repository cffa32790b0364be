# 109. A slow start was held against a new connection

**How it showed.** The bystanders of `test/hostile` had once been closed during a flood, while they were starved of processors. They were then [given a process of their own](../decisions/strangers-and-the-nodes-own-time.md), and no test had a slow caller any more.
Reading the lobby for what a slow one would meet showed this.

**The cause.** A caller that is silent in the lobby is left alone, and starts with no stalls when it speaks. One that had come straight into a nearly empty pool was left alone too, but its silence was counted.
If a flood began meanwhile, it was closed at the first pause in its handshake, where every other stranger has a quarter of a second. With the most stalls, it was also the first to go.

**The fix.** No stall is counted until a stranger has spoken (`evictStalled`, in `api/conn/lobby.go`).

**The test.** `TestTheSilenceBeforeAStrangersFirstWordIsNoStall`, in `internal/node/api`.

**What it cost.** Nothing. A stranger that stays silent is closed after 10 s, as before.

**Found by** a developer, in reading the code.
