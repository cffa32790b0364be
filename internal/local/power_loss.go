package local

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"tidewell.dev/homeport/internal/clusterfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// powerLoss returns ErrNeedsOperator, with what to do, if a node says that neither region can confirm the other.
// Such a node does not become ready by itself, so probe never gets as far as its status.
func (c *Cluster) powerLoss(ctx context.Context, client *http.Client, token string, p clusterfile.Node) error {
	if !waitsFor(ctx, client, token, p, pb.WaitBothForgot) {
		return nil
	}
	return fmt.Errorf("%w, since neither region can prove its disks current, as after a reboot.\n"+
		"Run `homeport recover --cluster %s`; see docs/operations/recovery.md", ErrNeedsOperator, c.LayoutPath())
}

func waitsFor(ctx context.Context, client *http.Client, token string, p clusterfile.Node, code string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	body, err := call(ctx, client, token, http.MethodGet, p.HTTP+"/v1/status")
	if err != nil {
		return false
	}
	type wait struct{ Code string }
	var status struct{ Waits []wait }
	err = json.Unmarshal(body, &status)
	return err == nil && slices.Contains(status.Waits, wait{code})
}
