# 1421. `recover` misses a second directory

**Open,** with no marked test.

**How it shows.** East was founded twice. Three of its machines serve, and three others run a fenced directory of their own. `homeport recover` offers the word that
the former machines are off, which is false. It then stops with "restarted on other disks", or reports success while `rival_founding` stays.

**Cause.** The planner's `OneDirectory` does not see the fenced directory. It is not [bug 1240](1240-recover-takes-its-own-word-for-other-disks.md), which ends with the same message.

**A remedy that is not built.** Notice that directory, and name the nodes to stop.

**Found by** an independent test, made by a model.
