# 2531. Safe writes in a cut drove owned writes away

**How it showed.** A Python or TypeScript client in East listed one gateway for each region, and had safe writes under way as the link was cut. From 3 s into the cut it sent plain writes of East's own tenant only to West.
With a timeout of 2 s they failed as `owner_unreachable`, for 3.5 to 18 s. The Go client tells a held call from a silent node by its pings: under the same load none of its 120 writes failed, and the slowest took 19 ms.

**Cause.** Each write that the cut held counted as a silence of the lone address, so East was avoided. A call that West refused could go back only when a probe was due. The doomed safe writes used up the probes, and East's refusal of them restored no trust.

**Fix.**

- An unanswered attempt does not count against a lone address that has served another call since it began.
- `owner_unreachable` shows that the region which says it is sound, so that region is trusted.
- It also shows that only the other region can serve the call. If that is avoided, one call asks its `/readyz` at once.

We did not let every refused call go to an avoided owner. If that is frozen, each would wait out a silence there while the survivor took over. Nor did we excuse all silences of safe writes: a client that makes no others would never leave a frozen region.

**Cost.** When an owner freezes, one call waits up to 0.5 s more.

**Test.** `TestWritesThatAGatewayHoldsWhileItServesOthersAreNoSilence`, `TestARegionThatCannotReachTheOwnerIsSound` and `TestAnAvoidedOwnerIsAskedAsSoonAsACallNeedsIt`, in `test/clients`.

**Found by** a model, testing on real processes.
