# 1961. A Python script that ended left its cluster running

**How it showed.** A script that raised an error before `cluster.close()`, as the tutorial's might, left the link and the witness running for good. No release had this.

**Cause.** Python's exit removed the temporary folder before `homeport local up` saw its input close. That folder lists the processes to stop.

**Fix.** `LocalCluster` closes itself at exit, before the folder goes.

**Test.** `test_a_script_that_fails_leaves_no_process`.

**Found by** a trial on real processes.
