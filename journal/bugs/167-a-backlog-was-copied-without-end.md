# 167. A stuck replica's backlog was copied without end

**How it showed.** A simulated run never ended, and took over 16 GB. All three of West's stores failed their reads, so its replicas applied nothing while the other region went on sending. No answer was seen to be wrong.

**Cause.** A cut of the Raft log writes unapplied entries again, so that their segments can go. Once those entries came to more than a log usually keeps, each copy called for the next cut.
A repair holds the log's old files, so none was used again. A real disk would have filled until clients' writes were refused.

**Fix.** The log is cut only if that copies at most one segment's worth, or half of what it frees (`worthRetiring` in `replica/retire.go`). A segment with a gap is retired as before.

**Test.** `TestALargeBacklogIsNotCarriedForwardAgainAndAgain` in `replica`, where an idle node wrote 4.8 MB in five seconds to a log of 1 KiB segments.

**Cost.** While a replica is stuck, its node's log may keep about twice the backlog beyond its usual size.

**Tried first.** The count of segments called for no cut while the log was held, and carried bytes never counted as fresh. With both the seed passed, but still wrote a gigabyte of log.

**Found by** the simulator, with seed 1052000979 of `3c7f658e`.
