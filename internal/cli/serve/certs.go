package serve

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/machine"
)

var sites = [...]machine.Site{machine.East, machine.West, machine.Witness}

type certsFlags struct {
	dir, cluster string
	holders      [len(sites)][]string // of each site, as NAME=HOST[,HOST...]
	gateways     []string
}

func CertsCommand() *cobra.Command {
	var f certsFlags
	command := &cobra.Command{
		Use:   "certs",
		Short: "Make a cluster's certificates and its first admin token",
		Long: `Writes a folder for each process, DIR/NAME, to copy to its machine and name with --certs. Its
certificate says which cluster and site it is of, and by which hosts clients may reach it.

The first run also makes the authority (ca.crt, ca.key) and admin.token. Later runs keep them, and
add or renew the processes that are named. Keep ca.key off the cluster's machines.`,
		Example: `  homeport certs --dir certs --cluster tidewell \
    --east east-0=10.0.1.10 --east east-1=10.0.1.11 --east east-2=10.0.1.12 \
    --west west-0=10.0.2.10 --west west-1=10.0.2.11 --west west-2=10.0.2.12 \
    --witness witness=10.0.3.10
  homeport certs --dir certs --cluster tidewell --east east-3=10.0.1.13,east.example.com`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	command.Flags().StringVar(&f.dir, "dir", "certs", "the folder of the set")
	command.Flags().StringVar(&f.cluster, "cluster", "homeport", "the cluster's name")
	for i, site := range sites {
		command.Flags().StringArrayVar(&f.holders[i], site.String(), nil,
			"a process at that site, as NAME=HOST[,HOST...]; may be repeated")
	}
	command.Flags().StringArrayVar(&f.gateways, "gateway", nil,
		"a gateway, likewise; its certificate is good only for serving clients")
	return command
}

func (f *certsFlags) run(command *cobra.Command) error {
	if err := checkHolders(slices.Concat(slices.Concat(f.holders[:]...), f.gateways)); err != nil {
		return err
	}
	if issued := clusterOf(f.dir); issued != "" && issued != f.cluster && !command.Flags().Changed("cluster") {
		return fmt.Errorf("the certificates in %s are not of the default cluster; add --cluster %s", f.dir, issued)
	}
	authority, err := certs.OpenAuthority(f.dir)
	if err != nil {
		return err
	}
	for i, site := range sites {
		for _, holder := range f.holders[i] {
			name, hosts := parseHolder(holder)
			id := certs.Identity{Cluster: f.cluster, Site: site, Name: name}
			folder, err := authority.Issue(id, hosts...)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s\t%s\n", folder, id)
		}
	}
	for _, holder := range f.gateways {
		name, hosts := parseHolder(holder)
		folder, err := authority.IssueGateway(name, hosts...)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s\ta gateway\n", folder)
	}
	fmt.Fprintf(command.OutOrStdout(), "Clients trust %s. The admin token is in %s.\n",
		filepath.Join(f.dir, certs.AuthorityFile), filepath.Join(f.dir, certs.TokenFile))
	return nil
}

func checkHolders(holders []string) error {
	if len(holders) == 0 {
		return errors.New("name a process with --east, --west, --witness or --gateway")
	}
	named := map[string]bool{}
	for _, holder := range holders {
		name, _ := parseHolder(holder)
		if named[name] {
			return fmt.Errorf("%s is named twice, and its folder can hold only one certificate", name)
		}
		named[name] = true
	}
	return nil
}

func parseHolder(holder string) (name string, hosts []string) {
	name, list, _ := strings.Cut(holder, "=")
	return name, strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

// clusterOf returns the cluster of a certificate in the set, if it has any.
func clusterOf(dir string) string {
	holders, _ := os.ReadDir(dir) // a new set has none
	for _, holder := range holders {
		if keys, err := certs.Load(filepath.Join(dir, holder.Name())); err == nil {
			return keys.Identity.Cluster
		}
	}
	return ""
}
