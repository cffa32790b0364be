# 2591. A small read waited behind large pages

**How it showed.** While four `latest` lists of 1 MB crossed a link of 8 Mbit/s, a `latest` get of one byte took 3.8 s. It had the same token and tenant, and was sent to the same node.

**Cause.** A caller's further reads are not made while its answers wait for the network, since they could only add to those. But a small answer to the other region has a connection of its own.

**Fix.** A get from the other region is made at once, and is held only if its answer is 64 KiB or more. That answer is dropped meanwhile.

**Cost.** Such a large get is read twice. A small list still waits behind its caller's large ones, since to try it could cost a whole page.

**Test.** `TestASmallLatestReadDoesNotWaitBehindItsCallersLargeOnes`.

**Found by** a model, by reading.
