package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant's own line has the definitions of its indexes, by name, as PUT /v1/tenants/{tenant} takes them. Their rows are
// built again from the records.

type savedIndex struct {
	Prefix string   `json:"prefix,omitempty"`
	Fields []string `json:"fields"`
	Unique bool     `json:"unique,omitempty"`
	Expire bool     `json:"expire,omitempty"`
}

func (x savedIndex) definition() *pb.IndexDefinition {
	return &pb.IndexDefinition{Prefix: x.Prefix, Fields: x.Fields, Unique: x.Unique, Expire: x.Expire}
}

// appendIndexes adds the member to an own line. It leaves out those that have failed.
func appendIndexes(b []byte, t *pb.Tenant) []byte {
	saved := map[string]savedIndex{}
	for _, x := range t.Indexes {
		if x.State != pb.IndexFailed {
			saved[x.Name] = savedIndex{x.Prefix, x.Fields, x.Unique, x.Expire}
		}
	}
	if len(saved) == 0 {
		return b
	}
	text, _ := json.Marshal(saved) // It has only strings.
	return append(append(b, `,"indexes":`...), text...)
}

func (l *line) validIndexes() *pb.Error {
	create := &pb.CreateTenantRequest{Tenant: l.Tenant, Home: l.home}
	for _, name := range slices.Sorted(maps.Keys(l.Indexes)) {
		create.Indexes = append(create.Indexes, &pb.NamedIndex{Name: name, Definition: l.Indexes[name].definition()})
	}
	return validate.Request(&pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}})
}

// settleIndexes gives a tenant those of its own line, and waits until they are ready. The tenant keeps any others.
// It comes after the records, which could break a unique index on their way.
func (w *writer) settleIndexes(ctx context.Context, of *pb.Tenant, own *line) error {
	if len(own.Indexes) == 0 {
		return nil
	}
	t, err := w.again(ctx, of)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(own.Indexes)) {
		wanted := own.Indexes[name].definition()
		if x := t.Index(name); x != nil && x.State == pb.IndexReady && index.Same(x.Definition(), wanted) {
			continue
		}
		put, err := w.Client.PutIndex(ctx, t.Name, name, wanted)
		if err == nil && put.Index.State != pb.IndexReady {
			_, err = w.Client.AwaitIndex(ctx, t.Name, name)
		}
		if err != nil {
			return fmt.Errorf("it has its records, but not its index %s: %w", name, err)
		}
	}
	return nil
}
