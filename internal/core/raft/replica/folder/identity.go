package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"reflect"

	"tidewell.dev/homeport/internal/release"
)

// Identity says whose a data folder is.
type Identity struct {
	Format  int    `json:"format"`            // that of the highest feature level which the node has recorded
	Release string `json:"release,omitempty"` // that wrote this, and so reads that format
	Cluster string `json:"cluster"`
	Region  string `json:"region"`
	Node    string `json:"node"`
	Shards  int    `json:"shards"` // zero if the folder does not say
	// CopiedFrom has the clusters that the folder belonged to before a rehearsal renamed it.
	CopiedFrom []string `json:"copied_from,omitempty"`
}

func (id Identity) String() string {
	return fmt.Sprintf("node %q in %s of cluster %q", id.Node, id.Region, id.Cluster)
}

// sealedIdentity is an identity as its file has it.
type sealedIdentity struct {
	Identity
	// Checksum is the CRC-32 of the identity's JSON. A format below release.SealedIdentity has none.
	Checksum *uint32 `json:"checksum,omitempty"`
}

var errChecksum = errors.New("its checksum does not match")

func (id Identity) checksum() *uint32 {
	if id.Format < release.SealedIdentity.DiskFormat() {
		return nil
	}
	text, _ := json.Marshal(id) // Strings and numbers cannot fail.
	return new(crc32.ChecksumIEEE(text))
}

func (id Identity) encode() ([]byte, error) {
	text, err := json.Marshal(sealedIdentity{id, id.checksum()})
	return append(text, '\n'), err
}

// decodeIdentity also returns the identity with errChecksum, which a later release's further fields may have caused.
func decodeIdentity(text []byte) (Identity, error) {
	var sealed sealedIdentity
	if err := json.Unmarshal(text, &sealed); err != nil {
		return Identity{}, err
	}
	if !reflect.DeepEqual(sealed.Checksum, sealed.checksum()) {
		return sealed.Identity, errChecksum
	}
	return sealed.Identity, nil
}
