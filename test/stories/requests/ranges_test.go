package requests

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func getMany(after string, keys ...string) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetMany{GetMany: &pb.GetManyRequest{
		Tenant: "acme", Keys: keys, After: pb.NilIfEmpty(after),
	}}}
}

func keysListed(c *Cluster, list *pb.ListRequest) (keys []string) {
	for more := true; more; more = list.Cursor != "" {
		page := c.Must(West, &pb.Request{Body: &pb.Request_List{List: list}}).GetList()
		for _, record := range page.Items {
			keys = append(keys, record.Key)
		}
		list.Cursor = page.Next
	}
	return keys
}

// Some records are in the store and some in memory, and the tenants on either side have the same keys.
func TestEveryRangeIsListedInBothDirections(t *testing.T) {
	c := NewCluster(t)
	all := []string{"a", "ab", "abc", "ac", "b", "b-1", "c"}
	for _, tenant := range []string{"acm", "acme", "acme-2", "acmf"} {
		c.Create(tenant, East)
		for _, key := range []string{"ab", "ac", "b-1", "b-2"} {
			c.Must(East, Put(tenant, key, "1", ""))
		}
	}
	c.Checkpoint()
	for _, key := range []string{"a", "abc", "b", "c"} {
		c.Must(East, Put("acme", key, "1", ""))
	}
	c.Must(East, Put("acme", "b-2", "", ""))
	c.Converge()
	bounds := []string{"", "ab", "abd", "b", "d"}
	for _, prefix := range []string{"", "a", "ab"} {
		for _, start := range bounds {
			for _, end := range bounds {
				want := slices.DeleteFunc(slices.Clone(all), func(key string) bool {
					return !strings.HasPrefix(key, prefix) || key < start || end != "" && key >= end
				})
				list := &pb.ListRequest{Tenant: "acme", Prefix: prefix, Start: pb.NilIfEmpty(start), End: pb.NilIfEmpty(end), Limit: 2}
				Equal(c, list.String(), fmt.Sprint(keysListed(c, list)), fmt.Sprint(want))
				list.Reverse = true
				slices.Reverse(want)
				Equal(c, list.String(), fmt.Sprint(keysListed(c, list)), fmt.Sprint(want))
			}
		}
	}
}

func TestManyKeysAreReadInTheOrderAskedAndAfterAToken(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	a := c.Must(East, Put("acme", "a", "1", "")).GetCommit()
	b := c.Must(East, Put("acme", "b", "null", "")).GetCommit()
	want := &pb.GetManyResponse{Token: b.Token, Epoch: b.Epoch, Seq: b.Seq, Items: []*pb.Record{
		{Key: "b", Value: []byte("null"), Etag: b.Etag},
		{Key: "none", Absent: true},
		{Key: "a", Value: []byte("1"), Etag: a.Etag},
		{Key: "b", Value: []byte("null"), Etag: b.Etag},
	}}
	got := c.Must(West, getMany(b.Token, "b", "none", "a", "b")).GetGetMany()
	Equal(c, "the answer", got.String(), want.String())

	c.Cut()
	cutOff := c.Must(East, Put("acme", "a", "2", "")).GetCommit().Token
	c.Expect(pb.Code_CODE_NOT_CAUGHT_UP, West, getMany(cutOff, "a"))
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.BringBack(East)
	c.Expect(pb.Code_CODE_STRANDED, East, getMany(cutOff, "a"))
}

func TestAReadOfManyKeysIsRefusedRatherThanCutShort(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	token := c.Must(East, Put("acme", "a", `"`+strings.Repeat("x", 1_000_000)+`"`, "")).GetCommit().Token
	Equal(c, "the records", len(c.Must(East, getMany(token, "a", "a", "a", "a")).GetGetMany().Items), 4)
	c.Expect(pb.Code_CODE_TOO_LARGE, East, getMany(token, slices.Repeat([]string{"a"}, 1000)...))
}
