# 759. `recover` never ended for a lone region at new addresses

**How it showed.** It took over three times, and East stayed fenced.

**Cause.** As in [758](758-no-takeover-worked-after-an-unseen-drain.md), for a directory that also waited to be confirmed.

**Fix.** The same.

**Test.** `TestRecoverEndsForARegionThatIsAloneAtNewAddresses`.

**Found by** an independent test of the tools, made by a model.
