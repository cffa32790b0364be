package homeportv1

// The states of an index.
const (
	IndexBuilding = "building"
	IndexReady    = "ready"
	IndexFailed   = "failed"
)

// Definition returns what the index was defined with.
func (x *Index) Definition() *IndexDefinition {
	return &IndexDefinition{Prefix: x.Prefix, Fields: x.Fields, Unique: x.Unique, Expire: x.Expire}
}

// Index returns the tenant's of that name, or nil.
func (t *Tenant) Index(name string) *Index {
	for _, x := range t.GetIndexes() {
		if x.Name == name {
			return x
		}
	}
	return nil
}

// NoSuchIndex refuses a name that no index of the tenant has.
func NoSuchIndex(name string) *Error {
	return Errorf(Code_CODE_NOT_FOUND, "the tenant has no index named %.300q", name)
}
