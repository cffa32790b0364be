package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func shardSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "split N",
		Short: "Give half of a shard's tenants to a new shard, while it serves",
		Long: `It needs both regions to be healthy, and waits until both have split. Writes pause for a moment at the end.
Tokens, ETags and idempotency keys stay good. A split is finished whatever fails meanwhile, and cannot be undone.`,
		Example: "  homeport shard split 17",
		Args:    cobra.ExactArgs(1),
	}
	return remote(command, func(s *session, args []string) error {
		shard, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil {
			return fmt.Errorf("%q is no shard's number; `homeport shard list` shows them", args[0])
		}
		operation, err := s.client.SplitShard(s.ctx, uint32(shard))
		return awaitSplit(s, operation, err)
	})
}

func tenantIsolateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "isolate NAME",
		Short: "Give a tenant a shard of its own, while it serves",
		Long: `The tenant keeps its shard, and all its neighbours go to a new one. Otherwise it is like ` + "`homeport shard split`" + `.
It is safe to repeat.`,
		Example: "  homeport tenant isolate acme",
		Args:    cobra.ExactArgs(1),
	}
	return remote(command, func(s *session, args []string) error {
		operation, err := s.client.Isolate(s.ctx, args[0])
		return awaitSplit(s, operation, err)
	})
}

func awaitSplit(s *session, operation *pb.Operation, err error) error {
	name, _, _ := strings.Cut(operation.GetId(), "-")
	region, _ := pb.ParseRegion(name)
	operation, err = follow(s, region, operation, err)
	if err != nil {
		return err
	}
	s.result(operation, "Done: %s.", operation.Detail)
	return nil
}
