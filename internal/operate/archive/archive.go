// Package archive moves tenants between a cluster and files: export and import, backup and restore.
//
// All four are ordinary clients. A restore or an import is new writes, under each tenant's present
// epoch, which replicate like any others; nothing of ownership is ever put back.
//
// The format is JSON lines: a tenant's own line, then one for each of its records.
//
//	{"tenant":"acme","home":"east","epoch":3,"seq":42,"max_bytes":1000000}
//	{"tenant":"acme","key":"order-1","value":{"crates": 12}}
//
// Documents keep their exact bytes. One that a line cannot hold as it is, because it has a line break
// or space around it, is given as a string, in "text" instead of "value".
package archive

import (
	"context"
	"sync"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Cluster is where tenants come from or go to.
type Cluster struct {
	Client *client.Client
	// Regions are those that may be asked.
	Regions []pb.Region
	// Term is the highest that a region had when a backup or an export began.
	Term uint64
	// Progress is given the totals as they grow.
	Progress func(Totals)
	// Warn is told of acknowledged writes that a backup or an export may lack.
	Warn func(string)
	// TempDir is where a large tenant waits, compressed, until all of it has been read. Empty means the system's.
	TempDir string
}

// Totals counts what has been done.
type Totals struct {
	Tenants int `json:"tenants"`
	// Records were read from the cluster, or written to it.
	Records int `json:"records"`
	// Deleted counts the records that a restore removed.
	Deleted int `json:"deleted,omitempty"`
	// LeftOut names the tenants that a backup or an export could not read.
	LeftOut []string `json:"left_out,omitempty"`
	// Skipped names the tenants that a restore passed over, because they were deleted after the backup.
	Skipped []string `json:"skipped,omitempty"`
	// Notes are those of a restore's Outlook.
	Notes []string `json:"notes,omitempty"`
	// Token is given by the restore of one tenant. A read without it may show what the tenant held before.
	Token string `json:"token,omitempty"`
	// Seqs is given by a restore to a time. It has the write that each tenant is now as of, by its name in the archive.
	Seqs map[string]uint64 `json:"seqs,omitempty"`
}

// counter adds up totals from many goroutines, and reports each sum.
type counter struct {
	mu       sync.Mutex
	totals   Totals
	progress func(Totals)
}

func (c *counter) add(more Totals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.totals.Tenants += more.Tenants
	c.totals.Records += more.Records
	c.totals.Deleted += more.Deleted
	c.progress(c.totals)
}

// send reports false if the context ended first.
func send[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
