package main

import (
	"cmp"
	"compress/gzip"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
)

const (
	patience     = 20 * time.Second // long enough to hear what a frozen node says when it wakes
	callsPerNode = 48
)

// A client sends requests to a cluster, each exactly once, and records them.
type client struct {
	Token, CA string
	Regions   map[string][]*node

	http  http.Client
	bulk  bulk
	began time.Time

	mu  sync.Mutex
	out *json.Encoder
	err error
}

type node struct {
	Name, HTTP, GRPC string
	busy             chan struct{}
	conn             *grpc.ClientConn
	stream           stream
}

// record runs work with a client whose calls are appended to the file at path.
func record(cluster, path string, work func(*client) error) error {
	c, err := connect(cluster)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	c.out = json.NewEncoder(packed)
	err = work(c)
	return errors.Join(err, c.err, packed.Close(), file.Close())
}

func connect(cluster string) (*client, error) {
	// Longer documents exercise more of the store. Off, since they take more disk and time. Set it after a change to the store. Gain not measured;
	// no journal entry.
	mean, err := strconv.ParseUint(cmp.Or(os.Getenv("BULK"), "0"), 10, 15)
	if err != nil {
		return nil, fmt.Errorf("BULK: %w", err)
	}
	c := &client{began: time.Now(), bulk: bulk(mean)}
	text, err := os.ReadFile(cluster)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, c); err != nil {
		return nil, err
	}
	trust := new(tls.Config)
	if c.CA != "" {
		if !filepath.IsAbs(c.CA) {
			c.CA = filepath.Join(filepath.Dir(cluster), c.CA)
		}
		pem, err := os.ReadFile(c.CA)
		if err != nil {
			return nil, err
		}
		trust.RootCAs = x509.NewCertPool()
		trust.RootCAs.AppendCertsFromPEM(pem)
	}
	c.http = http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: callsPerNode}}
	for _, region := range regions {
		for _, n := range c.Regions[region] {
			n.busy = make(chan struct{}, callsPerNode)
			if err := n.dial(trust); err != nil {
				return nil, err
			}
		}
	}
	return c, nil
}

// monotonicNow reads the kernel's monotonic clock. That cannot jump if the machine's clock is set, and is the same for
// every process, so the load, the final reads and the script that makes the faults all agree.
func monotonicNow() time.Time {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err)
	}
	return time.Unix(now.Unix())
}

// send makes the call at any node of its region. If that node has too many unanswered, it is not made.
func (c *client) send(k call, method, path, body string) *call {
	n := pick(c.Regions[k.Region])
	select {
	case n.busy <- struct{}{}:
		defer func() { <-n.busy }()
	default:
		return &k
	}
	if k.Node, k.Way, k.Start = n.Name, n.way(&k), monotonicNow(); k.Way != "" {
		c.overGRPC(n, &k)
	} else {
		var failure *net.OpError
		k.Unsent = errors.As(c.overHTTP(&k, method, n.HTTP+path, body), &failure) && failure.Op == "dial"
	}
	k.End = monotonicNow()

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		c.err = c.out.Encode(k)
	}
	return &k
}

func (c *client) overHTTP(k *call, method, address, body string) error {
	request, err := http.NewRequest(method, address, strings.NewReader(c.bulk.add(body)))
	if err != nil {
		return err
	}
	if k.Write != nil { // net/http would repeat it unseen, having a key and a body that is empty or can be read again
		request.Body, request.GetBody = io.NopCloser(request.Body), nil
	}
	set := func(wanted bool, name, value string) {
		if wanted {
			request.Header.Set(name, value)
		}
	}
	set(true, "Authorization", "Bearer "+c.Token)
	set(k.After != "", "Homeport-After", k.After)
	set(k.header[0] != "", k.header[0], k.header[1])
	if w := k.Write; w != nil {
		set(true, "Idempotency-Key", w.ID)
		set(w.Epoch != 0, "Homeport-Epoch", strconv.Itoa(w.Epoch))
		set(w.Both, "Homeport-Durability", "both")
		set(w.Cond == "*", "If-None-Match", "*")
		set(len(w.Cond) > 1, "If-Match", w.Cond)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil {
		k.Status, k.Body = response.StatusCode, c.bulk.remove(strings.ReplaceAll(string(text), largest, abridged))
		k.ETag, k.Token = response.Header.Get("ETag"), response.Header.Get("Homeport-Token")
		k.Unconfirmed = response.Header.Get("Homeport-Unconfirmed") == "true"
		k.AnsweredBy = response.Header.Get("Homeport-Answered-By")
	}
	return err
}

func (c *client) create(region, tenant, home string) *call {
	k := call{Region: region, Kind: "create", Tenant: tenant, Subject: home}
	return c.send(k, "PUT", "/v1/tenants/"+tenant, fmt.Sprintf(`{"home": %q}`, home))
}

func (c *client) write(region, tenant string, w *write) *call {
	k := call{Region: region, Kind: "write", Tenant: tenant, Write: w}
	if len(w.Ops) == 1 {
		method := "PUT"
		if w.Ops[0].Doc == "" {
			method = "DELETE"
		}
		return c.send(k, method, "/v1/tenants/"+tenant+"/records/"+w.Ops[0].Key, w.Ops[0].Doc)
	}
	var ops []string
	for _, o := range w.Ops {
		if o.Doc == "" {
			ops = append(ops, fmt.Sprintf(`{"delete":%q}`, o.Key))
		} else {
			ops = append(ops, fmt.Sprintf(`{"put":%q,"value":%s}`, o.Key, o.Doc))
		}
	}
	return c.send(k, "POST", "/v1/tenants/"+tenant+"/commits", `{"ops":[`+strings.Join(ops, ",")+`]}`)
}

// read gets one key or one page, or lists the tenant if the call names neither.
func (c *client) read(k call) *call {
	path := "/v1/tenants/" + k.Tenant + "/records"
	if k.Kind = "list"; k.Subject != "" {
		k.Kind, path = "get", path+"/"+k.Subject
	} else if p := k.Page; p != nil {
		k.Kind, path = "page", fmt.Sprintf("%s?limit=%d&prefix=%s&cursor=%s", path, p.Limit, p.Prefix, url.QueryEscape(p.Cursor))
	}
	return c.send(k, "GET", path, "")
}

// insist repeats a call until it succeeds, for two minutes.
func insist(try func() *call) (*call, error) {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if k := try(); k.ok() {
			return k, nil
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("still failing after two minutes: %v", k)
		}
	}
}

// pages reads a list to its end.
func (c *client) pages(k call, path string) (items []answer, err error) {
	first := path + "?limit=1000"
	if k.Kind == "ledger" {
		first += "&kind=any"
	}
	for target := first; ; {
		got, err := insist(func() *call { return c.send(k, "GET", target, "") })
		if err != nil {
			return nil, err
		}
		page := got.answer()
		if items = append(items, page.Items...); page.Next == "" {
			return items, nil
		}
		target = first + "&cursor=" + url.QueryEscape(page.Next)
	}
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

func chance(share float64) bool { return rand.Float64() < share }
