# 83. Strangers in the lobby filled the kernel's receive buffers

**How it showed.** Nobody reads from a connection that waits in the lobby, so the kernel kept all that it had sent, up to 128 KiB. With 16,384 of them that is 2 GiB outside the node's budget, for a caller with no token.

**The cause.** A newcomer was taken to cost only its file descriptor.

**The fix.** Every 160 ms the lobby asks the kernel what it holds for each newcomer. If those that have sent over 8 KiB have more in all than the strangers' pool may, the latest of the addresses that have most are closed (`weigh`, in `api/conn/lobby.go`).
A smaller buffer was not used. It would stay with the connection once that had shown its token, and slow every large write from far away.

**The test.** `TestTheKernelHoldsNoMoreForTheLobbyThanThePoolMay`, in `internal/node/api`.

**What it cost.** One system call for each newcomer that has spoken, six times a second, while anybody waits. Without TLS, a first request of over 8 KiB can be closed during such a flood from its own address.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
