# Seeds that still fail

On `cfb5ca22`, 3 of 800 fresh seeds failed with regions of one cell, and 6 of 200 with several. The ranges began at
150671000000, 151671000000, 152671000000, 153671000000 and 160671000000. One failure was
[bug 975](../bugs/975-vouch-after-made-two-writers.md). The rest, and three from other runs, have since been traced.

151671100041 [has been traced](seeds-that-asked-too-much.md), and still fails.

**150672001097 fails on `68297487`, and has not been traced.** A commit with `resolves` is in force beside the retry of the write that
it resolves, against promise F16. The write was stranded at 44 s, and its retry was made at once. At 169 s, after copies of West's
nodes, a false `confirm_down` and rival takeovers, West still let a commit resolve the item.
