package feed

import (
	"fmt"
	"maps"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
	. "tidewell.dev/homeport/test/stories"
)

// consumer applies the feed, and fails the story at any item that cannot come next.
type consumer struct {
	*Cluster
	q   *pb.ChangesRequest
	has history.Replica
}

func follow(c *Cluster, q *pb.ChangesRequest) *consumer { return &consumer{c, q, history.Replica{}} }

// followAll returns a consumer of everything, which has caught up.
func followAll(c *Cluster) *consumer {
	k := follow(c, &pb.ChangesRequest{})
	k.drain(East)
	return k
}

func changes(q *pb.ChangesRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_Changes{Changes: q.CloneVT()}}
}

func (k *consumer) page(region pb.Region) *pb.ChangesResponse {
	k.Helper()
	page := k.Must(region, changes(k.q)).GetChanges()
	for _, item := range page.Items {
		if err := k.has.Apply(item); err != nil {
			k.Fatal(err)
		}
	}
	k.q.Cursor = page.Next
	return page
}

func outline(items []*pb.Change) string {
	var lines []string
	for _, c := range items {
		lines = append(lines, map[string]string{
			pb.ChangeReset:   fmt.Sprint("reset ", c.Tenant, " ", c.Seq),
			pb.ChangeRecords: fmt.Sprint(len(c.Ops), " records"),
			pb.ChangeWrite:   fmt.Sprint(c.Tenant, " ", c.Seq),
			pb.ChangeDeleted: "deleted " + c.Tenant,
		}[c.Kind])
	}
	return strings.Join(lines, ", ")
}

// drain reads up to an empty page.
func (k *consumer) drain(region pb.Region) (items []*pb.Change) {
	k.Helper()
	for page := k.page(region); len(page.Items) > 0; page = k.page(region) {
		items = append(items, page.Items...)
	}
	return items
}

func (k *consumer) gets(region pb.Region, want string) {
	k.Helper()
	Equal(k.Cluster, "the feed in "+region.Name(), outline(k.drain(region)), want)
}

// equalsStore catches up, and compares the tenants that the consumer follows.
func (k *consumer) equalsStore(region pb.Region) {
	k.Helper()
	k.Eventually("the feed catches up", func() bool { return k.page(region).CaughtUp })
	left := maps.Clone(k.has)
	listing := &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{}}}
	for _, t := range k.Must(region, listing).GetListTenants().Items {
		if pb.PartitionOf(t.Name, k.q.Partitions) != k.q.Partition {
			continue
		}
		records, list := map[string]string{}, &pb.ListRequest{Tenant: t.Name}
		for more := true; more; more = list.Cursor != "" {
			page := k.Must(region, &pb.Request{Body: &pb.Request_List{List: list}}).GetList()
			for _, r := range page.Items {
				records[r.Key] = string(r.Value)
			}
			list.Cursor = page.Next
		}
		if has := left[t.Name]; has == nil || has.Seq != t.Seq || !maps.Equal(has.Records, records) {
			k.Fatalf("the consumer has %.100v of %s, and the store %.100v after write %d", has, t.Name, records, t.Seq)
		}
		delete(left, t.Name)
	}
	Equal(k.Cluster, "the count of tenants that only the consumer has", len(left), 0)
}

// fill puts so many records in one write.
func fill(tenant string, records int, value string) *pb.Request {
	commit := &pb.CommitRequest{Tenant: tenant}
	for i := range records {
		commit.Ops = append(commit.Ops, &pb.Op{Key: fmt.Sprint("k", i), Value: []byte(value)})
	}
	return &pb.Request{Body: &pb.Request_Commit{Commit: commit}}
}
