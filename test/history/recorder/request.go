package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// route is a request as the HTTP contract spells it.
type route struct {
	method, path string
	query        url.Values
	header       http.Header
	body         []byte
	// answer is the field of pb.Response that a success fills.
	answer string
}

func newRoute(method, path, answer string) *route {
	return &route{method: method, path: "/v1" + path, answer: answer, query: url.Values{}, header: http.Header{}}
}

func get(path, answer string) *route { return newRoute(http.MethodGet, path, answer) }

func post(path, answer string, body object) *route {
	return newRoute(http.MethodPost, path, answer).send(body)
}

type object = map[string]any

func (r *route) send(body object) *route {
	r.body, _ = json.Marshal(body) // it holds only strings, booleans and JSON documents
	return r
}

func (r *route) when(name string, holds bool) *route {
	if holds {
		r.query.Set(name, "true")
	}
	return r
}

func (r *route) with(name, value string) *route {
	if value != "" {
		r.query.Set(name, value)
	}
	return r
}

func (r *route) page(cursor string, limit uint32) *route {
	return r.with("cursor", cursor).with("limit", number(uint64(limit)))
}

// set does not put the name in canonical form. If it did, net/http would see an Idempotency-Key
// and send the request again by itself, and one call would be two attempts.
func (r *route) set(name, value string) *route {
	if value != "" {
		r.header[name] = []string{value}
	}
	return r
}

func number(n uint64) string {
	if n == 0 {
		return ""
	}
	return strconv.FormatUint(n, 10)
}

func routeOf(request *pb.Request) *route {
	switch body := request.Body.(type) {
	case *pb.Request_Commit:
		return commitRoute(body.Commit)
	case *pb.Request_Get:
		g := body.Get
		r := get("/tenants/"+g.Tenant+"/records/"+url.PathEscape(g.Key), "get")
		return r.when("latest", g.Latest).set("homeport-after", g.GetAfter())
	case *pb.Request_GetMany:
		g := body.GetMany
		r := post("/tenants/"+g.Tenant+"/reads", "get_many", object{"keys": g.Keys})
		return r.when("latest", g.Latest).set("homeport-after", g.GetAfter())
	case *pb.Request_List:
		l := body.List
		r := get("/tenants/"+l.Tenant+"/records", "list").page(l.Cursor, l.Limit).set("homeport-after", l.GetAfter())
		r.with("prefix", l.Prefix).with("start", l.GetStart()).with("end", l.GetEnd())
		return r.when("reverse", l.Reverse).when("latest", l.Latest).when("snapshot", l.Snapshot)
	case *pb.Request_CreateTenant:
		c := body.CreateTenant
		return newRoute(http.MethodPut, "/tenants/"+c.Tenant, "create_tenant").send(object{"home": c.Home.Name()})
	case *pb.Request_SetQuota:
		q := body.SetQuota
		r := newRoute(http.MethodPut, "/tenants/"+q.Tenant+"/quota", "tenant").send(object{"max_bytes": q.MaxBytes})
		return r.set("idempotency-key", q.GetIdempotencyKey())
	case *pb.Request_GetTenant:
		return get("/tenants/"+body.GetTenant.Tenant, "tenant")
	case *pb.Request_ListTenants:
		l := body.ListTenants
		return get("/tenants", "list_tenants").with("owner", l.Owner.Name()).page(l.Cursor, l.Limit)
	case *pb.Request_ReadLog:
		l := body.ReadLog
		r := get("/logs/"+pb.LogName(l.Origin, l.Shard), "read_log").with("mark", l.Mark).page("", l.Limit)
		if l.After != nil {
			r.with("after", strconv.FormatUint(*l.After, 10))
		}
		return r
	case *pb.Request_ListStranded:
		l := body.ListStranded
		return get("/stranded", "list_stranded").with("tenant", l.GetTenant()).with("kind", l.Kind).page(l.Cursor, l.Limit)
	case *pb.Request_Resolve:
		if body.Resolve.Discard {
			return post("/stranded/"+url.PathEscape(body.Resolve.Id)+"/discard", "resolved", object{})
		}
		return post("/stranded/"+url.PathEscape(body.Resolve.Id)+"/replay", "resolved", object{"force": body.Resolve.Force})
	}
	return operatorRoute(request)
}

func operatorRoute(request *pb.Request) *route {
	switch body := request.Body.(type) {
	case *pb.Request_Status:
		return get("/status", "status").with("shards", strconv.FormatBool(body.Status.Shards))
	case *pb.Request_Digest:
		return get("/digest", "digest")
	case *pb.Request_ListTakeovers:
		return get("/takeovers", "list_takeovers")
	case *pb.Request_ListLosses:
		return get("/losses", "list_losses").page("", 1000)
	case *pb.Request_ListNodes:
		return get("/nodes", "list_nodes")
	case *pb.Request_Move:
		return post("/moves", "operation", object{"to": body.Move.To.Name(), "tenants": body.Move.Tenants})
	case *pb.Request_Failover:
		f, answer := body.Failover, "operation"
		if f.DryRun {
			answer = "failover_plan"
		}
		return post("/failovers", answer, object{
			"from": f.From.Name(), "confirm_down": f.ConfirmDown, "witness_stopped": f.WitnessStopped, "dry_run": f.DryRun,
			"unix_ms": f.UnixMs,
		})
	case *pb.Request_Failback:
		return post("/failbacks", "operation", object{"to": body.Failback.To.Name()})
	case *pb.Request_Vouch:
		return post("/vouch", "done", object{
			"for": body.Vouch.For, "accept_risk": body.Vouch.AcceptRisk, "unix_ms": body.Vouch.UnixMs,
			"histories": append([]string{}, body.Vouch.Histories...), "former_machines_off": body.Vouch.FormerMachinesOff,
		})
	case *pb.Request_GetOperation:
		return get("/operations/"+url.PathEscape(body.GetOperation.Id), "operation")
	}
	panic(fmt.Sprintf("the recorder has no route for %v", request))
}

// commitRoute sends a single operation as a PUT or DELETE of its record.
func commitRoute(c *pb.CommitRequest) (r *route) {
	if op := c.Ops[0]; len(c.Ops) == 1 && !op.WorkedOut() {
		r = newRoute(http.MethodPut, "/tenants/"+c.Tenant+"/records/"+url.PathEscape(op.Key), "commit")
		r.body = op.Value
		if len(op.Value) == 0 {
			r.method = http.MethodDelete
		}
		if op.GetIfMatch() != "" {
			r.set("if-match", `"`+op.GetIfMatch()+`"`)
		}
		if op.IfAbsent {
			r.set("if-none-match", "*")
		}
	} else {
		var ops []object
		for _, op := range c.Ops {
			ops = append(ops, opObject(op))
		}
		r = post("/tenants/"+c.Tenant+"/commits", "commit", object{"ops": ops})
	}
	if c.Both {
		r.set("homeport-durability", "both")
	} else if c.Safe {
		r.set("homeport-durability", "safe")
	}
	return r.set("idempotency-key", c.GetIdempotencyKey()).set("homeport-epoch", number(c.Epoch))
}

func (r *route) request(ctx context.Context, base, token string) (*http.Request, error) {
	target := base + r.path
	if len(r.query) > 0 {
		target += "?" + r.query.Encode()
	}
	request, err := http.NewRequestWithContext(ctx, r.method, target, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	request.Header = r.header
	request.Header.Set("Authorization", "Bearer "+token)
	if len(r.body) > 0 {
		request.Header.Set("Content-Type", "application/json")
	}
	return request, nil
}
