package cache

import (
	"unsafe"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/system/cpucache"
)

// TenantHint is a lookup of a tenant that is on its way. Each step asks the processor for what the next will need, and
// does not wait. The zero value asks for nothing.
type TenantHint struct {
	slots slots
	hash  uint64
	entry *TenantEntry
}

// WantSlot is the first step. The cache may be nil.
func (x *Tenants) WantSlot(name string) TenantHint {
	if x == nil {
		return TenantHint{}
	}
	h := TenantHint{slots: *x.slots.Load(), hash: x.hash(name)}
	cpucache.Want(h.slots.at(h.hash), 1)
	return h
}

// WantEntry is the second.
func (h *TenantHint) WantEntry() {
	for i := h.hash; h.slots != nil; i++ {
		switch s := h.slots.at(i); s.hash.Load() {
		case 0:
			return
		case h.hash:
			h.entry = s.tenant
			cpucache.Want(h.entry, int(unsafe.Sizeof(TenantEntry{})))
			return
		}
	}
}

// Row returns the row that was asked for, if there is one. It may be another tenant's.
func (h *TenantHint) Row() *keyspace.Row {
	if h.entry == nil {
		return nil
	}
	return h.entry.Behind.Load()
}

// WantRow is the third.
func (h *TenantHint) WantRow() {
	if h.entry != nil {
		cpucache.WantString(h.entry.Name)
		cpucache.Want(h.entry.Behind.Load(), int(unsafe.Sizeof(keyspace.Row{})))
	}
}
