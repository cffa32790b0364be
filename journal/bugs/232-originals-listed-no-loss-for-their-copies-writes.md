# 232. Originals listed no loss for what their copies had written

**How it showed.** West's machines were cut off, and West went on from copies of their disks. The copies were then lost, and so were East's disks. The originals were recovered.
The copies' writes were gone, and their tokens said `lost`, but no possible loss was listed for West's log.

**Cause.** A shard that had run all along only had to meet its peer shard again. An empty peer cannot tell it that it had a successor. Only the directory knew, from the witness.

**Fix.** When a directory begins a history because it was retired, each of its shards begins one too, and so lists a possible loss (`hasMissedWrites` in `lease/grantor.go`).

**What is left.** Only the directory's leader knows why the history began. If it is replaced in the few seconds before the shards have claimed their grants, they list nothing, as before.
Nor do they if the witness has forgotten the successor too, or there is none. The other region's log then still has a possible loss.

**Test.** `TestOriginalsListTheLossOfWhatTheirCopiesWrote`.

**Cost.** A possible loss is listed even if the successor wrote nothing.

**Found by** the simulator's copies: seed 3000023210.
