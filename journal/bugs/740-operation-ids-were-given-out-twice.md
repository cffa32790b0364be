# 740. Operation ids were given out twice

This is [371](371-old-disks-reused-an-operations-id.md), which has the cause, the fix and the test. Ids are nine characters longer.
