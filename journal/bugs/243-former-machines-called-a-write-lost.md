# 243. Former machines called a write of their successors lost

**How it showed.** East's machines were cut off, and East went on from copies. Just after the heal a former machine answered `lost` to a read with the token of a write that was in force.

**The cause.** A leader said `lost` for a token that it did not know whenever its stream flowed. What the cut had held back made the stream seem to flow.

**The fix.** It also needs its part of the lease (`hasWholeLog` in `router/inquiry.go`). Without that, the read is answered as if the write had yet to arrive.

**The test** is `TestFormerMachinesCallNoWriteOfTheirSuccessorsLost` in `test/stories`.

**Found by** an independent check on real processes.
