package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/system/userfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func backupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save every tenant's records and quota to a file, while traffic goes on",
		Long: `Replication copies a bad delete as faithfully as anything else; a backup is the way back. Each tenant is
saved as it was after one of its writes, with all that was acknowledged before the backup began. The
file is compressed and checksummed, and appears only once it is whole. It is not encrypted, and has
neither the ledger nor the credentials. For "-", the backup is written to standard output.

A tenant that cannot be read is named, and the command fails, but only after saving the others. Such a
backup replaces no file: it is then saved as FILE.incomplete, or FILE.incomplete.2 and so on.`,
		Example: "  homeport backup monday.backup\n  homeport backup acme.backup --tenant acme --region west\n" +
			"  homeport backup - | gpg --encrypt --recipient ops > monday.backup.gpg",
		Args: cobra.ExactArgs(1),
	}
	var tenants []string
	tenantsFlag(command, &tenants)
	return remote(command, func(s *session, args []string) error {
		cluster, err := s.source()
		if err != nil {
			return err
		}
		return s.backUp(cluster, args[0], tenants)
	})
}

func (s *session) backUp(cluster archive.Cluster, path string, tenants []string) error {
	if path == "-" || userfile.IsStdout(path) {
		return s.backUpToOutput(cluster, tenants)
	}
	var totals archive.Totals
	var leftOut error
	dir, _ := userfile.Place(path)
	cluster.TempDir = dir
	saved := &userfile.Elsewhere{Path: path}
	err := userfile.Write(path, 0o600, func(to io.Writer) (err error) {
		totals, err = cluster.Backup(s.ctx, to, tenants)
		if !errors.Is(err, archive.ErrLeftOut) {
			return err
		}
		leftOut = err
		if _, replaces := userfile.Place(path); replaces { // That backup may be all that is left of those tenants.
			saved.Path = filepath.Join(dir, filepath.Base(path)+".incomplete")
			return saved
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	s.result(totals, "Saved %s in %s.", describeTotals(totals), saved.Path)
	return leftOut
}

func (s *session) backUpToOutput(cluster archive.Cluster, tenants []string) error {
	totals, err := cluster.Backup(s.ctx, s.out, tenants)
	err = cmp.Or(s.flush(), err)
	if err != nil && !errors.Is(err, archive.ErrLeftOut) {
		return fmt.Errorf("the backup is incomplete, and cannot be restored: %w", err)
	}
	s.note("Saved %s.", describeTotals(totals))
	return err
}

func (s *session) archive() archive.Cluster {
	progress := s.progress()
	return archive.Cluster{
		Client: s.client, Regions: s.regions, Progress: func(t archive.Totals) { progress("%s", describeTotals(t)) },
		Warn: func(warning string) { s.note("Warning: %s.", warning) },
	}
}

// source leaves out a region that does not serve, and says if that makes what is read old.
func (s *session) source() (archive.Cluster, error) {
	began := time.Now()
	answers := askEach(s, func(c *client.Client, ctx context.Context) (*pb.StatusResponse, error) {
		return c.Status(ctx, &pb.StatusRequest{})
	})
	cluster := s.archive()
	cluster.Regions = nil
	var only *pb.StatusResponse
	for _, a := range answers {
		cluster.Term = max(cluster.Term, a.value.GetTerm())
		if a.value.GetState() == "serving" {
			cluster.Regions, only = append(cluster.Regions, a.region), a.value
		}
	}
	switch {
	case only == nil && failures(answers) != nil:
		return cluster, failures(answers)
	case only == nil:
		s.note("Warning: no region is serving. What is read may be old, or may turn out to be stranded.")
		cluster.Regions = s.regions
	case len(cluster.Regions) == 1 && only.Deposed != only.Region.Other():
		if age, arrived := s.awaitCopy(only, began); !arrived {
			s.note("Warning: only %s is read, and the age of its copy of %s's tenants is %s.", only.Region.Name(),
				only.Region.Other().Name(), lag(age))
		}
	}
	return cluster, nil
}

// awaitCopy waits a little for a region to have all that the other had written at some moment. Lag is an upper bound,
// so that is proved by a status that was asked for later than its own lag after that moment.
func (s *session) awaitCopy(status *pb.StatusResponse, moment time.Time) (lagSeconds float64, arrived bool) {
	region, lagSeconds := s.client.In(status.Region), status.Link.GetLagSeconds()
	ctx, cancel := context.WithTimeout(s.ctx, regionTimeout)
	defer cancel()
	for {
		asked := time.Since(moment)
		status, err := region.Status(ctx, &pb.StatusRequest{})
		if err != nil {
			return lagSeconds, false
		}
		lagSeconds = status.Link.GetLagSeconds()
		if lagSeconds <= asked.Seconds() || !status.Link.GetUp() {
			return lagSeconds, lagSeconds <= asked.Seconds()
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func describeTotals(t archive.Totals) string {
	return count(t.Tenants, "tenant") + " and " + count(t.Records, "record")
}
