package validate

import (
	"cmp"
	"unicode/utf8"

	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func validIndex(name string, d *pb.IndexDefinition) *pb.Error {
	if _, err := index.FieldsOf(d, &edit.Picker{}); err != nil {
		return Invalid("%v", err)
	}
	for _, field := range d.Fields {
		if !utf8.ValidString(field) {
			return Invalid("a field must be UTF-8")
		}
	}
	return cmp.Or(IndexName(name), validStartOfKey("a prefix", d.Prefix))
}

// IndexName refuses a name that no index can have.
func IndexName(name string) *pb.Error { return validName("index", name) }

func validIndexes(indexes []*pb.NamedIndex) *pb.Error {
	if len(indexes) > limits.Indexes {
		return TooManyIndexes()
	}
	named := map[string]bool{}
	for _, x := range indexes {
		if refusal := cmp.Or(validIndex(x.GetName(), x.GetDefinition()), That(!named[x.GetName()], "two indexes have one name")); refusal != nil {
			return refusal
		}
		named[x.Name] = true
	}
	return nil
}

func validIndexList(r *pb.ListRequest) *pb.Error {
	if _, err := index.SpanOf(r); err != nil {
		return Invalid("%v", err)
	}
	return cmp.Or(
		validName("tenant", r.Tenant),
		IndexName(r.GetIndex()),
		That(r.Prefix == "", "a list of an index takes no prefix; the index has its own"),
		validText("a cursor", r.Cursor, limits.IndexQueryBytes),
		validPage("", r.Limit),
		validListCursor(r),
		validWait(r.GetAfter(), &r.WaitMs),
	)
}

// TooManyIndexes refuses a creation that has more than a tenant may.
func TooManyIndexes() *pb.Error { return Invalid("a tenant may have %d indexes", limits.Indexes) }

// TooManyFields refuses such an index.
func TooManyFields() *pb.Error { return Invalid("an index may have %d fields", limits.IndexFields) }
