package lease

import "tidewell.dev/homeport/internal/machine"

// mayGrantShards reports whether the directory may give its shards their grants.
func (k *keeper) mayGrantShards(now machine.Instant) bool {
	return k.share.present(now) || k.witnessAddress() == "" || k.witnessStamp != nil || now.Sub(k.awake) >= contactTimeout
}
