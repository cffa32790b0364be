// Command driver lets the scenarios of test/clients use the Go client. It is built in a module of its own, so it may
// import only what an application can. The protocol is in that package's doc.go.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log"
	"net"
	"os"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

type order struct {
	Do, Tenant, Key, Durability string
	Value                       json.RawMessage
	IdempotencyKey              string `json:"idempotency_key"`
	Latest                      bool
	TimeoutMs                   int `json:"timeout_ms"`
}

type records = map[string]json.RawMessage

type driver struct {
	*client.Client
	nextPage   func() (*pb.ChangesResponse, error, bool)
	nextRecord func() (*pb.Record, error, bool)
	copied     records
	lingering  chan error
}

func main() {
	c, err := connect(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	d := &driver{Client: c, copied: records{}}
	orders, outcomes := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var o order
		if orders.Decode(&o) != nil {
			return
		}
		if err := outcomes.Encode(outcomeOf(d.obey(o))); err != nil {
			log.Fatal(err)
		}
	}
}

func outcomeOf(value any, err error) map[string]any {
	if err == nil {
		return map[string]any{"value": value}
	}
	code := client.Code(err).Name()
	if errors.Is(err, client.ErrUnconfirmed) {
		code = "unconfirmed"
	}
	return map[string]any{"code": code, "detail": err.Error(), "outcome_unknown": client.OutcomeUnknown(err)}
}

func connect(path string) (*client.Client, error) {
	var file struct {
		Token, CA string
		Regions   map[string][]struct{ GRPC string }
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, err
	}
	config := client.Config{Token: file.Token}
	for _, node := range file.Regions["east"] {
		config.East = append(config.East, node.GRPC)
	}
	for _, node := range file.Regions["west"] {
		config.West = append(config.West, node.GRPC)
	}
	if len(config.East) == 1 && len(config.West) == 0 { // It may be a proxy's, which the client would go around.
		config.Dial = func(ctx context.Context, _ pb.Region, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", config.East[0])
		}
	}
	if file.CA != "" {
		authority, err := os.ReadFile(file.CA)
		if err != nil {
			return nil, err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
		config.TLS.RootCAs.AppendCertsFromPEM(authority)
	}
	return client.New(config)
}

func (d *driver) obey(o order) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(o.TimeoutMs)*time.Millisecond)
	defer cancel()
	switch o.Do {
	case "create":
		home := map[string]pb.Region{`"east"`: pb.East, `"west"`: pb.West}[string(o.Value)]
		_, err := d.CreateTenant(ctx, o.Tenant, home)
		return nil, err
	case "put":
		_, err := d.Put(ctx, o.Tenant, o.Key, o.Value, o.options()...)
		return nil, err
	case "add":
		saved, err := d.Add(ctx, o.Tenant, o.Key, &pb.Add{Path: "/n", By: 1}, o.options()...)
		if err != nil {
			return nil, err
		}
		return saved.Results[0].GetValue(), nil
	case "get":
		var options []client.ReadOption
		if o.Latest {
			options = append(options, client.Latest())
		}
		read, err := d.Get(ctx, o.Tenant, o.Key, options...)
		if refusal, _ := errors.AsType[*pb.Error](err); read.GetUnconfirmed() || refusal.GetUnconfirmed() {
			return nil, client.ErrUnconfirmed
		}
		return json.RawMessage(read.GetValue()), err
	case "records":
		return d.records(ctx, o.Tenant)
	case "begin":
		d.nextRecord, _ = iter.Pull2(d.Records(context.Background(), o.Tenant, ""))
		_, err, _ := d.nextRecord()
		return nil, err
	case "finish":
		for {
			if _, err, more := d.nextRecord(); err != nil || !more {
				return nil, err
			}
		}
	case "replay":
		return d.replay(ctx, o.Tenant)
	case "follow":
		return d.follow(o.Tenant, o.Key)
	case "expire":
		return d.expire(ctx, o.Tenant)
	case "copy":
		return nil, d.copy(ctx, o.Tenant, o.Key)
	case "crowd":
		return nil, d.crowd(ctx, o)
	case "hurry":
		return nil, d.hurry(ctx, o)
	case "cancel":
		return nil, d.cancel(ctx, o)
	case "linger":
		d.linger(o)
		return nil, nil
	case "close":
		return nil, cmp.Or(d.Close(), <-d.lingering)
	}
	return nil, fmt.Errorf("there is no order %q", o.Do)
}

func (o order) options() (options []client.WriteOption) {
	if o.IdempotencyKey != "" {
		options = append(options, client.IdempotencyKey(o.IdempotencyKey))
	}
	switch o.Durability {
	case "safe":
		options = append(options, client.Safe())
	case "both":
		options = append(options, client.Both())
	}
	return options
}

func (d *driver) records(ctx context.Context, tenant string) (records, error) {
	all := records{}
	for record, err := range d.Records(ctx, tenant, "") {
		if err != nil {
			return nil, err
		}
		all[record.Key] = record.Value
	}
	return all, nil
}

func (d *driver) copy(ctx context.Context, tenant, key string) error {
	read, errGet := d.Get(ctx, tenant, key, client.Latest())
	listed, errList := d.records(ctx, tenant)
	followed, errFeed := d.follow(tenant, key)
	err := errors.Join(errGet, errList, errFeed)
	for way, value := range (records{"get": read.GetValue(), "list": listed[key], "feed": followed[key]}) {
		if err == nil {
			_, err = d.Put(ctx, tenant, "by-"+way, value)
		}
	}
	return err
}

func (d *driver) replay(ctx context.Context, tenant string) ([]string, error) {
	question := &pb.ListStrandedRequest{Tenant: &tenant, State: pb.StrandedState_STRANDED_STATE_OPEN, Limit: 100}
	var page *pb.ListStrandedResponse
	for ; !page.GetComplete(); time.Sleep(100 * time.Millisecond) {
		response, err := d.Do(ctx, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: question}})
		if err != nil {
			return nil, err
		}
		page = response.GetListStranded()
	}
	keys := []string{}
	for _, item := range page.Items {
		if _, err := d.Replay(ctx, item.Id, false); err != nil {
			return nil, err
		}
		keys = append(keys, item.Ops[0].Key)
	}
	return keys, nil
}

func (d *driver) follow(tenant, key string) (records, error) {
	if d.nextPage == nil {
		d.nextPage, _ = iter.Pull2(d.Follow(context.Background(), &pb.ChangesRequest{Tenant: &tenant}))
	}
	for d.copied[key] == nil {
		page, err, _ := d.nextPage()
		if err != nil {
			return nil, err
		}
		for _, change := range page.Items {
			if change.Kind == pb.ChangeReset {
				clear(d.copied)
			}
			for _, op := range change.Ops {
				d.copied[op.Key] = op.Value
			}
		}
	}
	return d.copied, nil
}

func (d *driver) expire(ctx context.Context, tenant string) ([]string, error) {
	question := &pb.ChangesRequest{Tenant: &tenant}
	defined := false
	for page, err := range d.Follow(ctx, question) {
		if err == nil && !defined && page.CaughtUp {
			defined = true
			_, err = d.PutIndex(ctx, tenant, "carts", &pb.IndexDefinition{Fields: []string{"/until"}, Expire: true})
		}
		if err != nil {
			return nil, err
		}
		for _, change := range page.Items {
			if change.Expired {
				return []string{change.Ops[0].Key}, nil
			}
		}
	}
	return nil, ctx.Err()
}
