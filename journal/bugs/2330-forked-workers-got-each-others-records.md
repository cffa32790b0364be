# 2330. Forked workers got each other's records

**How it showed.** A program used the Python client and then forked, as gunicorn does with `--preload`. A worker's `get` returned another tenant's record, with no error.

**Cause.** The workers shared the parent's idle connection, and HTTP/1.1 pairs an answer with whoever reads first. Only a line in the README guarded against it.

**Fix.** Connections, turns, lookups and the lock belong to one process (`_process.py`), which each request checks by its id. A child drops its copies without a word to the node.
Two more forms went with it. A lock that another thread held at the fork stopped the child for ever. And a child's copy of a socket hid the parent's hang-up from the node, so the owner now shuts a socket down before it closes it.

**Cost.** A few calls of `getpid` for each request.

**Test.** `test_forked_workers_get_their_own_answers` and `test_a_fork_leaves_no_lock_held`, in `sdk/python/tests/test_sharing.py`.

**Found by** a model, testing on real processes.
