# 11. A restore and an import missed a takeover that undid their work

**How it showed.** East took some commits of a restore during a cut, and died. The client carried on in West. The command exited 0, though thousands of records had their old values. An import did the same.

**Cause.** Both tools counted acknowledgements. Each was true, but a takeover then stranded the early ones.

**Fix.** Both keep each tenant's last token of every epoch and span, and a restore also keeps the token of the records that it found already right. After the last write, `confirm` in
`internal/operate/archive/owner.go` presents each token to the tenant's owner in a quorum read. A stranded or lost one fails the command, which names the tenant, and running it again finishes the work.
If the failover term rises meanwhile, all are presented again.

**Test.** `TestWorkThatATakeoverUndidIsNotReportedAsDone`, in `test/commands`.

**Cost.** One or two quorum reads for each tenant at the end, 256 tenants at a time, and a few tokens of memory for each.

**Not chosen.** Making every commit `both` would need no check, but then nothing could be restored during a cut. So a takeover after the command has ended can still strand its writes. They go to the ledger, like any others.

**Found by** an independent review of `cd3f5b49`.
