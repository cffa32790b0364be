# 741. A creation succeeded during a deletion

This is [370](370-a-creation-got-a-condemned-tenant.md), which has the cause, the fix, its cost and the test.
