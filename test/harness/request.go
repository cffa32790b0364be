package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/clusterfile"
)

// Answer is what came of a request. Err is set if there was no answer.
type Answer struct {
	Status int
	Header http.Header
	Body   string
	Err    error
}

// Do sends one request to a node as the admin. Headers are names and values in turn. It is safe
// from any goroutine.
func (c *Cluster) Do(node, method, path, body string, headers ...string) Answer {
	return c.do(context.Background(), node, method, path, body, headers...)
}

func (c *Cluster) do(ctx context.Context, node, method, path, body string, headers ...string) Answer {
	ctx, cancel := context.WithTimeout(ctx, 40*time.Second)
	defer cancel()
	n, err := c.find(node)
	if err != nil {
		return Answer{Err: err}
	}
	request, err := http.NewRequestWithContext(ctx, method, n.HTTP+path, strings.NewReader(body))
	if err != nil {
		return Answer{Err: err}
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.GetBody = nil // or net/http would repeat a request that has an Idempotency-Key, unseen
	response, err := c.client.Do(request)
	if err != nil {
		return Answer{Err: err}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return Answer{Status: response.StatusCode, Header: response.Header, Body: string(content), Err: err}
}

func (c *Cluster) find(name string) (clusterfile.Node, error) {
	layout, err := c.Layout()
	if err != nil {
		return clusterfile.Node{}, err
	}
	for _, n := range layout.Processes() {
		if n.Name == name {
			return n, nil
		}
	}
	return clusterfile.Node{}, fmt.Errorf("there is no node %q", name)
}

// OK returns nil for an answer in the 200s, and otherwise all there is to say of it.
func (a Answer) OK() error {
	if a.Err == nil && a.Status/100 != 2 {
		return fmt.Errorf("%d %s", a.Status, strings.TrimSpace(a.Body))
	}
	return a.Err
}

// JSON decodes the body.
func (a Answer) JSON(v any) error {
	if a.Err != nil {
		return a.Err
	}
	return json.Unmarshal([]byte(a.Body), v)
}

// Code returns a problem's code, or "".
func (a Answer) Code() string {
	var problem struct{ Code string }
	_ = a.JSON(&problem)
	return problem.Code
}
