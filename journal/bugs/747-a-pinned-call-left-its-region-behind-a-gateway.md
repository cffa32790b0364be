# 747. A pinned call left its region behind a gateway

**How it showed.** With every node of East dead, `In(East).Put` through East's gateway was made in West.

**Cause.** The pin only chose the address, so the gateway went around East as for any request.

**Fix.** A call that may not leave its region carries `only_in` to a gateway, which obeys it. A gateway of an older
release gets no such call. Commands pin only for `--region`, and no longer because their file lists one region.

**Cost.** A pinned call to nodes of an older release waits until their routes have shown that they are not gateways.

**Test.** `TestOnlyAPinnedCallDiesWithItsRegion` and `TestANodeRefusesARequestForTheOtherRegionAlone`.

**Found by** an independent test of the clients, made by a model.
