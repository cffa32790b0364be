# 124. Processes that return seconds apart count as a possible loss

**The last fix.** [A lease is given to a history](../decisions/a-lease-is-given-to-a-history.md). The directory knows whether a shard has had a successor, and the witness whether the directory has, so neither suspects a loss. `TestProcessesThatRestartSecondsApartWithTheLinkUpListNoLoss` passes. Between two sites, the other region rules a successor out after a brief restart ([bug 244](244-one-reboot-during-a-restart-needs-an-operator.md)), and `TestProcessesThatRestartSecondsApartBetweenTwoSitesListNoLoss` passes. At first the 3 s wait for the latecomer counted as downtime, so a first process that took 1.5 s still listed a loss (`TestTheWaitForALatecomerIsNoDowntime`). Downtime now ends when the voters meet. The rest of this page is what came before.

**How it showed.** In a cut, two processes of a shard were stopped on machines that stayed up, and started 5 s apart. The region listed a possible loss, and waited for `vouch region` or the heal.
Promise D14 says that it goes on by itself, and lists no loss.

**Cause.** It is the price of [bug 3's fix](03-a-former-folder-passed-for-current.md). The first process waited 3 s for the second, and then could not rule out that it had itself run on another machine meanwhile.

**Fix.** To go on with that suspicion gains no write in a cut, since only the other region or an operator can then let the shard write. So the replica goes on waiting for the silent voter (`shouldLinger` in `replica/absent.go`).
If that returns with its proof, nothing is suspected. The replica stops waiting, and suspects a loss as before, when the other region is heard, when its own decides on a takeover, or on `vouch region` or `vouch disks`.
Every node is told of those orders, since the directory that must record them may be waiting too. For the same reason they, and a failover, are no longer sent to a leader of the directory that has fallen silent.
The rule only delays a comparison. No proof has changed, and none rests on a clock.

At first a survivor never waited, so that no takeover was held up, and it then needed an operator. But a shard that suspects a loss neither writes nor takes over while the other region is silent.
So it now waits too, unless the takeover was decided after its process started.

**Tests.** `TestProcessesThatRestartSecondsApartInACutNeedNoOperator`, `TestProcessesOfASurvivorThatRestartSecondsApartNeedNoOperator` and `TestTheWaitForADeadMachineInACutEnds`, in `test/stories`.

**Cost.** While it waits, the group has no leader. If it is the directory, it records nothing, such as a change of credentials. The status names the missing node and `vouch disks`, after which it asks for `vouch region`; the latter alone does too.
Nodes have one more question for each other.

**What that left open.** With the link up, the shard goes on after 3 s, at the cost of a needless alarm and an epoch bump. A longer wait only moves the limit, and holds up every restart beside a machine that is really dead.
`TestProcessesThatRestartSecondsApartWithTheLinkUpListNoLoss` was expected to fail. A replica also waits no longer than `vouch-after`.
The wait must have that end. Until the second process returns, the first sees just what a former machine sees beside a dead one, which may lack a write. It must then go on with no operator, and raise its epochs before it writes.
The latecomer's proof could withdraw the alarm afterwards, but not the bump, and only if it could be shown to cover every restart in between. That was not tried: a wrong withdrawal would hide a real loss.

**The last form.** A latecomer that came while the others still waited for it was counted in the downtime. That now ends when a majority has met, and the others tell the latecomer when that was, since it may lead
(`replica/uptime_mark.go`, `TestALatecomerThatIsStillAwaitedAddsNoDowntime`).

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
