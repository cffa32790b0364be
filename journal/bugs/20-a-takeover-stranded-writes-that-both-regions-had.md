# 20. A region on old disks took over, and stranded writes that both regions had

**How it showed.** West came back on old disks, and East confirmed it and began to send again what it lacked. East then died. West took over by itself, and so cut off
writes that had been acknowledged as `both`. One run on real processes undid 545 of them.

**Cause.** A confirmed shard knew where its peer shard's log ended, and withheld reads until it had got there. But a takeover did not look at that, and wiped it.

**Fix.** A shard that was confirmed on unproved disks is *behind* until its inbox has reached that offset (`ShardState.Behind`). It does not follow its region's takeover until then, whether or not an operator
ordered it (`failover/decide.go`). It goes on with its own tenants, and the region's other shards take over as usual. When the other region returns, the entries arrive and the shard takes over with nothing of them stranded.
If that region is gone for good, `homeport vouch disks` ends the wait, and an alarm says so. The rule is the shard's and not the directory's, because a shard may be confirmed only after its region has decided.

**Tests.** `TestAShardThatIsBehindDoesNotStrandAWriteThatBothRegionsHad`, `TestAShardThatIsBehindTakesOverOnceItsDisksAreAllThatIsLeft` and `TestAShardThatOnlyLagsAfterARestartTakesOverByItself`, in `test/stories`.

**Cost.** If a region loses power, and the other dies before it has caught up again, the dead region's tenants in the shards that are behind wait for it or for an operator. That is so even if the disks were in fact current, since nothing shows it.
A restart on proved disks costs nothing. The shard's state has a new field, `forgot_nothing`; without it a shard counts as behind.

**Found by** an independent review of `cd3f5b49`.
