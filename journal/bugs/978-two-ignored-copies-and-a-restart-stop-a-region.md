# 978. Two ignored copies and a restart stop a region

**How it showed.** Copies of two nodes ran beside the originals, and `duplicate_node` said that they were ignored. The third node restarted, and East was fenced until the copies were stopped and `recover` was run. No write was lost.

**Cause.** Each node judged a duplicate by what it had itself just heard. One that had restarted, been drained, or lost touch with the originals, recorded the copies' later disks, and its records then outdated the originals everywhere.
A new controller had the same flaw: it gave a name's session to whichever process greeted it first.

**Fix.** A peer that hears the original tells the duplicate, whose heartbeats say so for a second. Nobody records its disk meanwhile.
Each node also saves where it last heard each peer, and another disk at another address must call for 2 s before it is heard (`replica/duplicate.go`).
A node that has saved no address for a peer goes by where it would call that peer.
A controller refuses a process whose name its own node has, or hears elsewhere (`runsElsewhere`).

**Cost.** A node that comes back at another address, on an unproved disk, is heard 2 s later. It also waits for as long as any peer that it reaches hears the former process.

**An attempt that failed.** The first fix saved no addresses, and had only a node that had just started distrust a known duplicate. Its stories passed, but on real processes the case broke in 7 runs of 8:
a drained node, or the other copy, recorded a copy before anybody had told it.

**A hole in the fix,** found by a second reader. Copies of added nodes found each other through hints, and stopped calling the originals. A cut between those and the third node then left nobody to tell them.
A duplicate now goes on calling whoever told it (`TestCopiesThatHaveFoundEachOtherStayIgnoredInACut`).

**Two more holes, closed at level 5.** A node on an empty disk knows only the founders' addresses, so the copy of an added node took the name if the two met first.
But the copy knows from its own cluster map that it runs elsewhere, and now says that it is a duplicate for its first 2 s (`TestAnEmptyNodeIgnoresCopiesOfAddedNodes`). Peers with disks made it wait that long already.

Copies of two added nodes also took the names if they started while the third node was cut from the originals (4 of 4 runs on real processes, with no write lost). They found each other by the third's hints, and never called an original.
A process that has moved now also calls each peer where that last ran (`TestCopiesThatRestartInACutStayIgnored`). It does so only while some peer runs that has not moved, or a copy of a whole region would call its originals.
To save who had told a copy was rejected, since one that starts for the first time has been told by nobody. Both fixes were tried only in simulation.

**What remains.** A copy still takes the place of an original that no peer within its reach has heard for 2 s, since that is how a machine is replaced. If that befalls two nodes, the region asks for `recover`, as after any replacement of two.

**Tests.** `TestAnEmptyNodeIgnoresCopiesThatRestartWithIt`, `TestARestartBesideTwoIgnoredCopiesStopsNothing`, `TestEveryNodeRestartsBesideIgnoredCopies`, `TestCopiesThatStartBesideANodeWhichMissesTheOriginalsAreIgnored` and `TestANewControllerIgnoresTheCopiesThatItsNodeIgnores`.

**Found by** an independent test of the core, made by a model.
