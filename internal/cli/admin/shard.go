package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func ShardCommand() *cobra.Command {
	return session.Parent(&cobra.Command{Use: "shard", Short: "See how data and load are spread"}, shardListCommand())
}

func shardListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Show each shard's tenants, bytes, load and cell",
		Long: `Bytes are those of keys and documents, as a quota counts them. Load is the reads and the proposals to
Raft that all the shard's copies served, measured over one second. A cell is the nodes that hold them.`,
		Example: "  homeport shard list --region east",
		Args:    cobra.NoArgs,
	}
	return session.Remote(command, func(s *session.Session, _ []string) error {
		answers := session.AskEachWithin(s, session.RegionTimeout+loadPeriod, weighShards)
		table := s.Table("REGION", "SHARD", "TENANTS", "BYTES", "REQUESTS/S", "CELL")
		for _, a := range answers {
			for _, w := range a.Value {
				table.Row(w, a.Region, w.Shard, ifKnown(w.Tenants, session.Number), ifKnown(w.Bytes, humanize.IBytes),
					ifKnown(w.RequestsPerS, session.Number), strings.Join(w.Cell, ","))
			}
		}
		return table.End("", session.Failures(answers))
	})
}

const loadPeriod = time.Second

// shardWeight lacks the figures that no replica reported.
type shardWeight struct {
	Region       string   `json:"region"`
	Shard        int      `json:"shard"`
	Tenants      *uint64  `json:"tenants"`
	Bytes        *uint64  `json:"bytes"`
	RequestsPerS *uint64  `json:"requests_per_s"`
	Cell         []string `json:"cell"`
}

func ifKnown(figure *uint64, format func(uint64) string) string {
	if figure == nil {
		return "unknown"
	}
	return format(*figure)
}

func weighShards(region *client.Client, ctx context.Context) ([]shardWeight, error) {
	routes, err := region.Routes(ctx)
	if err != nil {
		return nil, err
	}
	before, err := shardReports(ctx, region)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	clock.Sleep(ctx, loadPeriod)
	after, err := shardReports(ctx, region)
	if err != nil {
		return nil, err
	}
	period := time.Since(began).Seconds()

	weights := make([]shardWeight, len(routes.Shards))
	for id, route := range routes.Shards {
		w := shardWeight{Region: routes.Region.Name(), Shard: id}
		for _, node := range route.Copies {
			w.Cell = append(w.Cell, routes.Nodes[node].Name)
		}
		slices.Sort(w.Cell)
		if report := after[id]; report != nil {
			w.Tenants, w.Bytes = &report.Tenants, &report.Bytes
			if earlier := before[id]; earlier != nil && earlier.Requests <= report.Requests {
				w.RequestsPerS = new(uint64(float64(report.Requests-earlier.Requests) / period))
			}
		}
		weights[id] = w
	}
	return weights, nil
}

func shardReports(ctx context.Context, region *client.Client) (map[int]*pb.ShardStatus, error) {
	status, err := region.Status(ctx, &pb.StatusRequest{Shards: true})
	reports := map[int]*pb.ShardStatus{}
	for _, report := range status.GetShards() {
		reports[int(report.Shard)] = report
	}
	return reports, err
}
