# 774. The chart's update stopped a second pod

**How it showed.** With one pod unready, `helm upgrade` stopped another, and the region lost its majority. It was seen on a control plane of Kubernetes 1.34.

**Cause.** Under `podManagementPolicy: Parallel`, a rolling update does not wait for pods that it has yet to reach.

**Fix.** The update strategy is `OnDelete`, and pods are replaced by eviction, which obeys the disruption budget. This has not run on a real Kubernetes.

**Rejected.** `OrderedReady` never starts a region, since its first node is not ready alone. A StatefulSet's `maxUnavailable` is behind a feature gate that is [off by default](https://github.com/kubernetes/kubernetes/pull/137904).

**Cost.** An upgrade has one more step.

**Test.** `TestOnlyTheDisruptionBudgetLetsANodeBeReplaced`.

**Found by** an independent test of situations from other systems' public reports, made by a model.
