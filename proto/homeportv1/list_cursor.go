package homeportv1

import (
	"encoding/base64"
	"strings"
)

// ListCursor is what ListResponse.next spells. The spelling needs no escaping in a URL, whatever the key.
type ListCursor struct {
	// Key is the first that the next page shows.
	Key string
	// Moment is set if the list is a snapshot. It is spelled as a [Moment] is.
	Moment string
}

// encodedCursor begins a cursor that is more than a plain key. No plain key has this character.
const encodedCursor = "~"

func (c ListCursor) String() string {
	if c.Moment == "" && PlainName(c.Key) {
		return c.Key
	}
	return encodedCursor + base64.RawURLEncoding.EncodeToString([]byte(c.Moment+"\x00"+c.Key+"\x00"))
}

// ParseListCursor reports false for a cursor that is damaged.
func ParseListCursor(text string) (_ ListCursor, ok bool) {
	encoded, isEncoded := strings.CutPrefix(text, encodedCursor)
	if !isEncoded {
		return ListCursor{Key: text}, PlainName(text)
	}
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	moment, rest, _ := strings.Cut(string(decoded), "\x00")
	key, whole := strings.CutSuffix(rest, "\x00")
	return ListCursor{Key: key, Moment: moment}, err == nil && whole
}
