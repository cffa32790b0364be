# 1116. The receiver's planned stop cut a large write

**How it showed.** A `both` commit of 4 MB was crossing a link of 4 Mbit/s. The receiving leader got SIGTERM after 7 s, and the write ended unknown. In the simulator it also did when the lead went back to a restarted node, in either region.

**Cause.** Since [1052](1052-the-owners-planned-stop-cut-a-large-write.md) a node that stops keeps its lead for its own requests. The receiver has none, only an entry that is arriving, and its successor is sent that from the start.

**Fix.** A node that stops also keeps its lead while an entry has been arriving for over a second, until it is applied (`mirror/arriving.go`). It tells the other region, which starts no more large `both` writes for it. The lead's return to the first of a placement also waits for such entries and requests.

**Cost.** The handover can begin 20 s later, and the return 40 s later. A large `both` write that comes during the stop may be refused, with nothing applied. The return, which is no part of the stop, refuses nothing. If such writes leave no break in 40 s, it cuts one short as any change of leader does.

**Test.** `TestAPlannedStopOfTheReceivingLeaderLeavesNoLargeWriteInDoubt` and `TestALeadThatReturnsAfterAPlannedStopLeavesNoLargeWriteInDoubt`.

**Found by** an independent test of the clients, made by a model.
