# 1053. A region that lacked a founder listed no wait

**How it showed.** All East's disks were empty, and a drained founder was off but still in `founders`. East listed no
wait and raised `link_down` on a sound link. `recover` ended with that alarm as its only reason.

**Cause.** A region on empty disks forms only with every founder, and said so only in its log. With no directory, nobody
had tried the link.

**Fix.** The node lists the wait `founders_missing`, with the names and both ways out, and raises no `link_down`.
`status` and `recover` show it.

**Not chosen.** A word that spares the founder. Starting it on an empty disk or changing `founders` is always possible,
and a word would leave the setting wrong for the next empty disk.

**Cost.** One more code of a wait.

**Test.** `TestARegionOnEmptyDisksNamesTheFounderThatItWaitsFor`.

**Found by** an independent test on real processes, made by a model.
