package local

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/clusterfile"
)

// servingTimeout is how long WaitServing gives any one process.
const servingTimeout = 2 * time.Minute

// probeTimeout is how long it gives one answer.
const probeTimeout = 5 * time.Second

// operatorWait is how long a region must have listed a wait before Up leaves it to the operator.
const operatorWait = 10 * time.Second

// usualStart is how long a node may be unready before Up asks it why.
const usualStart = 2 * time.Second

// ErrNeedsOperator says that the cluster runs, but takes no writes, as after a reboot of this machine.
var ErrNeedsOperator = errors.New("the cluster is up, and waits for your word")

// statusesAsked is how many nodes of a region are asked for its status. Each answer is a survey of
// every node, so in a large cluster asking them all would be most of the work of starting.
const statusesAsked = 12

// WaitServing returns once every process that runs has been seen ready, and the nodes have said that
// their region serves, with every shard settled and the link up.
func (c *Cluster) WaitServing(ctx context.Context) error { return c.waitServing(ctx, false) }

func (c *Cluster) waitServing(ctx context.Context, allMustRun bool) error {
	layout, err := c.Layout()
	if err != nil {
		return err
	}
	client, err := layout.HTTPClient()
	if err != nil {
		return err
	}
	defer client.CloseIdleConnections()
	processes := layout.Processes()
	var asked []clusterfile.Node
	for _, nodes := range layout.Regions {
		asked = append(asked, nodes[:min(len(nodes), statusesAsked)]...)
	}
	for _, p := range processes {
		began := time.Now()
		unattended := began
		for deadline := began.Add(servingTimeout); allMustRun || c.Running(p.Name); time.Sleep(50 * time.Millisecond) {
			reason := c.initialize(ctx, client, layout)
			if reason == nil {
				reason = probe(ctx, client, layout.Token, p, slices.Contains(asked, p))
			}
			if reason == nil {
				break
			}
			if allMustRun && time.Since(began) > usualStart && slices.Contains(asked, p) {
				reason = cmp.Or(c.powerLoss(ctx, client, layout.Token, p), reason)
			}
			if !errors.Is(reason, ErrNeedsOperator) {
				unattended = time.Now()
			}
			if allMustRun && time.Since(unattended) > operatorWait {
				return reason
			}
			if ctx.Err() != nil || time.Now().After(deadline) {
				return fmt.Errorf("gave up waiting for %s: %w; its log is %s", p.Name, reason, c.LogPath(p.Name))
			}
			for _, other := range processes {
				if allMustRun && !c.Running(other.Name) {
					return fmt.Errorf("%s has stopped; %s ends with:\n%s", other.Name, c.LogPath(other.Name),
						c.LogTail(other.Name, 20))
				}
			}
		}
	}
	return nil
}

// probe says why a process does not serve.
func probe(ctx context.Context, client *http.Client, token string, p clusterfile.Node, askStatus bool) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := call(ctx, client, token, http.MethodGet, p.HTTP+"/readyz"); err != nil || !askStatus {
		return err
	}
	body, err := call(ctx, client, token, http.MethodGet, p.HTTP+"/v1/status?shards=true")
	if err != nil {
		return err
	}
	type shard struct{ Settled bool }
	var status struct {
		State        string
		Link         struct{ Up bool }
		ShardsSilent int `json:"shards_silent"`
		Shards       []shard
		Alarms       []string
		Waits        []struct{}
	}
	if err := json.Unmarshal(body, &status); err != nil {
		return err
	}
	settled := status.ShardsSilent == 0 && !slices.Contains(status.Shards, shard{Settled: false})
	if status.State != "serving" || !status.Link.Up || !settled {
		if len(status.Waits) > 0 {
			return fmt.Errorf("%w:\n  %s", ErrNeedsOperator, strings.Join(status.Alarms, "\n  "))
		}
		return fmt.Errorf("its region is %s; link up: %v; shards settled: %v; alarms: %q", status.State, status.Link.Up,
			settled, status.Alarms)
	}
	// The admin's token needs no directory. A node can judge the others once it calls a stranger's bad.
	if _, err := call(ctx, client, "stranger", http.MethodGet, p.HTTP+"/v1/routes"); !errors.Is(err, errUnauthenticated) {
		return errors.Join(errors.New("it cannot judge credentials yet"), err)
	}
	return nil
}

var (
	errUnauthenticated = errors.New("the node does not accept the token")
	errNoSuchRoute     = errors.New("the node has no such route")
)

func call(ctx context.Context, client *http.Client, token, method, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	answer, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if answer.StatusCode == http.StatusUnauthorized {
		return nil, errUnauthenticated
	}
	if answer.StatusCode == http.StatusNotFound {
		return nil, errNoSuchRoute
	}
	if err == nil && answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answers %s: %s", url, answer.Status, strings.TrimSpace(string(body)))
	}
	return body, err
}

// LogTail returns the last lines of a process's log.
func (c *Cluster) LogTail(name string, lines int) string {
	content, err := os.ReadFile(c.LogPath(name))
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(all[max(len(all)-lines, 0):], "\n")
}
