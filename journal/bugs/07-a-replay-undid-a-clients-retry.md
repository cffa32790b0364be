# 07. A replay undid a client's retry

**How it showed.** A put was stranded. West replayed it and then deleted the record, and a second takeover stranded both. The put's client retried it in East and was answered. A replay of the delete, with no force, undid that.

**The cause.** The retry closed both the put's item and its stranded replay. The delete had overwritten that replay, and a write that remade what an item had overwritten was accepted before anything else was asked.

**The fix.** One rule, `mayFollow`, now looks at every item that a record's last write remade, and comes first. A client's retry may be followed only by later writes of the very branch that stranded it.

**The tests.** `TestAClientsRetryIsNotTakenForTheStrandedReplayOfItsWrite`, and [the model of the ledger](06-a-stranded-replay-undid-a-newer-write.md).

**What it cost.** A write that was stranded, retried and stranded again now makes the later items for its record conflict, where some were replayed without force.

**Found by** an independent review of `cd3f5b49`.
