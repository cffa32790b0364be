# 168. Sweeps of an unreadable store never rested

**How it showed.** In the run of [bug 167](167-a-backlog-was-copied-without-end.md), a node logged "files of the store are damaged" every 2 ms, and wrote and deleted thousands of segments.

**Cause.** Its disk took writes and refused reads. A sweep wrote new segments, the next scrub could not read them, and that called for another sweep at once.

**Fix.** Of several steps of a scrub that fail in a row, only the first is followed by a sweep at once. The others wait for the node's next look at its disk (`Compact` in `segments/compact.go`).
Nothing is taken for sound any sooner than before.

**Test.** `TestCompactionRestsOnADiskThatTakesWritesAndRefusesReads` in `segments`.

**Cost.** Damage that a scrub finds just after other damage may be listed a second later. A disk that goes on refusing reads is still swept about once a second, until it recovers or is replaced. That was left as it is: in 600 such sweeps the store gained no file and lost nothing, and each wrote only about half of its 93 KB again.

**Found by** the simulator, with seed 1052000979 of `3c7f658e`.
