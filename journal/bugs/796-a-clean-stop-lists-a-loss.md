# 796. A clean stop of the whole cluster lists a loss

**How it showed.** After such a stop, as for an upgrade, the epochs rose, a possible loss was listed, and repeats under all earlier idempotency keys were refused.

**Cause.** The witness has restarted too, so nothing rules out that a region ran elsewhere meanwhile ([313](313-a-witness-on-an-old-disk-hid-a-successor.md)). The other region has restarted as well, and so could not say that the keys were young.

**Fix.** A key that was under 58 minutes old at the end of the stop cannot have been used again, and its repeat is answered (`wasYoungThroughout`).

**What no design can mend.** The listing and the raise stay. During the stop, copies of East's disks can take over on a false word, acknowledge writes, and be lost. That leaves every original disk and every machine's memory exactly as a harmless stop does. A mark of the clean stop does not help, since a copy may be older than the mark. So whatever lists nothing after the one hides the loss in the other. To avoid the listing, leave the witness running while the regions are stopped.

That run needs only one false word, `former_machines_off`: the other region and the witness are truly stopped. Past a witness that runs, copies also need a false `witness_stopped`, and must never reach it. Nothing is listed for that.

**Tests.** `TestAStopOfTheWholeClusterRefusesOnlyKeysThatGrewOld`, and `TestWhatEarlierReleasesStoredOpensWhole`.

**Found by** the project's own tests.
