# 784. The console hid an alarm

**How it showed.** After two regions had written the same tenants, the overview did not list `writers_overlapped`. A
region's alarms also left the page when it stopped answering.

**Cause.** To avoid repeating the ledger's count, the page dropped every alarm whose text named `homeport stranded`.

**Fix.** It filters nothing. A silent region's alarms stay, as what it last said.

**Cost.** Some alarms repeat the heading.

**Test.** `TestTheConsoleSaysWhatIsKnownOfTheCluster`, case `every alarm`.

**Found by** an independent test of the console, made by a model.
