package data

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func LogCommand() *cobra.Command {
	return session.Parent(&cobra.Command{
		Use:   "log",
		Short: "Read the replication logs",
		Long:  "Each shard has two logs: east.17 holds what East wrote in shard 17. Both regions have both.",
	}, logTailCommand())
}

func logTailCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tail [LOG...]",
		Short: "Print the end of logs, and follow them",
		Long: `Reads the named logs, or the two that hold --tenant, or else all of them. Each log comes in its own
order; between logs there is none. An entry marked STRANDED was cut off by a takeover.`,
		Example: "  homeport log tail --tenant acme --follow\n  homeport log tail east.17 --last 1000 --json",
		Args:    cobra.ArbitraryArgs,
	}
	t := new(tail)
	// Off, so that the command ends. Give it to watch writes as they are made. Gain not measured; no journal entry.
	command.Flags().BoolVarP(&t.follow, "follow", "f", false, "go on printing entries as they come")
	command.Flags().Uint64VarP(&t.last, "last", "n", 10, "start this many entries, of any tenant, before each log's end")
	session.TenantsFlag(command, &t.tenants)
	return session.Remote(command, func(s *session.Session, names []string) error {
		t.Session = s
		logs, err := t.logs(names)
		if err != nil {
			return err
		}
		readers, ctx := errgroup.WithContext(s.Ctx)
		if !t.follow {
			readers.SetLimit(1)
		}
		for _, log := range logs {
			readers.Go(func() error { return t.read(ctx, log) })
		}
		if err := readers.Wait(); s.Ctx.Err() == nil {
			return err
		}
		return nil
	})
}

type tail struct {
	*session.Session
	tenants  []string
	last     uint64
	follow   bool
	printing sync.Mutex
}

func (t *tail) logs(names []string) (logs []*pb.ReadLogRequest, _ error) {
	for _, name := range names {
		origin, shard, ok := pb.ParseLogName(name)
		if !ok {
			return nil, fmt.Errorf("%q is no log's name, as east.17 is; for a tenant's entries, use --tenant", name)
		}
		logs = append(logs, &pb.ReadLogRequest{Origin: origin, Shard: shard})
	}
	if len(logs) > 0 {
		return logs, nil
	}
	status, err := t.Client.Status(t.Ctx, &pb.StatusRequest{})
	for shard := range status.GetShardCount() {
		holds := func(tenant string) bool { return pb.ShardOf(tenant, int(status.ShardCount)) == shard }
		if len(t.tenants) == 0 || slices.ContainsFunc(t.tenants, holds) {
			logs = append(logs, &pb.ReadLogRequest{Origin: pb.East, Shard: shard}, &pb.ReadLogRequest{Origin: pb.West, Shard: shard})
		}
	}
	return logs, err
}

func (t *tail) read(ctx context.Context, log *pb.ReadLogRequest) error {
	log.Limit = 1
	probe, err := t.Client.ReadLog(ctx, log)
	if err != nil {
		return err
	}
	log.After, log.Limit, log.WaitMs = new(probe.End-min(t.last, probe.End)), limits.PageItems, 5000
	for first := true; t.follow || log.GetAfter() < probe.End; first = false {
		page, err := t.Client.ReadLog(ctx, log)
		if refusal := (*pb.Error)(nil); first && errors.Is(err, client.ErrLost) && errors.As(err, &refusal) {
			log.Mark = refusal.Token // the offset is from after the loss
			page, err = t.Client.ReadLog(ctx, log)
		}
		if first && errors.Is(err, client.ErrTrimmed) {
			page, err = t.Client.ReadLog(ctx, &pb.ReadLogRequest{Origin: log.Origin, Shard: log.Shard})
			log.After = new(probe.End) // unless it has kept some
		}
		if err != nil {
			return err
		}
		if n := len(page.Items); n > 0 {
			log.After, log.Mark = &page.Items[n-1].Offset, page.Mark
		}
		if err := t.print(pb.LogName(log.Origin, log.Shard), page.Items); err != nil {
			return err
		}
	}
	return nil
}

func (t *tail) print(log string, entries []*pb.LogEntry) error {
	t.printing.Lock()
	defer t.printing.Unlock()
	for _, e := range entries {
		wanted := func(tenant *pb.Tenant) bool { return slices.Contains(t.tenants, tenant.Name) }
		// A rejoin names no tenant, but says which of the entries already shown were stranded.
		if len(t.tenants) == 0 || e.Kind == "rejoin" || slices.Contains(t.tenants, e.Tenant) || slices.ContainsFunc(e.Tenants, wanted) {
			t.Result(session.Labelled{Name: "log", Value: log, Message: e}, "%s  %-8s %6d  %s", session.Moment(e.UnixMs), log, e.Offset, describeEntry(e))
		}
	}
	return t.Flush()
}

func describeEntry(e *pb.LogEntry) string {
	text := e.Kind
	switch {
	case e.Kind == "write":
		text = fmt.Sprintf("%s epoch %d seq %d: %s", e.Tenant, e.Epoch, e.Seq, session.DescribeOps(e.Ops))
	case e.Kind == "rejoin":
		text += fmt.Sprintf(": the entries after offset %d are stranded", e.Cut)
	case len(e.Tenants) == 1:
		text += fmt.Sprintf(": %s to %s, epoch %d", e.Tenants[0].Name, e.Tenants[0].Owner.Name(), e.Tenants[0].Epoch)
	case len(e.Tenants) > 1:
		text += fmt.Sprintf(": %s to %s", session.Count(len(e.Tenants), "tenant"), e.Tenants[0].Owner.Name())
	}
	if e.Stranded {
		return "STRANDED " + text
	}
	return text
}
