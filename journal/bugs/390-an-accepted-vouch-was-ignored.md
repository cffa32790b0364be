# 390. An accepted vouch was ignored

**How it showed.** `TestADeposedRegionTakesOverOnAnOperatorsWord` failed once. East was vouched for 0.2 s after it had power again. The word was accepted, but its shards went on waiting.

**Cause.** The leader's log shows that each shard began a second incarnation after the word. A replica that saw a waiting shard do that took it for a later loss of disks, and so used no earlier word. One start has two ways to a second incarnation:

- Every election begins one, though nothing is lost.
- A leader that is elected with its predecessor's Restart in its log proposes its own too. The first settled what it owed, so it served between the two. A directory could then record a word for a history that it had already ended.

The log does not say which it was. The second fits better, since no leader was seen before.

**Fix.** A shard that has not gone on goes by when its voters' processes were met (`noticeRestart` in `mirror/upkeep.go`). A leader does not serve until it has applied its own Restart (`publish` in `replica/group.go`).

**Tests.** `TestAVouchOutlastsAnElection` and `TestALeaderAppliesItsOwnRestartBeforeItLeads`. Every test of `replica` now fails if a leader serves before its Restart.

**How it was found.** A story that was not kept restarted a region with random delays, slow disks and pauses, and vouched at the first moment. Of 200 runs, one failed in the first way. With that mended, one of 2,500 failed in the second.

**A wrong guess.** We blamed a voter that compares logs late and asks for another Restart, and had the leader wait for it. No story failed without that, since such a voter is erased once the Restart is committed. It was dropped.

**What is left.** A word still does not cover a shard whose new history replaces one that the same directory had granted, if it comes before the directory has heard of the new one: the former machines might use it too. The status lists that wait, and `homeport recover` ends it. That is rule 2 of recovery, and breaks no promise.
