package homeportv1

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// PrintableKey returns a key for a line of text, spelt so that a shell reads the same key back. It quotes one that has
// a space or a character that means something to a shell. Only a character that is invisible, or would turn the line
// around, is escaped.
func PrintableKey(key string) string {
	if !strings.ContainsAny(key, " \"'\\$`!&|;<>()*?[]{}#~") && !hasHidden(key) {
		return key
	}
	return quoteForShell(key)
}

var goQuotation = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// WithPrintableKeys spells as [PrintableKey] does the keys that a refusal's words quote in Go's syntax.
func WithPrintableKeys(words string) string {
	return goQuotation.ReplaceAllStringFunc(words, func(quoted string) string {
		key, err := strconv.Unquote(quoted)
		if err != nil {
			return quoted
		}
		return quoteForShell(key)
	})
}

// quoteForShell uses the plainest quotes that keep the key whole.
func quoteForShell(key string) string {
	switch {
	case hasHidden(key):
		return escapeForShell(key)
	case !strings.ContainsAny(key, "\"\\$`!"):
		return `"` + key + `"`
	case !strings.Contains(key, "'"):
		return "'" + key + "'"
	default:
		return escapeForShell(key)
	}
}

// escapeForShell spells hidden characters by their bytes, since a shell's \u depends on its locale.
func escapeForShell(key string) string {
	quoted := []byte("$'")
	for i := 0; i < len(key); {
		c, size := utf8.DecodeRuneInString(key[i:])
		switch {
		case hiddenAt(key, i):
			for _, b := range []byte(key[i : i+size]) {
				quoted = fmt.Appendf(quoted, `\x%02x`, b)
			}
		case c == '\'' || c == '\\':
			quoted = append(quoted, '\\', byte(c))
		default:
			quoted = append(quoted, key[i:i+size]...)
		}
		i += size
	}
	return string(quoted) + "'"
}

func hasHidden(key string) bool {
	for i := range key {
		if hiddenAt(key, i) {
			return true
		}
	}
	return false
}

// hiddenAt reports whether the character at an offset looks like a space or like nothing, or reorders others. A joiner
// or a tag after a character beyond ASCII does show: it is part of an emoji, or shapes a letter.
func hiddenAt(key string, i int) bool {
	c, size := utf8.DecodeRuneInString(key[i:])
	switch {
	case c == utf8.RuneError:
		return size == 1
	case unicode.Is(unicode.Join_Control, c), c >= firstTag && c <= lastTag:
		return i == 0 || key[i-1] < utf8.RuneSelf
	default:
		return c != ' ' && unicode.In(c, unicode.Cc, unicode.Cf, unicode.Z)
	}
}

// Tags spell the name of a region in the emoji of its flag.
const firstTag, lastTag = 0xe0020, 0xe007f
