# 2060. Writes waited for a snapshot that was paced as background work

2027-01-10

A node came back on an old disk while another had just restarted, and both needed snapshots. The cores were full of clients' requests.
Each of four shards of about 3 MB then took 15 s, one after another, and the last took no write for a minute. No answer was wrong.
A model tester found it on real processes, as a cluster that did not return to full service under a flood.

A snapshot goes in small chunks, with rests, and gives way to clients. It hurried only in order to outrun the log. A group that has no second replica
commits nothing, so its log stands still, and the one snapshot that clients were waiting for was the slowest of all.

A snapshot is now overdue as a whole while no majority of its group's voters is caught up. Entries that are read back from the disk had such a rule already.
Their test, whether a follower could lead, would not do here: it is also false during a move between cells, which should stay paced.

On the simulator, with 25 ms for each step of a transfer, the wait fell from 224 s to 5.4 s (`TestAFollowerThatWritesWaitForIsSentItsSnapshotAtOnce`).
