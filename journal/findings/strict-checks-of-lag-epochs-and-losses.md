# Strict checks of lag, epochs and losses

Three allowances in the tests were wider than their reasons. Narrowing them found [bug 1061](../bugs/1061-a-lapse-that-the-witness-ended-listed-no-loss.md).

## Lag after a loss of disks

**The allowance.** The simulator owed no lag for a write that was first sent before a loss of disks, even if it was applied afterwards. After copies and a loss, it owed none of that region's writes for the rest of the run.

**Its reason.** A lost write never crosses the link. That is a loss, and not lag.

**Now** the run looks at the leaders' logs every 20 ms (`test/simulation/lag_owed.go`). A status may leave a write out only if all of these hold:

- The writer's region has lost disks, or was given up.
- One of its leaders was without the write, at or after the time that the status claims. A leader that Raft had replaced does not count.
- The side that made the write makes no further one, except on a false word, or once a takeover or an epoch bump has brought it back (seed 3044002590).

`TestLagMayLeaveOutOnlyAWriteThatItsOwnLogWentOnWithout` plants four untrue statuses, each after copies and a loss. 650 fresh seeds showed no fault of the system's. Three failed a first form of the last rule, which dated a frozen node's status from the start of its call. They pass on the same nodes' code with the present form.

**Seed 153670910045** was the checker's fault. East's nodes were frozen for 17 s of a status call. Their copies caught up meanwhile, answered the survey, and were powered off before the call ended. So the region did have the write, but the checker looked only at the call's two ends. It now looks throughout, and that test has the case.

## Epochs after a wrong date

**The allowance.** No story demanded that epochs rise again after a recovery whose date was too early. [Bug 742](../bugs/742-an-order-with-no-date-let-epochs-fall.md) had ended the part about orders with no date.

**Its reason.** If every disk that knew a generation is lost, only a date can pass it. The other region's return brings no news of a takeover that it never saw. Release 0.1.0 passed that with a margin of 10¹³, but a margin that passes every date would take epochs past 2⁵³ by its second use.

**Now** `test/stories/olddisks/wrong_date_test.go` demands higher epochs as soon as that reason ends: a region that remembers returns, the lost disks are found, or a later recovery has the right date. All passed, and a planted bug fails the first. The alarm `epochs_unproved` had said that any meeting mends a wrong date, and no longer does.

**Not built:** raising to the nodes' calendars when the regions meet. Calendars that are ahead would then spoil right dates in every cluster, and not only [under `vouch-after`](../bugs/1060-vouch-after-let-epochs-fall.md).

## Losses that are listed though nothing was lost

**The allowance.** Two stories came to demand a listed loss after a stop of the whole cluster. A third came to expect one for a lapse of the lease, though the witness had run throughout.

**Its reason.** Each has a twin that leaves every machine the same, and does lose a write. [Bug 796](../bugs/796-a-clean-stop-lists-a-loss.md) argued that for the stop, but no test showed either.

**Now** `test/stories/copies/untold_successor_test.go` has both twins, and each demands a window that has the lost write's offset and time. The second failed, in two ways: that is bug 1061. After a harmless stop, no window may reach back to a write from 10 s before it. Five planted bugs show these checks.
