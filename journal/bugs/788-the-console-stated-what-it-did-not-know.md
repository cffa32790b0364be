# 788. The console stated what it did not know

**How it showed.** A fenced region was said to take a tenant's writes. In a cut the ledger showed an old "Current"
with no notice. A deleted tenant kept its Move button. One hung node showed both regions as unreachable.

**Cause.** Pages drew the last answer as if it were fresh, ignored `Homeport-Unconfirmed`, and took any failed request
for a region's silence.

**Fix.** Every answer carries that header's doubt to the page, and a kept answer says its age. A region is unreachable
only if this node says that the link is down, and takes writes only if it says that it serves. The ledger has a notice
from the moment that its region may be behind until it is read again in step.

**Cost.** None.

**Test.** `TestTheConsoleSaysWhatIsKnownOfTheCluster`, and case `a cut` of `TestTheLedgerShowsWhatADecisionWouldDo`.

**Found by** an independent test of the console, made by a model.
