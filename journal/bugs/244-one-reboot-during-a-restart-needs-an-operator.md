# 244. Between two sites, one reboot during a restart needs an operator

**How it showed.** With no witness, a region's processes restarted while one of its directory's machines rebooted. All came back, and nothing was lost. The region waited for `homeport recover`, and listed a possible loss.

**Cause.** The rebooted voter cannot show that no other has run elsewhere meanwhile, and no witness could say so instead. So the directory began a history (`mayHaveHadSuccessor` in `replica/absent.go`), and rule 2 applied.

**Fix.** A node that holds its lease says, in each answer to a probe, how long ago its directory last heard the other. A successor needs over 5 s before it can write.
So a process that started within 5 s of that has had no successor but one that the other region knows of, and begins no history (`lease/brief_restart.go`). The time is on the other region's clock, since a paused host stops its own.

It would be simpler to trust any peer that holds its lease. But that has not heard of a successor which was vouched for in a cut, and which may still be granting its own lease beside the missing voter.

**What still waits,** by rule 2: a process that starts later than that, while another voter is missing or has rebooted. And by rule 3, a directory most of whose processes were down for over 5 s lists a possible loss.

**Tests.** `TestBetweenTwoSitesOneRebootDuringARestartNeedsNobody` and `TestBetweenTwoSitesTwoFormerMachinesWaitForTheWord`, in `test/stories`.

**Found by** an independent review, and by a check on real processes.
