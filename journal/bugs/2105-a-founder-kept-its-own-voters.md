# 2105. A founder kept its own voters in another founding's group

**How it showed.** Seed 44018330050. A node never became ready. Its replica of the directory followed the leader and had all its entries, but named other voters. No answer was wrong, though two majorities of those lists need not have met.

**Cause.** Two voters had lost their replicas, and one founded the group again with a fourth node. Before it was elected, the third voter returned and led. Every founding begins with an entry of term 1 at index 1, which names the voters. Raft took the two for one, and the log had not been trimmed.

**Fix.** A founder asks for the report of any leader that it follows before it has led. If both go by a first entry, and those name other voters, it is erased (`foundedOtherVoters`).

**Test.** `TestAFounderOfOtherVotersDoesNotKeepThemInTheGroupThatItJoins`.

**Found by** the simulator, with a random seed.
