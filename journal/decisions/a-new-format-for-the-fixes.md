# A new format for the fixes

2027-01-05

The fixes of [the bugs](../README.md#bugs) changed heartbeats, lease messages and several commands of the Raft log. No version has been tagged, so they have no feature level. The wire format rose from 3 to 4, and the disk format from 10 to 11.
The fixes after `892b8bf3` raised them again, to 5 and 12: a takeover or a creation in an old log would now give other epochs.
Those after `645dc4d9` raised them to 6 and 13: an old takeover would now make a survivor refuse some repeats, and some entries of the outbox would have other bytes.
Those after `990b1164` raised them to 7 and 14. A tester had shown that a node of that commit, in a rolling upgrade, made a replay that the others refused.
Those after `ab67e848` raised them to 8 and 15. [Commits that shared 7 and 14 could not be mixed](../bugs/180-two-builds-of-one-format-applied-a-log-differently.md).
The fixes from bug 185 to bug 210 changed commands and messages again, and the last of them raised the formats to 9 and 16.
A node refuses a peer or a data folder of an earlier format, says why, and changes nothing in the folder.

**Why the old folders are not converted.** Each fix only added fields, so the records of an old folder can be read, and its page says so. Its Raft log is the trouble. A restart applies the log again from the last checkpoint, and some
commands now have other outcomes: a replay that was acknowledged may be refused, and a tick expires other idempotency keys. Replicas make their checkpoints at different places, so they could also come to differ.
A conversion would be safe only on a cluster that was idle and fully checkpointed in both regions, and one node cannot know that.

**The cost.** A cluster of any earlier format moves by `homeport backup` with its own binary, and `homeport restore` into a new cluster. That carries tenants and records. Resolve the ledger first, and make credentials and quotas again.
`test/upgrade` keeps its assertions, and starts from a commit that has the new formats.

**What is left.** The code that reads records compressed with [a dictionary](../bugs/01-dictionaries-of-one-name.md), and other code for fields that old folders lack, can no longer be reached from a folder that a node accepts. It can be deleted.
