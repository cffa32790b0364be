# 82. A flood from one address overflowed the kernel's queue, and kept out all others

**How it showed.** Strangers at one address opened more connections than the lobby and the kernel's queue held. The kernel then ignored new ones from every address: an operator's, or on the peers' port those of a node that had restarted.

**The cause.** Addresses take turns in the lobby, but a node stopped accepting while that was full, and the kernel's queue knows nothing of addresses.

**The fix.** When the lobby is full and the kernel's queue is nearly so, the node closes an eighth of the lobby, the latest of the addresses that have most, and goes on accepting (`shed`, in `api/conn/lobby.go`).
Room for the addresses of known members would have served only the peers' port, and not a node that is new.

**The test.** `TestAFloodThatFillsTheKernelsQueueDoesNotKeepOutAnotherAddress`, in `internal/node/api`.

**What it cost.** In such a flood, an honest caller at the flood's own address may be closed, where the kernel would have ignored it until it tried again. macOS does not tell the length of the queue, so nothing changes there.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
