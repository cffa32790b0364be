package backup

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
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/system/userfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func BackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE | --follow DIR",
		Short: "Save every tenant's records and quota to a file, while traffic goes on",
		Long: `Replication copies a bad delete as faithfully as anything else; a backup is the way back. Each tenant is
saved as it was after one of its writes, with all that was acknowledged before the backup began. The
file is compressed and checksummed, and appears only once it is whole. It is not encrypted, and has
neither the ledger nor the credentials. For "-", the backup is written to standard output.

A tenant that cannot be read is named, and the command fails, but only after saving the others. Such a
backup replaces no file: it is then saved as FILE.incomplete, or FILE.incomplete.2 and so on.

With --follow it keeps an archive in a folder, until it is stopped: a full copy and every later write, a
few seconds behind. "homeport restore DIR --at TIME" then goes back to any moment, and "homeport history"
shows who changed a record. It goes on through failovers, and from where it was after a restart.`,
		Example: "  homeport backup monday.backup\n  homeport backup acme.backup --tenant acme --region west\n" +
			"  homeport backup - | gpg --encrypt --recipient ops > monday.backup.gpg\n" +
			"  homeport backup --follow /mnt/archive --keep 7d --metrics localhost:7190",
		Args: cobra.ExactArgs(1),
	}
	var tenants []string
	session.TenantsFlag(command, &tenants)
	var following followFlags
	following.addTo(command)
	command.Args = cobra.MatchAll(command.Args, func(*cobra.Command, []string) error { return following.check(command) })
	return session.Remote(command, func(s *session.Session, args []string) error {
		if following.on {
			return following.run(s, args[0])
		}
		cluster, err := sourceCluster(s)
		if err != nil {
			return err
		}
		return backUp(s, cluster, args[0], tenants)
	})
}

func backUp(s *session.Session, cluster archive.Cluster, path string, tenants []string) error {
	if path == "-" || userfile.IsStdout(path) {
		return backUpToOutput(s, cluster, tenants)
	}
	var totals archive.Totals
	var leftOut error
	dir, replaces := userfile.Place(path)
	mounted := userfile.IsMounted(dir)
	if !mounted {
		cluster.TempDir = dir
	}
	saved := &userfile.Elsewhere{Path: path}
	err := userfile.Write(path, 0o600, func(to io.Writer) (err error) {
		totals, err = cluster.Backup(s.Ctx, to, tenants)
		if !errors.Is(err, archive.ErrLeftOut) {
			return err
		}
		leftOut = err
		if !mounted { // Another backup may have taken the name meanwhile.
			_, replaces = userfile.Place(path)
		}
		if replaces { // That backup may be all that is left of those tenants.
			saved.Path = filepath.Join(dir, filepath.Base(path)+".incomplete")
			return saved
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	s.Result(totals, "Saved %s in %s.", describeTotals(totals), saved.Path)
	return leftOut
}

func backUpToOutput(s *session.Session, cluster archive.Cluster, tenants []string) error {
	totals, err := cluster.Backup(s.Ctx, s.Out, tenants)
	err = cmp.Or(s.Flush(), err)
	if err != nil && !errors.Is(err, archive.ErrLeftOut) {
		return fmt.Errorf("the backup is incomplete, and cannot be restored: %w", err)
	}
	s.Note("Saved %s.", describeTotals(totals))
	return err
}

func wholeCluster(s *session.Session) archive.Cluster {
	progress := s.Progress()
	return archive.Cluster{
		Client: s.Client, Regions: s.Regions, Progress: func(t archive.Totals) { progress("%s", describeTotals(t)) },
		Warn: func(warning string) { s.Note("Warning: %s.", warning) },
	}
}

// sourceCluster leaves out a region that does not serve, and says if that makes what is read old.
func sourceCluster(s *session.Session) (archive.Cluster, error) {
	began := time.Now()
	answers := session.AskEach(s, func(c *client.Client, ctx context.Context) (*pb.StatusResponse, error) {
		return c.Status(ctx, &pb.StatusRequest{})
	})
	cluster := wholeCluster(s)
	cluster.Regions = nil
	var only *pb.StatusResponse
	for _, a := range answers {
		cluster.Term = max(cluster.Term, a.Value.GetTerm())
		if a.Value.GetState() == "serving" {
			cluster.Regions, only = append(cluster.Regions, a.Region), a.Value
		}
	}
	switch {
	case only == nil && session.Failures(answers) != nil:
		return cluster, session.Failures(answers)
	case only == nil:
		s.Note("Warning: no region is serving. What is read may be old, or may turn out to be stranded.")
		cluster.Regions = s.Regions
	case len(cluster.Regions) == 1 && only.Deposed != only.Region.Other():
		if age, arrived := awaitCopy(s, only, began); !arrived {
			s.Note("Warning: only %s is read, and the age of its copy of %s's tenants is %s.", only.Region.Name(),
				only.Region.Other().Name(), session.Lag(age))
		}
	}
	return cluster, nil
}

// awaitCopy waits a little for a region to have all that the other had written at some moment. Lag is an upper bound,
// so that is proved by a status that was asked for later than its own lag after that moment.
func awaitCopy(s *session.Session, status *pb.StatusResponse, moment time.Time) (lagSeconds float64, arrived bool) {
	region, lagSeconds := s.Client.In(status.Region), status.Link.GetLagSeconds()
	ctx, cancel := context.WithTimeout(s.Ctx, session.RegionTimeout)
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
	return session.Count(t.Tenants, "tenant") + " and " + session.Count(t.Records, "record")
}
