# 79. Rivals whose directories could not talk took over in turn without end

**How it showed.** Each region had taken over on a false `--confirm-down`. The link was then mended for the machines of a shard, but not for those of the directories. The shard's tenants changed owner every few seconds, and each change could strand writes.

**Cause.** A survivor that finds a shard in a rival's term takes over again if the rival is dead. It judged that by the silence of the rival's directory alone.

**Fix.** A node's answer to a probe says whether it holds a lease, and each node passes that on to its directory's leader. A survivor does not take over again while any node of the other region is known to hold one (`mustRetake` in `lease/takeover.go`).
A rival whose directory has died loses its lease, and is taken over as before.

**Test.** `TestRivalsWhoseDirectoriesCannotTalkDoNotTakeOverInTurn`, in `test/stories`.

**Cost.** A rival whose directory dies while its other nodes run is taken over up to one lease later. Two messages each have one more flag.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
