# 1421. `recover` misses a second directory

**How it showed.** East was founded twice. Three of its machines served, and three others ran a fenced directory of their own. `homeport recover` offered the word that
the former machines were off, which was false. It then stopped with "restarted on other disks", or reported success while `rival_founding` stayed.

**Cause.** `OneDirectory` knew a fenced directory only by a wait for a word. One that the other sites disown has no such wait.

**Fix.** It also counts a directory that has a leader and raises `rival_machines`. So `recover` refuses, and lists the nodes of each directory. Once the fenced ones are stopped, one run makes both regions well.

**Test.** `TestASecondDirectoryIsToldFromANodeThatHasOldNews`.

**Found by** an independent test, made by a model.
