package rest

import (
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json/jsontext"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
)

// exactText is a key or a path in a body. Package json would turn bad UTF-8, or half of a surrogate pair, into U+FFFD.
// Two keys would then name one record, and two paths one member.
type exactText string

func (k *exactText) UnmarshalJSON(value []byte) error {
	text, err := jsontext.AppendUnquote(nil, value)
	if err != nil {
		return validate.Invalid("a key or path must be a JSON string of whole UTF-8 characters, and %.50q is not", value)
	}
	*k = exactText(text)
	return nil
}

// startOfKeySchema is that of a prefix or a bound. A schema can count only characters, and the limit is in bytes.
func startOfKeySchema(shortest int) *huma.Schema {
	return &huma.Schema{
		Type: "string", Pattern: `^[^\x00-\x1f\x7f-\x9f]*$`, MinLength: &shortest, MaxLength: new(limits.NameLength),
		Description: "At most 256 bytes of UTF-8, with no control character.",
	}
}

func keySchema(example string) *huma.Schema {
	s := startOfKeySchema(1)
	s.Not = &huma.Schema{Enum: []any{".", ".."}}
	s.Examples = []any{example}
	return s
}

// muxPattern has a key take the whole rest of a path, since ServeMux takes the segment %2F for a trailing slash.
func muxPattern(path string) string { return strings.Replace(path, "{key}", "{key...}", 1) }

// pathKey returns the key that a record's path ends in.
func (in *input) pathKey() string {
	key := in.text(keyParameter)
	if strings.Contains(key, "/") {
		isOneSegment := strings.Count(in.path, "/") == strings.Count(recordPath, "/")
		in.refuse(validate.That(isOneSegment, `write the "/" of a key as %2F in a URL`))
	}
	return key
}
