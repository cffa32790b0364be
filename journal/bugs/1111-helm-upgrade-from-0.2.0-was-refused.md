# 1111. `helm upgrade` from 0.2.0 was refused

**How it showed.** Kubernetes refused the nodes' StatefulSet, after the gateways had gone to the new release.

**Cause.** The fix of [774](774-the-chart-stopped-a-second-pod.md) set the strategy `OnDelete`. That forbids the field `rollingUpdate`, which Kubernetes had filled in for the old chart.

**Fix.** The chart sets the field to null, which is enough for Helm 3. Helm 4 applies on the server, where a null does not remove it. There the chart stops before anything is changed, and gives the one `kubectl patch` that is needed.

**Rejected.** A hook that patches needs a second image, and the right to change StatefulSets.

**Cost.** One more step with Helm 4, once.

**Test.** `TestAnUpgradeRemovesTheSettingsOfARollingUpdate`. The refusal needs an API server, so CI does not run it. Both were tried with Helm 3.19 and 4.2, on a control plane of Kubernetes 1.34 with no pods.

**Found by** an independent test of the clients, made by a model.
