# 11. A restore and an import missed a takeover that undid their work

**How it showed.** East took some commits of a restore during a cut, and died. The client carried on in West. The command exited 0, though thousands of records had their old values. An import did the same.

**Cause.** Both tools counted acknowledgements. Each was true, but a takeover then stranded the early ones.

**Fix.** Both keep each tenant's last token of every epoch and span, and a restore also keeps the token of the records that it found already right. After the last write, `confirm` in
`internal/operate/archive/owner.go` presents each token to the tenant's owner in a quorum read. A stranded or lost one fails the command, which names the tenant, and running it again finishes the work.
If the failover term rises meanwhile, all are presented again.

**Test.** `TestWorkThatATakeoverUndidIsNotReportedAsDone`, in `test/commands`.

**Cost.** One or two quorum reads for each tenant at the end, 256 tenants at a time, and a few tokens of memory for each.

**Not chosen.** Making every commit `both` would need no check, but then nothing could be restored during a cut.

**Later.** A takeover after the command had ended could still strand part of its work, and leave a tenant half restored. The command now ends only once the other region has each tenant's last write and its quota, or the owner has taken that region over (`awaitCrossing`). In a cut it does the work, waits as long as a takeover may take, and fails. That costs one more read for each tenant. `restore-in-a-cut.txtar` had asserted the success.

**Found by** an independent review of `cd3f5b49`.
