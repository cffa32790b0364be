// Package admin has the commands for the daily running of a cluster: its status, tenants, credentials, nodes, shards
// and upgrades.
package admin
