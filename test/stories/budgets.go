package stories

import (
	"encoding/base64"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Noise returns a document that takes about so many bytes, however it is compressed.
func (c *Cluster) Noise(size int) string {
	noise := make([]byte, size)
	for i := range noise {
		noise[i] = byte(c.Rand.Uint32())
	}
	return `"` + base64.StdEncoding.EncodeToString(noise) + `"`
}

// Holds demands that both regions come to show this size and quota.
func (c *Cluster) Holds(name string, records, bytes, maxBytes uint64) {
	c.Helper()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		t := c.Tenant(region, name)
		Equal(c, "records, bytes and quota in "+region.Name(), [3]uint64{t.Records, t.Bytes, t.GetMaxBytes()}, [3]uint64{records, bytes, maxBytes})
	}
}
