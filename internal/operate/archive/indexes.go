package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/node/api/rest"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// definitions has a tenant's indexes by their names. Its own line spells them as PUT /v1/tenants/{tenant} takes them.
// Their rows are built again from the records.
type definitions map[string]*pb.IndexDefinition

// definitionsOf leaves out the indexes that have failed.
func definitionsOf(t *pb.Tenant) definitions {
	d := definitions{}
	for _, x := range t.GetIndexes() {
		if x.State != pb.IndexFailed {
			d[x.Name] = x.Definition()
		}
	}
	return d
}

func (d definitions) names() []string { return slices.Sorted(maps.Keys(d)) }

// has reports whether one of them is this index, and that has not failed.
func (d definitions) has(x *pb.Index) bool {
	return x != nil && x.State != pb.IndexFailed && d[x.Name] != nil && index.Same(d[x.Name], x.Definition())
}

// missingFrom names those that a tenant lacks.
func (d definitions) missingFrom(t *pb.Tenant) []string {
	return slices.DeleteFunc(d.names(), func(name string) bool { return d.has(t.Index(name)) })
}

// othersOf names the indexes that a tenant has beside these.
func (d definitions) othersOf(t *pb.Tenant) (names []string) {
	for _, x := range t.GetIndexes() {
		if !d.has(x) {
			names = append(names, x.Name)
		}
	}
	return names
}

// appendTo adds the member to an own line.
func (d definitions) appendTo(b []byte) []byte {
	if len(d) == 0 {
		return b
	}
	type spelled struct {
		Prefix string   `json:"prefix,omitempty"`
		Fields []string `json:"fields"`
		Unique bool     `json:"unique,omitempty"`
		Expire bool     `json:"expire,omitempty"`
	}
	all := map[string]spelled{}
	for name, x := range d {
		all[name] = spelled{x.Prefix, x.Fields, x.Unique, x.Expire}
	}
	text, _ := json.Marshal(all) // It has only strings.
	return append(append(b, `,"indexes":`...), text...)
}

// decode accepts just what the API does.
func (d *definitions) decode(value []byte) error {
	indexes, err := rest.DecodeIndexes(value)
	if err != nil {
		return err
	}
	create := &pb.CreateTenantRequest{Tenant: "any", Home: pb.East, Indexes: indexes}
	if refusal := validate.Request(&pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}}); refusal != nil {
		return refusal
	}
	*d = definitions{}
	for _, x := range indexes {
		(*d)[x.Name] = x.Definition
	}
	return nil
}

// dropOtherIndexes comes before a restore's records, which such an index could refuse or delete.
func (w *writer) dropOtherIndexes(ctx context.Context, t *pb.Tenant, wanted definitions) error {
	for _, name := range wanted.othersOf(t) {
		if err := w.Client.DeleteIndex(ctx, t.Name, name); err != nil {
			return fmt.Errorf("its index %s could not be deleted: %w", name, err)
		}
	}
	return nil
}

// settleIndexes gives a tenant some, and waits until they are ready. It comes after the records, which could break a
// unique index on their way.
func (w *writer) settleIndexes(ctx context.Context, of *pb.Tenant, wanted definitions) error {
	if len(wanted) == 0 {
		return nil
	}
	t, err := w.again(ctx, of)
	if err != nil {
		return err
	}
	for _, name := range wanted.names() {
		if x := t.Index(name); wanted.has(x) && x.State == pb.IndexReady {
			continue
		}
		put, err := w.Client.PutIndex(ctx, t.Name, name, wanted[name])
		if err == nil && put.Index.State != pb.IndexReady {
			_, err = w.Client.AwaitIndex(ctx, t.Name, name)
		}
		if err != nil {
			return fmt.Errorf("it has its records, but not its index %s: %w", name, err)
		}
	}
	return nil
}
