package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func UpgradeCommand() *cobra.Command {
	return session.Parent(&cobra.Command{
		Use:   "upgrade",
		Short: "Finish an upgrade, once every node runs the new release",
		Long: `To upgrade, restart the nodes on the new binary one at a time. The cluster goes on using only what the
previous release understands, so any node can go back, until you finish the upgrade.`,
	}, upgradeFinishCommand())
}

func upgradeFinishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finish",
		Short: "Switch on the new release's features, for good",
		Long: `Raises the cluster's feature level, in both regions, and waits until the new features can be used.
It is refused unless every node is up and runs the new release. Afterwards the previous release can
neither open a node's data nor join the cluster. It is safe to repeat.`,
		Example: "  homeport upgrade finish",
		Args:    cobra.NoArgs,
	}
	return session.Remote(command, func(s *session.Session, _ []string) error {
		if err := s.Client.In(s.Regions[0]).FinishUpgrade(s.Ctx); err != nil {
			return err
		}
		for progress := s.Progress(); ; {
			regions := statuses(session.AskEach(s, func(c *client.Client, ctx context.Context) (*pb.StatusResponse, error) {
				return c.Status(ctx, &pb.StatusRequest{})
			}))
			if !slices.ContainsFunc(regions, func(r regionStatus) bool { return !upgraded(r.Value.GetVersions()) }) {
				versions := regions[0].Value.Versions
				s.Result(versions, "The cluster is at feature level %d.", versions.FeatureLevel)
				return nil
			}
			progress("%s", regions.versions())
			if !clock.Sleep(s.Ctx, 250*time.Millisecond) {
				return errors.New("stopped waiting; the cluster goes on finishing the upgrade")
			}
		}
	})
}

func upgraded(v *pb.Versions) bool { return v != nil && v.FeatureLevel == v.AvailableLevel }

// versions says what the nodes run, and what is left to do of an upgrade. Either region speaks for both.
func (regions statuses) versions() string {
	for _, r := range regions {
		v := r.Value.GetVersions()
		if len(v.GetRunning()) == 0 {
			continue
		}
		words := fmt.Sprintf("Nodes run %s, at feature level %d.", strings.Join(v.Running, " and "), v.FeatureLevel)
		switch {
		case len(v.Awaited) > 0:
			words += fmt.Sprintf(" Level %d waits for %s, such as %s, to run the new release.", v.RequiredLevel,
				session.Count(uint64(len(v.Awaited)), "node"), v.Awaited[0])
		case v.AvailableLevel > v.RequiredLevel:
			words += " When you are sure that you will not go back: homeport upgrade finish"
		}
		return words
	}
	return ""
}
