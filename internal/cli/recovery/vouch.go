package recovery

import (
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// What an operator's word risks. %[1]s is the region, and %[2]s the other.
var vouchRisks = map[string]string{
	"region": `You are saying that %[2]s has not taken over from %[1]s, and that %[1]s's disks are current.
If %[2]s has, both regions will write the same tenants until they meet, and one side's writes will
end in the ledger.`,
	"disks": `You are saying that the disks of the nodes now up in %[1]s are current, and that none of those
nodes also runs on another machine. Their shards will go on without the absent nodes.
If one of those disks is an old copy, the writes that it shared only with an absent node will be
lost. If %[1]s has taken over from %[2]s while %[2]s was re-seeding it, those shards
will go on with what they had before, and report a loss window. If %[1]s restarted and has not caught up
with %[2]s, it may then take over without what only %[2]s has, even writes that were acknowledged as both.`,
	"credentials": `You are saying that every secret which was ever revoked or rotated is so in %[1]s's list. Check that
with "homeport credential list", and first revoke or rotate again any that is not. %[1]s will judge
tokens by that list, so a secret whose revocation only %[2]s has would work again until %[2]s returns.`,
	"replaced": `You are saying that every machine on which %[1]s or %[2]s ran before it was founded or restored elsewhere
is stopped, or has joined the new ones. If one still runs, it will go on honouring secrets that you revoke.`,
	"damage": `You are saying that neither region has sounder disks for the shards that %[1]s's status names as damaged
on all their replicas. Those shards will go on with %[2]s's older records, and report a loss window. The
writes that only %[1]s has, even those that were acknowledged as both, will be out of force. What can be
read of them goes to the ledger, record by record. That includes a shard that still serves. If %[2]s has
nothing of a shard, all its tenants will be gone until their creations are replayed.`,
	"recovery": `You are saying that what the running nodes of %[1]s and %[2]s have is all that is left, and that this
machine's date is right. Writes that neither has are lost. If the date is too early, epochs may fall.`,
	"gone": `You are saying that %[2]s has not taken over from %[1]s, and will not before it has rejoined. %[1]s will
drop the log that it keeps for %[2]s, once that is over its budget. If both regions do so, the loser's
deletes and overwritten puts will be lost.`,
	"fork": `You are choosing %[1]s's side of every shard that has forked. The writes that only %[2]s's side has
will be out of force, and go to the ledger.`,
}

func VouchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vouch region|disks|replaced|damage|recovery|fork|credentials|gone --region REGION",
		Short: "Let a waiting region or waiting shards go on, on your word",
		Long: `Gives one word. It says what is risked, and asks first. Prefer "homeport recover", which works out
the words that are needed, and their order.

  region   it cannot reach the other region, and either restarted as a whole on disks that it cannot
           prove current, or lost its lease and has no witness to renew it
  disks    machines rebooted while one of a shard's three is missing for good, or shards were being
           re-seeded, or catching up after a power loss, from a region that is gone for good,
           or a region that lost power must take over before the other has confirmed it
  replaced a region was started again on other machines, and no change of credentials is acknowledged
           while its former ones may run
  damage   a shard is damaged on all three replicas, and the other region lacks some of its writes
  recovery both regions restarted on disks that may be old
  fork     a shard has writes in each region that the other lacks, and this region's are to stay
  credentials
           a region took over on disks that may be old, and refuses every token but the bootstrap one
  gone     a region took over with --confirm-down, and the log that it keeps for the other fills its disks`,
		Example:   "  homeport vouch region --region east\n  homeport vouch disks --region west",
		ValidArgs: []string{"region", "disks", "replaced", "damage", "recovery", "fork", "credentials", "gone"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	// Off, since a false word gives two writers. Give it only once you have seen those machines off. Gain not measured.
	// See journal/decisions/one-command-to-recover.md.
	off := command.Flags().Bool("former-machines-off", false,
		"your word too that every machine which the region has left is powered off")
	histories := command.Flags().StringSlice("history", nil, "the word holds only for these, from the status's waits")
	yes := session.YesFlag(command)
	session.Remote(command, func(s *session.Session, args []string) error {
		what, region := args[0], s.Regions[0].Name()
		s.Note(vouchRisks[what], region, s.Regions[0].Other().Name())
		if *off {
			s.Note("You are also saying that every machine which %s has left is powered off. "+
				"If some still run, its tenants may have two writers.", region)
		}
		s.Note("The word is dated %s.", describeDate(time.Now()))
		if err := s.Confirm(*yes, "vouch for "+region); err != nil {
			return err
		}
		word := &pb.VouchRequest{
			For: what, AcceptRisk: true, Histories: *histories, FormerMachinesOff: *off, UnixMs: time.Now().UnixMilli(),
		}
		if _, err := s.Client.Do(s.Ctx, &pb.Request{Body: &pb.Request_Vouch{Vouch: word}}); err != nil {
			return err
		}
		s.Result(map[string]string{"region": region, "vouched_for": what},
			"%s has your word, and has recorded it. Follow `homeport status`.", region)
		return nil
	})
	cobra.CheckErr(command.MarkFlagRequired("region"))
	return command
}
