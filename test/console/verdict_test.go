package console

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/cli"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/node/api"
	"tidewell.dev/homeport/internal/verdict/verdicttest"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// The examples cover every finding. Each is served by the real API, to the real command and to the console of each
// region that answers.
func TestTheConsoleAndTheCommandGiveOneVerdict(t *testing.T) {
	t.Parallel()
	browser := launch(t, findBrowser(t))
	clusters := make([]*staged, len(verdicttest.Examples))
	var asking sync.WaitGroup // The command waits some seconds for a silent region.
	for i, example := range verdicttest.Examples {
		clusters[i] = stage(t, example)
		asking.Go(clusters[i].runStatus)
	}
	asking.Wait()
	for i, example := range verdicttest.Examples {
		t.Run(example.Name, func(t *testing.T) {
			c, b := clusters[i], &tab{t: t, ctx: browser.ctx}
			if c.failure != nil || !strings.Contains(c.printed.String(), example.Runbook) {
				t.Fatalf("%v: the command does not name %s:\n%s", c.failure, example.Runbook, &c.printed)
			}
			for region, answer := range c.answers {
				if answer.Status != nil {
					b.open(c.nodes[region].HTTP)
					b.keepToken(stagedToken)
					b.seeVerdict(c.printedVerdict())
				}
			}
		})
	}
}

const stagedToken = "an-admins-token"

// staged is a cluster with one running node a region, which answers as an example says.
type staged struct {
	answers map[pb.Region]verdicttest.Answer
	nodes   map[pb.Region]clusterfile.Node
	file    string

	// These are the outcome of `homeport status`.
	printed strings.Builder
	failure error
}

func stage(t *testing.T, example verdicttest.Example) *staged {
	c := &staged{answers: example.Answers(), nodes: map[pb.Region]clusterfile.Node{}}
	layout := clusterfile.Layout{Token: stagedToken, Regions: map[string][]clusterfile.Node{}}
	for region := range c.answers {
		c.nodes[region] = c.serve(t, region)
		layout.Regions[region.Name()] = []clusterfile.Node{c.nodes[region], dead(t), dead(t)}
	}
	c.file = filepath.Join(t.TempDir(), "cluster.json")
	text, _ := json.Marshal(layout)
	if err := os.WriteFile(c.file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *staged) serve(t *testing.T, region pb.Region) clusterfile.Node {
	server := api.New(api.Config{
		Backend: stagedNode{region: region, answers: c.answers}, Region: region, AdminToken: stagedToken,
		RemoteURLs:  func() []string { return []string{c.nodes[region.Other()].HTTP} },
		MemoryBytes: 1 << 30, Registry: prometheus.NewRegistry(), Log: slog.Default(),
	})
	t.Cleanup(func() { server.Shutdown(t.Context()) })
	web, grpc := listen(t), listen(t)
	if c.answers[region] != (verdicttest.Answer{}) { // A silent node keeps its ports, and takes no call.
		go server.ServeHTTPOn(web)
		go server.ServeGRPCOn(grpc)
	}
	return clusterfile.Node{Name: region.Name() + "-0", HTTP: "http://" + web.Addr().String(), GRPC: grpc.Addr().String()}
}

// dead returns a node that hangs up on every caller. Its failure must not hide what the running node says.
func dead(t *testing.T) clusterfile.Node {
	listener := listen(t)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	return clusterfile.Node{Name: "dead-" + listener.Addr().String(), GRPC: listener.Addr().String()}
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

type stagedNode struct {
	api.Backend
	region  pb.Region
	answers map[pb.Region]verdicttest.Answer
}

func (stagedNode) Soon(f func())    { go f() }
func (stagedNode) CutOff() bool     { return false }
func (stagedNode) Avoided() bool    { return false }
func (stagedNode) Behind() []uint32 { return nil }

func (n stagedNode) Submit(_ string, requests []*pb.Request, reply func(*pb.Response)) {
	for _, request := range requests {
		response := n.answer(request)
		response.Id = request.Id
		reply(response)
	}
}

func (n stagedNode) answer(request *pb.Request) *pb.Response {
	own := n.answers[n.region]
	status := own.Status
	if request.Far {
		status = n.answers[n.region.Other()].Status
	}
	switch {
	case own.Refusal != nil:
		return own.Refusal.CloneVT().Response()
	case request.GetStatus() == nil, status == nil, request.Far && !own.Status.Link.Up:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "there is no answer").Response()
	}
	return &pb.Response{Body: &pb.Response_Status{Status: status.CloneVT()}}
}

// building keeps two commands from being built at once, since that sets one of cobra's globals.
var building sync.Mutex

func (c *staged) runStatus() {
	building.Lock()
	command := cli.Root()
	building.Unlock()
	command.SetArgs([]string{"status", "--cluster", c.file})
	command.SetOut(&c.printed)
	c.failure = command.Execute()
}

// printedVerdict returns the command's headline and advice, and then what the regions that answered have to say.
func (c *staged) printedVerdict() []string {
	paragraphs := strings.Split(strings.TrimSpace(c.printed.String()), "\n\n")
	lines, concerns := []string{paragraphs[0]}, []string{}
	for _, paragraph := range paragraphs[2:] { // The second is the table.
		if list, is := strings.CutPrefix(paragraph, "Needs attention:\n"); is {
			concerns = strings.Split(list, "\n")
		} else {
			lines = append(lines, strings.Split(paragraph, "\n")...)
		}
	}
	for _, concern := range concerns {
		who, text, _ := strings.Cut(strings.TrimSpace(concern), ": ")
		if region, err := pb.ParseRegion(who); err == nil && c.answers[region].Status == nil {
			continue // Each says in its own way how its call failed.
		}
		if code, words, is := strings.Cut(text, ": "); is && !strings.Contains(code, " ") {
			text = fmt.Sprintf("%s (%s)", words, code)
		}
		lines = append(lines, who+" "+text)
	}
	return lines
}

// keepToken signs in without the form, which is quicker.
func (b *tab) keepToken(token string) {
	b.t.Helper()
	if _, err := call[any](b, `async token => { (await import('/console/lib/session.js')).signIn(token); }`, token); err != nil {
		b.t.Fatal(err)
	}
}

// seeVerdict waits for the overview to have these lines and no others, but for capitals and the marks around commands.
func (b *tab) seeVerdict(want []string) {
	b.t.Helper()
	harness.Eventually(b.t, "the console agrees with the command", func() error {
		shown, err := call[[]string](b, `() => [
			...[...document.querySelectorAll('.verdict :is(h1, p)')].map(each => each.innerText),
			...[...document.querySelectorAll('.concerns li')].map(each => each.innerText.replace(/ says?\s+/, ' ')),
		].filter(line => line !== 'Nothing needs attention.' && !line.includes('is unheard'))`)
		alike := func(shown, printed string) bool {
			return strings.EqualFold(shown, strings.ReplaceAll(printed, "`", ""))
		}
		if err == nil && !slices.EqualFunc(shown, want, alike) {
			return fmt.Errorf("the overview shows %q, and the command printed %q", shown, want)
		}
		return err
	})
}
