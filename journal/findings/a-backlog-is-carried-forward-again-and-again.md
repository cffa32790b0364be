# A stuck replica's backlog is carried forward again and again

This is not mended. No answer was seen to be wrong.

Seed 1052000979 of `3c7f658e` ran the simulator out of memory. All three of West's stores failed their reads, so its replicas applied nothing while the other region went on sending.
Their unapplied entries came to more than a Raft log usually keeps. Each cut of the log carried them forward (`retireSegments` in `replica/retire.go`), which called for the next cut.
The log's files are held during a repair, so none was used again, and the simulated disks have no bound.

On a real disk the files are let go before it fills (`holdsLog`), but clients' writes are refused first. The backlog must exceed six segments, which is about a fifth of the node's memory budget, or 192 MiB at most.

Two changes were tried: the count of segments calls for no cut while the log is held, and carried bytes never count as fresh. With both the seed passed, but still wrote a gigabyte of log, so they were left out.
