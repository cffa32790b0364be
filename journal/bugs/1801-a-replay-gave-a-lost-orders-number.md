# 1801. A replay gave a lost order's number

**How it showed.** Seed 17000019. A leader was cut off with an order that it never committed, and its successor gave the same number to another. The successor's disks were lost, or went back. The first order was then committed, stranded and replayed, so two buyers had one number.

**Fix.** A Restart names the last Raft index that most voters had, and the listed loss keeps it. A numbered write keeps its own index. One that lies between that index and the Restart has the conflict `guard`.

**Not chosen.** Refusing every numbered write from before a possible loss would refuse them all after each power loss. Refusing those past the known commit index would refuse the last acknowledged ones. What only one of three sound disks has was never acknowledged.

**Test.** `TestAnOrderThatOnlyOneDiskHadIsNotReplayed`. The checker no longer excuses a replay.
