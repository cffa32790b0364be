package copies

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Bug 1062. The word was true when it was given. East has run elsewhere since, and cannot tell that it no longer does.
func TestFormerMachinesOffDoesNotCoverALaterSuccessor(t *testing.T) {
	for name, meanwhile := range map[string]func(*Cluster){
		"the same leader": func(*Cluster) {},
		"another leader": func(c *Cluster) {
			leader := c.Nodes[East][slices.IndexFunc(c.Nodes[East], LeadsDirectory)]
			leader.Machine.Pause()
			c.Run(3 * time.Second)
			leader.Machine.Resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterWithATenantEach(t, ManualFailover)
			c.AwaitWitness()
			c.Must(East, FormerMachinesOff())
			given := c.Now()
			c.Run(time.Second)
			originals := slices.Clone(c.Nodes[East])
			c.ReplaceAtTheSameAddressesOn((*Node).Synced, originals, new([]*Node))
			c.EpochOfAWrite(East, "acme")

			c.Cut()
			returnTo(c, originals)
			meanwhile(c)
			c.Run(5 * time.Second)
			vouch := Vouch("region")
			vouch.GetVouch().FormerMachinesOff = false
			c.Expect(pb.Code_CODE_CONFLICT, East, vouch)
			Equal(c, "that the word is under a minute old", c.Now()-given < time.Minute, true)

			c.Heal()
			c.Recover()
			c.DemandEveryTenantWritable()
		})
	}
}
