# 792. A takeover on old disks revived a secret

**How it showed.** Both regions had revoked a secret. West died, and East came back on disks from before that. After
`vouch disks` and a failover, all on true words, East honoured the secret.

**Cause.** [Bug 152](152-a-failover-locked-applications-out.md) let a survivor's word for its disks count for its
credentials. But that word is true of old disks that are all that is left.

**Fix.** It no longer counts. Such a survivor lists `tokens_refused`, and honours only the bootstrap token, until it
hears the other region or gets the new word `vouch credentials`. That says that its list lacks no revocation, which an
operator can make true by revoking again first. The word writes the document that catching up writes, so it outlives a
change of leader and ends with the next restart on unproved disks. `recover` shows it as an assumption of its own.
`vouch region` still counts, since it says that the disks are current.

**Rejected.** To refuse until contact, with no word, would lock every application out for as long as a region is dead.

**Cost.** One more word. A script that gives `vouch disks` and `failover` must add it.

**What stands.** A false word revives a secret, as any false word may do harm, and `recover --yes` gives this one
unchecked, like the others. A `provisional` revocation binds only its own region, and its answer says so. If every disk
that had a revocation goes back to an older state, the cluster is just as if nobody had revoked it, so no design could
keep it. The regions then list a possible loss, whose runbook says to revoke again.

**Test.** `TestATakeoverOnOldDisksRevivesNoSecret`. The two tests of bug 152 now give the new word.

**Found by** the project, whose documents admitted it.
