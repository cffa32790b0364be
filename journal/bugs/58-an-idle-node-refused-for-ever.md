# 58. An idle node refused honest requests for ever

**How it showed.** Over HTTP, a node of 512 MiB always answered `overloaded` to the listing of a stranded commit of the largest size, so the items behind it could not be reached either.
And a gRPC connection on which calls had timed out was refused every large answer from then on.

**The cause.** An answer over HTTP is charged three times, and three times 12 MiB is more than one tenant's share. On gRPC, messages were charged to their connection until they were
read or freed. When a call ends early, gRPC drops its messages and says nothing.

**The fix.** One answer is charged three eighths of the pool at most, which an account can reserve on a node that is not busy (`quota.Memory.MostForAnAnswer`). A call's messages, in both
directions, are charged to the call, whose charge ends when its handler has returned and its stream has ended (`call_grpc.go`).

**The tests.** `TestTheSmallestNodeListsTheLargestItemOfTheLedger` and `TestCallsThatAreResetLeaveNothingOnTheirConnection`, in `internal/node/api`.

**What it cost.** While it sends the largest item over HTTP, a node of 256 MiB may hold 24 MiB that nobody is charged for.

**Found by** an independent review of `cd3f5b49`.
