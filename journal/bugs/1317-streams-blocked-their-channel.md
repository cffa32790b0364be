# 1317. Streams of the feed blocked their channel

**How it showed.** A stock gRPC client followed 300 tenants on one channel. 44 streams and every later call waited without a word.

**Cause.** A connection took 256 calls at once, and a client holds back any more. Streams that never end could take them all.

**Fix.** A connection takes 320 calls, of which 256 may be streams or long polls. A further one of those is `overloaded`, and
the refusal says what to do.

**Not done.** A higher limit would only move the hang. It would also let one channel's burst of calls, at 32 KiB each, fill a
small node's memory for connections. To refuse every call beyond the limit would fail bursts that now wait a moment in their client.

**Test.** `TestCallsThatLastLeaveRoomOnTheirConnection`.

**Found by** a model that used the product as its documents say.
