package client_test

import (
	"context"
	"log"
	"slices"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// cluster is where the examples run: two regions of real processes.
var cluster client.Config

func TestMain(m *testing.M) {
	t := &wholeRun{}
	defer t.end()
	c := harness.Start(t, local.Options{})
	cluster = client.Config{East: []string{c.Node("east-0").GRPC}, West: []string{c.Node("west-0").GRPC}, Token: c.Token}
	m.Run()
}

// wholeRun stands in for a test around the examples, which have none.
type wholeRun struct {
	testing.TB
	cleanups []func()
}

func (*wholeRun) Context() context.Context          { return context.Background() }
func (*wholeRun) Name() string                      { return "examples" }
func (*wholeRun) Helper()                           {}
func (*wholeRun) Logf(string, ...any)               {}
func (*wholeRun) Failed() bool                      { return false }
func (*wholeRun) Fatal(args ...any)                 { log.Fatal(args...) }
func (*wholeRun) Error(args ...any)                 { log.Fatal(args...) }
func (*wholeRun) Errorf(format string, args ...any) { log.Fatalf(format, args...) }
func (t *wholeRun) Cleanup(cleanup func())          { t.cleanups = append(t.cleanups, cleanup) }

func (t *wholeRun) end() {
	for _, cleanup := range slices.Backward(t.cleanups) {
		cleanup()
	}
}

func exampleClient(tenant string) (context.Context, *client.Client) {
	homeport, err := client.New(cluster)
	if err == nil {
		_, err = homeport.CreateTenant(context.Background(), tenant, pb.East)
	}
	if err != nil {
		log.Fatal(err)
	}
	return context.Background(), homeport
}
