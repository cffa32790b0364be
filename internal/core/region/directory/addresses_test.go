package directory

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Bug 1050.
func TestARegionThatHasReplacedFoundersFormsAtNewAddresses(t *testing.T) {
	for replaced := 1; replaced <= 3; replaced++ {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			r := settledRegion(t, "...", 2)
			r.grow(strings.Repeat(".", replaced))
			for _, n := range r.nodes[:replaced] {
				r.must(change("drain", n.name))
			}
			r.settle()
			r.world.Run(2 * keepGap)
			r.kill(r.nodes...)
			for _, n := range r.nodes {
				n.peer.Address = "later-" + n.peer.Address
			}
			for i, n := range r.nodes[:3] {
				r.config.Founders[i] = n.name + "=" + n.peer.Address
			}
			r.start(r.nodes...)
			r.await(time.Minute, "the region settles", r.settled)
			for _, n := range r.nodes {
				if listed := r.list()[n.name]; listed.GetPeer() != n.peer.Address {
					t.Errorf("%s is listed as %v", n.name, listed)
				}
			}
		})
	}
}
