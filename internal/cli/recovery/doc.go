// Package recovery has the commands that get a region to take writes: init for a new cluster, failover and failback,
// and recover and vouch for a cluster that waits for an operator. operate/recovery makes the plans.
package recovery
