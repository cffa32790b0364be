package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/system/userfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
	"tidewell.dev/homeport/test/history/recorder"
)

type recording struct {
	cluster            string
	load               recorder.Load
	duration, recovery time.Duration
	lostDisks          []string
	falseWord          bool
	otherFaults        cause.Faults
}

func RecordCommand() *cobra.Command {
	r := recording{load: recorder.Load{Reconcile: true}}
	command := &cobra.Command{
		Use:   "record HISTORY --cluster FILE",
		Short: "Load a cluster while you break it, and judge what its clients saw",
		Long: `Record creates tenants of its own in a running cluster and sends them contended writes, retries
and reads over HTTP, through every node. Meanwhile, kill, freeze and cut off whatever you like.
When the time is up it waits for the cluster to recover, reads the logs, the ledger and the records
of both regions, saves the history, and judges it as "homeport check" does.

It also fails on an alarm that such faults do not explain. Name any others with --other-faults,
such as "blackout" if both regions will be down at once, or "word" if you will run "homeport recover".

Only this machine's clock is used. Nothing else may write to the cluster while it comes to rest.`,
		Example: `  homeport record history.jsonl --cluster cluster.json --for 5m
  homeport record history.jsonl --cluster cluster.json --lost-disks east`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return r.run(command.Context(), session.OutBeside(command, args[0]), args[0])
		},
	}
	flags := command.Flags()
	flags.StringVar(&r.cluster, "cluster", "", "the cluster.json that says where the nodes are")
	flags.DurationVar(&r.duration, "for", time.Minute, "how long to send load")
	flags.DurationVar(&r.recovery, "recovery", 3*time.Minute, "how long the cluster then has to recover")
	flags.IntVar(&r.load.Rate, "rate", 500, "requests a second")
	flags.IntVar(&r.load.Tenants, "tenants", 64, "tenants to start with")
	flags.BoolVar(&r.load.Stock, "stock", true, "also add to, merge into and check records; release 0.1.0 cannot")
	flags.StringSliceVar(&r.lostDisks, "lost-disks", nil,
		"regions in which you will destroy most copies of a shard; reported losses there are then allowed")
	// This lets a run with two writers be judged on the other promises. Off, since it would hide a real second writer.
	// Give it only if you will give that false word. Gain not measured; no journal entry.
	flags.BoolVar(&r.falseWord, "false-word", false, "you will confirm a live region down, so P2 is not promised")
	addOtherFaults(flags, &r.otherFaults)
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	return command
}

func (r *recording) run(ctx context.Context, out io.Writer, path string) error {
	rec, err := r.newRecorder(ctx)
	if err != nil {
		return err
	}
	var h *history.History
	var unfinished error // The history of a cluster that did not recover is saved too.
	err = userfile.Write(path, 0o644, func(file io.Writer) error {
		if err := r.sendLoad(ctx, out, rec); err != nil {
			return err
		}
		fmt.Fprintf(out, "waiting up to %v for the cluster to recover\n", r.recovery)
		recovering, cancel := context.WithTimeout(ctx, r.recovery)
		defer cancel()
		h, unfinished = rec.Finish(recovering)
		return h.Write(file)
	})
	if err != nil || unfinished != nil {
		return errors.Join(unfinished, err)
	}
	return errors.Join(printVerdict(out, history.Check(h)), rec.Surprises())
}

func (r *recording) sendLoad(ctx context.Context, out io.Writer, rec *recorder.Recorder) error {
	loading, cancel := context.WithTimeout(ctx, r.duration)
	defer cancel()
	stop, err := rec.Run(loading, r.load)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "recording tenants %s-* for %v\n", r.load.Prefix, r.duration)
	<-loading.Done()
	stop()
	return nil
}

func (r *recording) newRecorder(ctx context.Context) (*recorder.Recorder, error) {
	if r.load.Rate < 1 || r.load.Tenants < 1 {
		return nil, errors.New("--rate and --tenants must be at least 1")
	}
	layout, err := clusterfile.Read(r.cluster)
	if err != nil {
		return nil, err
	}
	if err := layout.CheckRegions(ctx); err != nil {
		return nil, err
	}
	rec, err := recorder.New(layout)
	if err != nil {
		return nil, err
	}
	rec.InheritAlarms()
	rec.Alarms.Allow(cause.Unannounced(layout.Witness == nil) | r.otherFaults)
	r.load.Seed = uint64(time.Now().UnixMilli())
	r.load.Prefix = fmt.Sprintf("audit-%x", r.load.Seed)
	for _, region := range r.lostDisks {
		if _, err := pb.ParseRegion(region); err != nil {
			return nil, fmt.Errorf("--lost-disks: %w", err)
		}
		rec.Fault(history.LostDisks, region)
		rec.Alarms.Allow(cause.Word) // which ends the waits that follow
	}
	if r.falseWord {
		rec.Fault(history.FalseWord, "")
	}
	return rec, nil
}
