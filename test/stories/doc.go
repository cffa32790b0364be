// Package stories runs whole clusters of the real code on simulated machines, so that a failure repeats exactly.
//
// It has what more than one topic needs: the cluster, its faults, the operator, and common beginnings of stories.
// The stories are in its folders:
//
//	requests     reads, writes, tokens and the status, through the faults of one machine
//	ordering     reads of the latest write, snapshots, and numbers
//	retries      idempotency keys, over hours
//	mirroring    the link between the regions: cuts, lag, catching up and re-seeds
//	moves        planned changes of owner
//	takeovers    forced ones, the witness, and rivals
//	ledger       stranded writes and their replays
//	deletions    deleting a tenant, purging it, and using its name again
//	feed         the change feed
//	olddisks     power losses, old and empty disks, forks, and the operator's words
//	copies       machines that are replaced while they still run
//	damage       disks that give back wrong bytes, or none
//	health       nodes that are alive and of no use, and moves of replicas that get nowhere
//	budgets      full disks, memory and quotas
//	credentials  rotation and revocation
package stories
