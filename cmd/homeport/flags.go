package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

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

// regionFlag adds a flag that names a region. It is zero unless given.
func regionFlag(command *cobra.Command, name, usage string) *pb.Region {
	region := new(pb.Region)
	command.Flags().Var((*regionValue)(region), name, usage)
	offer(command, name, "east", "west")
	return region
}

func requiredRegionFlag(command *cobra.Command, name, usage string) *pb.Region {
	region := regionFlag(command, name, usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
	return region
}

// offer gives the shell a flag's values.
func offer(command *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

// completeTenants gives the shell the names of the cluster's tenants.
func completeTenants(command *cobra.Command, _ []string, typed string) (names []string, _ cobra.ShellCompDirective) {
	s, err := connect(command)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer s.client.Close()
	ctx, cancel := context.WithTimeout(s.ctx, brief)
	defer cancel()
	for tenant, err := range s.client.Tenants(ctx, 0) {
		if err == nil && strings.HasPrefix(tenant.Name, typed) {
			names = append(names, tenant.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// completeTenant is for commands whose first argument alone is a tenant.
func completeTenant(command *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return completeTenants(command, args, typed)
}

// tenantsFlag adds --tenant, which may be repeated.
func tenantsFlag(command *cobra.Command, tenants *[]string, usage string) {
	command.Flags().StringSliceVar(tenants, "tenant", nil, usage)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("tenant", completeTenants))
}

func yesFlag(command *cobra.Command) *bool {
	return command.Flags().BoolP("yes", "y", false, "go ahead without asking")
}
