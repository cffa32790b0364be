# 52. One machine that could not reach the witness got its region deposed

**How it showed.** In a cut, the node that led East's directory lost its route to the witness. The other two still had theirs, but East lost its lease and was taken over.

**Cause.** Only the leader asks the witness, and nothing moved the leadership.

**Fix.** The nodes that hold the directory ping the witness, which now answers. Three pings without an answer are a handicap for leading the directory, so a node that has none takes the lead
(`replica/succession/succession.go`). If the witness is dead, all have the same handicap and nothing moves.

**Test.** `TestARegionKeepsItsLeaseInACutThoughOneMachineCannotReachTheWitness`.

**Cost.** The witness answers 24 pings a second. The handover takes about 3 s, so in a cut the lease may lapse for a moment first.

**Found by** an independent review of `cd3f5b49`.
