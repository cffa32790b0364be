# What gRPC held unseen

2027-01-05

**The problem.** An attacker who had not seen the design opened 5,000 gRPC connections with one tenant's token, and 200 streams on each. Every stream had 12 KB of headers, which HPACK sends
in four bytes once it has indexed them. Nodes of 512 MiB reached 1,110, the lease lapsed, and a neighbour's requests failed. Headers were already on the list of what a connection is charged for, so the price was not what was missing.

## Why it worked

A call was charged while *our handler* ran. gRPC holds it for longer, at both ends.

- **Before.** One read of 8 KiB had 200 calls. gRPC decoded them all and started their goroutines in one turn, and each was charged only when its goroutine ran. Closing the connection ended its account, but gRPC went on through its buffer.
  So a pool of 64 MiB could be overshot by 6 MB for each connection that had a turn, and the goroutines filled Go's run queue without touching a socket, which is where callers [yield to the loop](../decisions/callers-cannot-touch-the-lease.md).
- **After.** gRPC keeps a stream until its last frame has been written, which the caller can put off by not reading, or by a window of zero.
- **Without.** gRPC refuses some calls with no handler, and quotes the bad header at four bytes for one. Its reader may be 100 refusals ahead of its writer.

We found the last two by reading gRPC's source for variations on the first. The third needs no token, and the attacker found it too.

## The mend

The buffer for reading moved out of gRPC, which is now [handed one frame at a time](../../internal/node/api/connection_grpc.go). Each frame other than DATA takes a turn of its own, and a closed connection gets no further frame.
A [call is charged](../../internal/node/api/call_grpc.go) from its headers, before the next frame is read, until its handler has returned and its last frame has been written or it has been reset. The node learns that from the frames that gRPC writes.

Two smaller things came out of the same reading. Each stream kept up to 14 KB of buffers between batches, which only a connection's one stream of plain frames has room for in its charge. And gRPC's writer, which has no turn, goes through all
streams for each setting in a frame that can have 2,700, so a frame may now have 16.

| Option | |
|---|---|
| Charge in gRPC's tap, and count the refusals in its queue | Built (410c50a), and replaced. It mended the first and third cases with a rule for each, and missed the second |
| Charge in the tap, and learn the end from the wire | **Taken.** One rule covers all three, and a unary answer no longer carries its call's charge |
| Forbid HPACK's table, or allow smaller headers | Not built. A client may use the table before it has seen our settings, and a stream with no headers at all still takes 16 KiB for 16 bytes |
| Clear the headers once they are read | Not built. gRPC keeps the map, the method and the encoding in any case |

## What was measured

Three nodes a region with 512 MiB each, without TLS, on six cores of a machine whose load was 35 to 130. Each is one run of 15 s or so. The figure is the peak resident memory of the attacked process, in MiB, which includes garbage.

| Attack | Before | After |
|---|---|---|
| 5,000 connections of 200 streams with indexed headers, at one node | 541, and 30 of a neighbour's 5,903 requests failed. The attacker saw 832 and 1,024 in 25 s | 314, and none of 6,480, with only the first step of the mend |
| The same at all three nodes | The attacker saw up to 1,110, with 3 to 10 lapses and 255 to 541 failures | 335, no lapse, and none of 9,985 failed |
| The same with ordinary headers | The attacker saw 618, a lapse and 85 failures in one run of three | 254, no lapse, and none of 7,515 failed |
| 1,500 connections that open ordinary streams at each gateway | The attacker saw 998 and 769 | 386 and 281 |
| 600 connections with no token, whose bad headers are refused, and which read nothing | 1,034 at a node and 1,163 at a gateway | 185 and 239 |
| 600 with a token and an unknown encoding, which read nothing | 1,677 | 302 |

`TestAttacks` has the indexed headers and the refusals, which took a node to 1,882 MiB there before the mend. In the three seconds that it gives an attack, the first reached only 405 MiB before the mend, so the test that failed for it is `TestNoCallBeginsOnAConnectionThatWasClosedForItsMemory`, which does not depend on speed.
The Go client and gateways send plain frames, whose path has not changed. Calls over gRPC were not timed again.

## Wrong guesses

- *That to stop reading while a write is under way bounds gRPC's queue.* It does, at 2 MB a connection, and the old test tried one connection.
- *That a stream's 16 KiB covers it.* A stream that has carried a batch takes about 23, most of it stacks. The charge stays, since 10,000 connections with a stream each must fit in a node of 4 GiB, and there the connection's own charge makes up for it.
