# 2084. A scan is lost with a node that restarts

**How it showed.** In a region of four nodes, `homeport verify` began as one was killed. The node was back within seconds, and the command still hung after 100 s.

**Cause,** as the simulator shows it. A node passes a digest to one that has the shard, and asks only once, since a scan may take ten minutes.
The question dies with that process. [The check of 2080](2080-a-summary-without-a-leader-hung.md) then finds the node up, and takes it to be scanning.

**Fix.** The node that has a scan [reports on it](../decisions/reports-on-reads.md) every 5 s, and the asker tries again after 12.5 s of silence. That covers a lost question or answer too. It needs level 5.

**Cost.** A node that is frozen for longer may make the scan twice.

**Test.** `TestAScanOutlastsTheRestartOfTheNodeThatWasAsked` and `TestAScanOutlastsTheLossOfItsQuestionOrItsAnswer`.

**Found by** a model that crossed operators' commands with faults at random, on real processes.
