# 170. Damage filed items that no loss explains

**How it showed.** Still open. In seeds 1053000453 and 1053000732 of `24f85233`, both with damaged disks, the ledger had an item of unknown outcome though no listed loss could have taken its write.

**Cause.** It has not been traced. It may be the cost of [bug 131's fix](131-an-entry-with-no-restart-id-was-judged-by-its-term.md), as what is left of [bug 165](165-a-torn-write-filed-refused-requests.md) is.

**Fix.** None has been tried.

**Test.** The two tests of items in `test/simulation/open_seeds_test.go` are expected to fail.

**Cost.** None yet.

**Found by** the simulator's random runs.
