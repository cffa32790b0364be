package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// compareRecords says which of a tenant's records differ, if any do.
func (c *comparison) compareRecords(ctx context.Context, tenant string) (what string, err error) {
	err = snapshot.Persist(func() error {
		what, err = c.compareSnapshots(ctx, tenant)
		return err
	})
	// These are said of the tenant, and the comparison goes on. One that was deleted meanwhile passes the next look.
	if errors.Is(err, snapshot.ErrPassedOn) || errors.Is(err, snapshot.ErrBroken) ||
		errors.Is(err, client.ErrTenantNotFound) {
		return "it could not be compared: " + err.Error(), nil
	}
	return what, err
}

// compareSnapshots begins one in East, and one in West at or after that. They are only moments apart, however long
// they take to read, so the log has the few writes that bring East's up to West's.
func (c *comparison) compareSnapshots(ctx context.Context, tenant string) (string, error) {
	if err := c.east.snapshots.Shows(ctx, tenant, ""); err != nil {
		return "", err
	}
	east, err := c.east.snapshots.Take(ctx, tenant, "")
	if err != nil {
		return "", err
	}
	soon, cancel := context.WithTimeout(ctx, arrival)
	defer cancel()
	if err := c.west.snapshots.Shows(soon, tenant, east.Token); isBusy(err) {
		return "", err
	} else if err != nil {
		return fmt.Sprintf("west does not show east's write %d: %v", east.Seq, err), ctx.Err()
	}
	west, err := c.west.snapshots.Take(ctx, tenant, east.Token)
	if err != nil {
		return "", err
	}
	changes, err := east.ChangesUntil(ctx, west.Point)
	if errors.Is(err, snapshot.ErrBroken) || isBusy(err) {
		return "", err
	}
	if err != nil {
		return fmt.Sprintf("east does not show west's write %d: %v", west.Seq, err), ctx.Err()
	}
	asRead := func(puts []*pb.Op) []*pb.Op { return puts }
	return describeRecords(snapshot.Pages(ctx, east, asRead), changes, snapshot.Pages(ctx, west, asRead), west.Seq)
}

// isBusy reports whether a region gave no answer to a read, which says nothing of what it holds.
func isBusy(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable)
}

// pages are a tenant's records, in the order of their keys.
type pages = iter.Seq2[[]*pb.Op, error]

// cursor goes through pages, a record at a time.
type cursor struct {
	next func() ([]*pb.Op, error, bool)
	rest []*pb.Op
	err  error
}

// pastAllKeys is greater than any.
const pastAllKeys = "\xff"

func (c *cursor) key() string {
	for more := true; len(c.rest) == 0; c.rest, c.err, more = c.next() {
		if !more || c.err != nil {
			return pastAllKeys
		}
	}
	return c.rest[0].Key
}

// take returns nil unless the next record has this key.
func (c *cursor) take(key string) (value []byte) {
	if c.key() == key {
		value, c.rest = c.rest[0].Value, c.rest[1:]
	}
	return value
}

// describeRecords names those that differ once the changes are made to East's.
func describeRecords(eastPages pages, changes snapshot.Changes, westPages pages, seq uint64) (string, error) {
	nextOfEast, stopEast := iter.Pull2(eastPages)
	defer stopEast()
	nextOfWest, stopWest := iter.Pull2(westPages)
	defer stopWest()
	east, west := cursor{next: nextOfEast}, cursor{next: nextOfWest}
	changed := append(slices.Sorted(maps.Keys(changes)), pastAllKeys)
	var found differences
	for {
		key := min(east.key(), west.key(), changed[0])
		if err := cmp.Or(east.err, west.err); err != nil || key == pastAllKeys && found.count == 0 {
			return "", err
		}
		if key == pastAllKeys {
			return fmt.Sprintf("after write %d these records differ: %s", seq, found), nil
		}
		inEast, inWest := east.take(key), west.take(key)
		if key == changed[0] {
			inEast, changed = changes[key], changed[1:]
		}
		if !bytes.Equal(inEast, inWest) {
			found.add(key, inEast != nil, inWest != nil)
		}
	}
}

// differences counts the keys whose values are not the same in both regions, and names the first.
type differences struct {
	named []string
	count int
}

func (d *differences) add(key string, inEast, inWest bool) {
	d.count++
	key = pb.PrintableKey(key)
	switch {
	case d.count > keysNamed:
	case !inWest:
		d.named = append(d.named, key+" (only in east)")
	case !inEast:
		d.named = append(d.named, key+" (only in west)")
	default:
		d.named = append(d.named, key)
	}
}

func (d differences) String() string {
	if d.count > keysNamed {
		return fmt.Sprintf("%s, and %d more", strings.Join(d.named, ", "), d.count-keysNamed)
	}
	return strings.Join(d.named, ", ")
}
