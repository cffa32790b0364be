# 30. A restarted directory did not wait out its own nodes' leases

**How it showed.** West had taken over, and its directory came back on disks from before that. The machines of one of its shards were out of reach and still held the lease that it had given them.
It conceded to East within a second, and for the rest of that lease both regions acknowledged writes to one tenant.

**Cause.** A directory waited out its nodes' leases when it learned that it was deposed, but not when it might have forgotten that it was the survivor.

**Fix.** If the other region cannot rule out a takeover, a restarted directory stays unconfirmed for the longest lease, counted from when its leader began (`forgottenLeasesOver` in `lease/amend.go`). After a `vouch` it concedes nothing
for as long. If the other region holds a lease of its own, no takeover can be in effect, and there is no wait.
An epoch bump can now come seconds after the link is back, so a shard is not `settled` until both regions have raised its epochs.

**Test.** `TestARestartedDirectoryWaitsOutTheLeasesOfItsOwnNodes`, in `test/stories`.

**Cost.** After a power loss of both regions, or of one while the other has no lease, writes resume after 5.25 s and not after about one.

**Found by** an independent review of `cd3f5b49`.
