# 2334. One frozen node failed a busy client's calls

**How it showed.** At some hundred writes a second, one frozen node of six failed hundreds of calls after 30 s, in Python and in TypeScript. In a cut, Python's local reads took 20 s. Beside 250 followers of the feed, each call waited for a long poll.

**Cause.** A call chose its node and then queued for a connection, so the whole queue went to the frozen node, 3 s for each hundred. Python had one queue for both regions and for long polls.

**Fix.** A call first gets a turn in its region, and then chooses the node. If the region has been given up meanwhile, it goes to the other. Each region has one lane for reads, one for writes, and one for what a cut holds. Long polls take no turn.
One call at a time, and not all of them, tries a region that is avoided. See [the decision](../decisions/the-client-owns-every-wait.md).

Two more forms: a caller that cancelled each call after a second never left a frozen node, since no attempt lasted long enough to find it silent. And two refusals during an election led straight back to the frozen node.
Silence now adds up across cancelled calls, and a node that was silent comes last for 30 s.

**Cost.** A client may have 300 connections to a region in Python and 384 in TypeScript, and one for each follower. More than 100 threads that read at once take turns.

**Test.** `TestOneFrozenNodeFailsNoCallOfACrowd` and `TestACutHoldsOnlyTheCallsThatNeedTheLink`, in `test/clients`.

**Found by** a model, testing on real processes.
