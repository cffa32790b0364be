# 707. `recover` took a region that it had not asked for dead

**How it showed.** In a plain cut between two sites, `recover --region east --yes` had East take over, and both regions wrote.

**Cause.** A region with no status was dead, whether it had been silent, had answered with an error, or had not been asked.

**Fix.** It is dead only if it was asked, and none of its addresses says anything (`readBothRegions`). Otherwise no word is given while the link is down.

**Cost.** A takeover by `recover` needs a cluster's file that lists both regions, and no `--region`.

**Test.** `TestOnlyARegionThatWasAskedInVainIsTakenForDead`, and `recover.txtar`.

**Found by** a review of the code, made by a model.
