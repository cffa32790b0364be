// Package kubernetes renders the Helm chart, and plays what Kubernetes does to its pods. No Kubernetes takes part:
// each pod is a process in a mount namespace, with the chart's arguments, environment, volumes and probe.
//
// It needs Linux and bubblewrap. Without bubblewrap it is skipped, unless HOMEPORT_NEEDS_BUBBLEWRAP is set.
package kubernetes
