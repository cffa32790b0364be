package session

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

type regionValue pb.Region

func (r *regionValue) String() string { return pb.Region(*r).Name() }
func (r *regionValue) Type() string   { return "east|west" }

func (r *regionValue) Set(name string) error {
	region, err := pb.ParseRegion(name)
	*r = regionValue(region)
	return err
}

// RegionFlag adds a flag that names a region. It is zero unless given.
func RegionFlag(command *cobra.Command, name, usage string) *pb.Region {
	region := new(pb.Region)
	command.Flags().Var((*regionValue)(region), name, usage)
	Offer(command, name, "east", "west")
	return region
}

func RequiredRegionFlag(command *cobra.Command, name, usage string) *pb.Region {
	region := RegionFlag(command, name, usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
	return region
}

// Offer gives the shell a flag's values.
func Offer(command *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

// CompleteTenants gives the shell the names of the cluster's tenants.
func CompleteTenants(command *cobra.Command, _ []string, typed string) (names []string, _ cobra.ShellCompDirective) {
	s, err := connect(command)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer s.Client.Close()
	ctx, cancel := context.WithTimeout(s.Ctx, RegionTimeout)
	defer cancel()
	for tenant, err := range s.Client.Tenants(ctx, 0) {
		if err == nil && strings.HasPrefix(tenant.Name, typed) {
			names = append(names, tenant.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// CompleteTenant is for commands whose first argument alone is a tenant.
func CompleteTenant(command *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return CompleteTenants(command, args, typed)
}

func TenantsFlag(command *cobra.Command, tenants *[]string) {
	command.Flags().StringArrayVar(tenants, "tenant", nil, "only this `tenant`; may be repeated")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("tenant", CompleteTenants))
}

// noneEmpty refuses a flag that was given as nothing. That is a shell variable that was not set, and
// must not turn a conditional write into a blind one, or one tenant into all. Likewise a --term
// of 0, which no takeover has, must not choose the writes of every takeover.
func noneEmpty(command *cobra.Command) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if repeated, ok := flag.Value.(pflag.SliceValue); ok {
			values = repeated.GetSlice()
		}
		if len(values) == 0 || slices.Contains(values, "") {
			err = fmt.Errorf("--%s is empty", flag.Name)
		} else if flag.Name == "term" && flag.Value.String() == "0" {
			err = errors.New("--term is 0, and no takeover has that term")
		}
	})
	return err
}
