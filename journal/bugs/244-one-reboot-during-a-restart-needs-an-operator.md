# 244. Between two sites, one reboot during a restart needs an operator

**Open.** It costs time, and no right answer.

**How it shows.** With no witness, a region's processes restart while one of its directory's machines reboots. All come back, and nothing is lost. The region waits for `homeport recover`, and lists a possible loss.

**The cause.** The rebooted voter cannot show that no other has run elsewhere meanwhile, and no witness can say so instead. So the directory begins a history (`mayHaveHadSuccessor` in `replica/absent.go`), and rule 2 applies.

**Why it stays.** A fix would loosen that rule, which guards against [bug 3](03-a-former-folder-passed-for-current.md).

**The test** is `TestBetweenTwoSitesOneRebootDuringARestartNeedsNobody` in `test/stories`, which is marked.

**Found by** an independent review, and by a check on real processes.
