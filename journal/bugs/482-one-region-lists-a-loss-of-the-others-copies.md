# 482. One region lists a loss of the other's copies

**How it shows.** Copies of East ran for six seconds at the originals' addresses, and were powered off. West then listed two possible losses that East still lacked 39 s later, at rest. No write was lost.

**Cause.** West's shards took the losses from the copies' hellos. Machines at one address are one peer, so West believed that the originals had them too. Neither side saw a reason to greet again.

**Fix.** A stream greets again if entries flow, although its last hello is ten seconds old and came from a shard that could send none (`heardACopy`).
No other run of the simulator's tests meets that condition.

**Found by** the simulator: seed 3044004767, which is kept. `TestALossThatOnlyACopyHasListedReachesTheOriginals` is its story.
