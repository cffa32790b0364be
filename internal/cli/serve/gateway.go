package serve

import (
	"errors"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/gateway"
)

func GatewayCommand() *cobra.Command {
	c := gateway.Config{Memory: 1 << 30}
	command := &cobra.Command{
		Use:   "gateway --cluster FILE --region REGION",
		Short: "Run a gateway, which gives any client routing, batching and failover",
		Long: `Runs a gateway until SIGTERM or Ctrl-C. It serves the same API as a node, holds no data and needs no
secret: each request is judged by its caller's own token. It sends each request to the right node, many
to a packet, and retries it, in the other region too. A write is held through a takeover for up to 10 s.`,
		Example: `  homeport gateway --cluster cluster.json --region east
  homeport gateway --cluster cluster.json --region east --http 0.0.0.0:7100 --grpc 0.0.0.0:7101 --certs certs/gateway-east`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return gateway.Run(command.Context(), c) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&c.Cluster, "cluster", "", "the cluster.json that says where some nodes are; it need not have the token")
	flags.StringVar(&c.Region, "region", "", "the region to prefer: east or west")
	flags.StringVar(&c.HTTP, "http", "127.0.0.1:7100", "the address on which it serves HTTP")
	flags.StringVar(&c.GRPC, "grpc", "127.0.0.1:7101", "the address on which it serves gRPC and the Go client")
	// TLS hides callers' tokens and documents. Off, since a gateway belongs on its callers' own machine. Set it for one
	// that serves other machines. Its cost was not measured apart. See journal/decisions/serving-the-fleet.md.
	flags.StringVar(&c.Certs, "certs", "", "a folder with tls.crt and tls.key, such as from homeport certs --gateway; turns on TLS for callers")
	// This allows plain text where something else secures the network. Off, so that a forgotten --certs exposes no
	// token. Turn it on only behind a load balancer that terminates TLS, or on a network that you trust. Gain not
	// measured; no journal entry.
	flags.BoolVar(&c.Insecure, "insecure", false, "allow a listener without TLS beyond loopback")
	// A proxy lets `homeport local cut` cut a gateway off too. Off, since it hides a dead link from the kernel. Set it
	// if the other region can be reached in no other way. Gain not measured. See
	// journal/decisions/a-gateway-without-a-secret.md.
	flags.StringVar(&c.Proxy, "proxy", "", "an HTTP CONNECT proxy, HOST:PORT, through which to reach the other region")
	flags.Var(&c.Memory, "memory", "its memory budget, at least 256MiB")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("cluster"), command.MarkFlagRequired("region")))
	return command
}
