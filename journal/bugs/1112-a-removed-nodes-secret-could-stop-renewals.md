# 1112. A removed node's secret could stop renewals

**How it showed.** By reading only. After a shrink, the remaining pods still mount the removed nodes' secrets. Deleting one would keep every renewed certificate from them.

**Cause.** A kubelet updates no file of a projected volume while a required source is missing.

**Fix.** The nodes' secrets are optional. A pod that lacks its own still does not start, since the sidecar's probe fails. This has not run on a real kubelet.

**Cost.** A pod's missing secret shows in the sidecar's log, and no longer as a failed mount.

**Test.** `TestNoPodRequiresAnotherNodesSecret`.

**Found by** an independent test of the clients, made by a model.
