# 793. Keys and tokens were exposed

**How it showed.** The link `/#token=TOKEN`, which the demo printed, left an admin's token in the browser's history.
On Kubernetes, each node could read the keys of all its region's nodes.

**Cause.** A browser records an address before a script can change it. A StatefulSet's pods share one template, and
a secret's name cannot depend on the pod's.

**Fix.** Such a link signs nobody in, and the demo prints the token apart from the address. In the chart only a sidecar
mounts the region's keys. It copies the pod's own folder to a volume in memory, which is all that the node mounts.

| Rejected | Why |
|---|---|
| `subPathExpr` | A running node would never see a renewed certificate |
| A StatefulSet for each node | Pods would get other names, and so other addresses and claims |

**Cost.** The token must be pasted, and each pod has a small second container.

**What stands.** The sidecar and the pod's machine have all the region's keys; ending that takes a driver that issues
them for each pod. That breaks no promise: any one node's key already allows everything, as
[security.md](../../docs/operations/security.md) says. Nor is it promised that a single certificate can be revoked, or that guesses
at a secret which its owner chose are slowed. The sidecar has run only in the test's stand-in for Kubernetes.

**Test.** `checkKeys` in `TestRoutineWorkOnPodsNeedsNobodyAndListsNoLoss`, and case `a token in a link` of
`TestTheConsoleSaysWhatIsKnownOfTheCluster`.

**Found by** the project, whose documents admitted it.
