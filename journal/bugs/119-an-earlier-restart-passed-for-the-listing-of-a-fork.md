# 119. An earlier Restart passed for the listing of a fork

**How it showed.** On reports alone; no story of a cluster has reached it. A replica that has moved away, and has given up a rival history, asks its leader to list a possible loss, and stays until the leader's last restart ID changes. If the first answer came from a leader that had slept through the last Restart, that Restart passed for the one that was asked for. Its window could end before the rival's writes.

**Cause.** The replica believed any leader about which restart ID was the last.

**Fix.** It believes only a leader that a roll call has shown to have had no successor when it heard of the fork (`ledSinceFork` in `replica/rival.go`).

**Tests.** `TestOnlyALaterRestartIDListsTheForkOfAReplicaThatHasMovedAway`, and `TestALeaderAnswersForAForkOnlyAfterARollCall` for the leader's side.

**Cost.** Such a replica stays for one more round of questions. Reports have two more fields.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
