# Seeds that still fail

On `cfb5ca22`, 3 of 800 fresh seeds failed with regions of one cell, and 6 of 200 with several. The ranges began at
150671000000, 151671000000, 152671000000, 153671000000 and 160671000000. One failure was
[bug 975](../bugs/975-vouch-after-made-two-writers.md). The rest, and three from other runs, have since been traced.

151671100041 [has been traced](seeds-that-asked-too-much.md), and still fails.
