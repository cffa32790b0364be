# 2084. A scan is lost with a node that restarts

**Open.** It costs time, and gives no wrong answer.

**How it showed.** In a region of four nodes, `homeport verify` began as one was killed. The node was back within seconds, and the command still hung after 100 s.

**Cause,** as the simulator shows it. A node passes a digest to one that has the shard, and asks only once, since a scan may take ten minutes.
The question dies with that process. [The check of 2080](2080-a-summary-without-a-leader-hung.md) then finds the node up, and takes it to be scanning.

**Remedy.** Interrupt the command, and run it again.

**A fix** would give up a node's unanswered questions once it is heard from with another boot id.

**Test.** `TestAScanOutlastsTheRestartOfTheNodeThatWasAsked`, which is expected to fail.

**Found by** a model that crossed operators' commands with faults at random, on real processes.
