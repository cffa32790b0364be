package gateway

import (
	"errors"
	"fmt"
	"net/url"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// The mark is of an incarnation that no disk remembers, and lies past the end of the log that goes on.
func TestEveryKindOfReaderIsToldThatItsMarkWasLost(t *testing.T) {
	c := start(t, local.Options{Shards: 1, ManualFailover: true})
	s := c.shop("acme")
	each := func(region string, do func(node string) error) {
		for i := range 3 {
			c.Must(do(fmt.Sprint(region, "-", i)))
		}
	}
	restart := func(target string) { c.Must(errors.Join(c.Kill(target), c.Start(target))) }
	c.Must(c.Cut())
	each("east", c.SaveDisk)
	restart("east")
	for range 30 {
		harness.Eventually(t, "East writes", func() error {
			err := c.Do("east-0", "PUT", s.record("a"), "1").OK()
			if err != nil {
				c.Do("east-0", "POST", "/v1/vouch", `{"for": "region", "accept_risk": true, "former_machines_off": true}`)
			}
			return err
		})
	}
	var seen struct{ Mark string }
	c.Must(c.Do("east-0", "GET", "/v1/logs/east.0", "").JSON(&seen))
	c.Must(c.Kill("east"))
	each("east", c.RestoreDisk)
	each("west", func(node string) error { // so that what the cut held back never arrives
		restart(node)
		harness.Eventually(t, node+" is ready", func() error { return c.Do(node, "GET", "/readyz", "").OK() })
		return nil
	})
	c.Must(errors.Join(c.Heal(), c.Start("east")))
	for _, node := range []string{"east-0", "west-0"} {
		harness.Eventually(t, node+" takes a write for both regions", func() error {
			return c.Do(node, "PUT", s.record("a"), "2", "Homeport-Durability", "both").OK()
		})
	}

	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token)
	for _, name := range []string{"east-1", "west-1", "gateway-east", "gateway-west"} {
		address := c.Node(name).GRPC
		program, err := client.New(client.Config{East: []string{address}, Token: c.Token})
		c.Must(err)
		defer program.Close()
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		c.Must(err)
		defer conn.Close()
		request := &pb.ReadLogRequest{Origin: pb.East, Mark: seen.Mark}
		for way, isLost := range map[string]func() bool{
			"HTTP": func() bool {
				return c.Do(name, "GET", "/v1/logs/east.0?mark="+url.QueryEscape(seen.Mark), "").Code() == "lost"
			},
			"the Go client": func() bool {
				_, err := program.ReadLog(t.Context(), request)
				return errors.Is(err, client.ErrLost)
			},
			"gRPC": func() bool {
				_, err := pb.NewHomeportClient(conn).ReadLog(ctx, request)
				return status.Code(err) == codes.DataLoss
			},
			"a stream": func() bool {
				stream, err := pb.NewHomeportClient(conn).Exchange(ctx)
				if err != nil || stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Id: 1, Body: &pb.Request_ReadLog{ReadLog: request}}}}) != nil {
					return false
				}
				batch, err := stream.Recv()
				return errors.Join(err, stream.CloseSend()) == nil && batch.Responses[0].GetError().GetCode() == pb.Code_CODE_LOST
			},
		} {
			harness.Eventually(t, name+" says so by "+way, func() error { // The log does not grow meanwhile.
				if !isLost() {
					return errors.New("the mark is not called lost")
				}
				return nil
			})
		}
	}
}
