# 2450. A definition that only lost disks had does not return with them

**Open.** It takes the loss of both regions' disks, or of a survivor's that had defined the index alone. The loss is listed. When a disk returns, its writes and quotas are recovered, but its indexes are not.

Seed 1008000002 showed a second form: the definitions of a survivor whose side `recover --keep` gives up are gone too, though its writes are filed.

**Cause.** `indexKind.recover` sets nothing aside.

**Why it is not fixed.** The way was read, and not built. A returning disk could hand over [decisions](../decisions/index-requests.md). But each of three disks may return at any time, and nothing lasting records a
deletion that was made in between, so the second would bring back an expiring index that a client had deleted. That is worse. A fix needs a lasting decision for each name, as a quota has.

**Test.** `TestADefinitionThatOnlyLostDisksHadReturnsWithThem` and `TestTheIndexesOfASideThatIsGivenUpAreDefinedAgain`, which are marked.

**Found by** a model, by reading.
