# 2615. An abandoned log loses overwritten puts

**Open.** No design avoids it while a survivor takes writes on a disk of bounded size.

**How it shows.** A survivor passes `--log-budget` and abandons its log. An operator then keeps the other side of a fork. The ledger gets the last put of each record, and none that was overwritten.

**Why it stays.** A client can overwrite one record for as long as the outage lasts. To keep every version needs room without bound, and the budget says how much there is. The only other course is to refuse
all writes once it is spent, in every long outage, for the sake of a later choice against that region. A larger `--log-budget` keeps more.

**Deletes are filed.** [The finding](../findings/six-seeds-with-copies.md#what-is-left) counted them as lost too. A list of the side's records shows each delete of a record that the kept side has. So forcing the items gives the records that
the abandoned side had at its end. The checker's `givenUpWithoutLog` stays for the overwritten puts.

**Tests.** `TestTheDeletesOfASideThatAbandonedItsLogAreFiled`, and `TestTheOverwrittenPutsOfASideThatAbandonedItsLogAreFiled`, marked.

**Found by** the simulator, with seed 1008000002.
