package keyspace

import "slices"

// The cache lies beneath the layers, so a write need not touch it: its layer hides the old value until
// it is saved, and saving brings the cache up to date. A reader puts a value in only if no layer had the
// key and none has been sealed since it looked, and checks that under the cache's lock. So either
// saving sees what the reader put, or the reader sees the seal. Whatever removes keys wholesale changes
// the realm.

// Cache has the space keep the most read values of one more range of keys in the store's cache. It must
// come before any other use of the space.
func (s *Space) Cache(start, end []byte) { s.cached = s.cached.with(start, end) }

func (s *Space) caches(key []byte) bool { return s.cached.around(key) != nil }

// getBeneath gets a key that no sealed layer had when this one was open.
func (s *Space) getBeneath(open *layer, key []byte) ([]byte, error) {
	if !s.caches(key) {
		return s.saved.Get(key, nil)
	}
	spot := s.store.cache.open(open.realm, key)
	value := spot.get()
	spot.close()
	if value != nil {
		return value, nil
	}
	value, err := s.saved.Get(key, nil)
	if value != nil {
		spot = s.store.cache.open(open.realm, key)
		defer spot.close()
		if !open.closed.Load() {
			spot.put(value)
		}
	}
	return value, err
}

// recache gives the cache a value that is being saved. Until the cache has filled, a value displaces
// nothing, so it goes in before any reader asks.
func (s *Space) recache(l *layer, key, value []byte) {
	if s.caches(key) {
		spot := s.store.cache.open(l.realm, key)
		defer spot.close()
		if held := spot.remove(); value != nil && (held || spot.filling()) {
			spot.put(value)
		}
	}
}

// realmAfter returns the realm of the layer that is to follow one.
func (s *Space) realmAfter(l *layer) realm {
	if slices.ContainsFunc(l.committed.dropped, s.cached.overlap) {
		return s.store.newRealm()
	}
	return l.realm
}
