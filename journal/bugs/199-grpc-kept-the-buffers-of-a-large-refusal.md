# 199. gRPC kept the buffers of a large refusal

**How it showed.** One tenant's token and some strangers took a node of 512 MiB to 710 MiB. Each connection made one call to a path of 16,000 bad bytes, and stayed quiet.

**Cause.** gRPC quoted the path in its refusal, at nine bytes for each. The charge ended once that was sent, but its buffers for headers never shrink.

**Fix.** A long path is refused without being quoted, and a connection stays charged for the largest headers that it has sent (`noteHeadersSent` in `node/api`).

**Test.** `TestAConnectionStaysChargedForItsLargestRefusal` in `internal/node/api`.

**Cost.** None.

**Found by** an independent tester of the front door, on real processes.
