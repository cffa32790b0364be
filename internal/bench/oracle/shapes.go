package oracle

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// Shape is a way in which a merchant's software writes orders. It adds an order's fields until doc has the given
// length.
type Shape func(doc []byte, random *rand.Rand, length int) []byte

// Shapes has them by the names of workload.ShapeNames. They differ in what makes them hard to compress.
var Shapes = map[string]Shape{
	"wholesale": appendOrder,
	// Nested objects, with UUIDs, dates, addresses, URLs and amounts as strings.
	"storefront": templated(
		`,"id":"<uuid>","createdAt":"<time>"`,
		`,"financialStatus":"<PENDING|PAID|PAID|PAID|REFUNDED>","taxExempt":<false|false|true>`,
		`,"customer":{"email":"<word>.<word>@<example.com|example.org|mail.example>","phone":"+1<9><9><9>555<9999>"}`,
		`,"lineItems":[`,
		`{"url":"https://shop.example/products/<word>-<word>","quantity":<12>,`+
			`"price":{"amount":"<300>.<00|50|95|99>","currencyCode":"USD"},"discount":null}`),
	// A mainframe's export: indented, with long names in capitals and numbers padded with zeros.
	"indented": templated(
		",\n    \"DOCUMENT_NUMBER\": \"00045<99999>\",\n    \"SALES_ORGANIZATION\": \"<1000|1010|2000>\"",
		",\n    \"REQUESTED_DELIVERY\": \"20270<9><2><9>\",\n    \"INCOTERMS\": \"<EXW|FCA|DAP|DDP>\"",
		",\n    \"POSITIONS\": [",
		"\n        {\n            \"MATERIAL\": \"0000000000<99999999>\",\n            \"UNIT\": \"<PCE|KGM|PAL>\","+
			"\n            \"NET_WEIGHT\": <900>.<999>\n        }"),
	// Few names and many numbers: a quantity for each size, under keys that are data themselves.
	"grid": templated(
		`,"acct":<9999999>,"geo":[<89>.<999999>,-<179>.<999999>]`,
		`,"grid":[`,
		`{"<99999>-<BLK|NVY|RED|WHT|OLV>":[<3>,<24>,<48>,<48>,<24>,<6>],"p":<120>.<99>}`),
	// Mostly what people typed, from a large vocabulary and in two scripts.
	"messages": templated(
		`,"subject":"<word> <word>"`,
		`,"thread":[`,
		`{"from":"<buyer|seller>","text":"<sentence> <sentence>"}`),
	// Encrypted by the merchant, so that only its encoding can be compressed.
	"sealed": templated(
		`,"alg":"A256GCM","iv":"<base64>"`,
		`,"parts":[`,
		`"<base64><base64><base64><base64>"`),
}

// part appends one piece of a template.
type part func(doc []byte, random *rand.Rand) []byte

// templated makes a shape of some templates: those of a heading, the opening of a list, and the list's item. An order
// has as many as fit, and a remark for the rest.
func templated(templates ...string) Shape {
	last := len(templates) - 1
	item := templates[last]
	templates[last-1] += item
	templates[last] = "," + item
	var fields [][]part
	for _, template := range templates {
		fields = append(fields, parseTemplate(template))
	}
	return func(doc []byte, random *rand.Rand, length int) []byte {
		for n := 0; ; n++ {
			longer := doc
			for _, p := range fields[min(n, last)] {
				longer = p(longer, random)
			}
			if len(longer)+len("]") <= length {
				doc = longer
				continue
			}
			if n >= last {
				doc = append(doc, ']')
			}
			return appendRemark(doc, random, length)
		}
	}
}

func appendRemark(doc []byte, random *rand.Rand, length int) []byte {
	const opening = `,"memo":"`
	if len(doc)+len(opening) < length {
		doc = append(doc, opening...)
		for len(doc) < length {
			doc = append(appendWord(doc, random, latin), ' ')
		}
		return append(doc[:length-1], '"')
	}
	return append(doc, strings.Repeat(" ", max(0, length-len(doc)))...)
}

// parseTemplate reads text with blanks: <99> for a number up to that, <a|b> for a choice, or a name from blanks.
func parseTemplate(template string) (parts []part) {
	for template != "" {
		text, rest, found := strings.Cut(template, "<")
		parts = append(parts, func(doc []byte, _ *rand.Rand) []byte { return append(doc, text...) })
		if !found {
			break
		}
		var blank string
		blank, template, _ = strings.Cut(rest, ">")
		parts = append(parts, parseBlank(blank))
	}
	return parts
}

func parseBlank(blank string) part {
	if named := blanks[blank]; named != nil {
		return named
	}
	if most, err := strconv.ParseInt(blank, 10, 64); err == nil {
		return func(doc []byte, random *rand.Rand) []byte { return strconv.AppendInt(doc, random.Int64N(most+1), 10) }
	}
	choices := strings.Split(blank, "|")
	return func(doc []byte, random *rand.Rand) []byte { return append(doc, choices[random.IntN(len(choices))]...) }
}

var blanks = map[string]part{
	"uuid": func(doc []byte, random *rand.Rand) []byte {
		for _, n := range [...]int{8, 4, 4, 4, 12} {
			doc = append(appendFrom(doc, random, "0123456789abcdef", n), '-')
		}
		return doc[:len(doc)-1]
	},
	"base64": func(doc []byte, random *rand.Rand) []byte {
		return appendFrom(doc, random, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/", 16)
	},
	"time": func(doc []byte, random *rand.Rand) []byte {
		return time.Unix(1_790_000_000+random.Int64N(30_000_000), 0).UTC().AppendFormat(doc, time.RFC3339)
	},
	"word": func(doc []byte, random *rand.Rand) []byte { return appendWord(doc, random, latin) },
	"sentence": func(doc []byte, random *rand.Rand) []byte {
		s := [...]script{latin, latin, cyrillic}[random.IntN(3)]
		for range 2 + random.IntN(8) {
			doc = append(appendWord(doc, random, s), ' ')
		}
		return append(doc[:len(doc)-1], '.')
	},
}

func appendFrom(doc []byte, random *rand.Rand, alphabet string, n int) []byte {
	for range n {
		doc = append(doc, alphabet[random.IntN(len(alphabet))])
	}
	return doc
}

// script has consonants and vowels.
type script [2][]rune

var (
	latin    = script{[]rune("bcdfghjklmnprstvwz"), []rune("aeiouy")}
	cyrillic = script{[]rune("бвгджзклмнпрстфхчш"), []rune("аеиоуыя")}
)

// appendWord adds one of 20,000 made-up words. As in a language, they follow Zipf's law, and the common ones are short.
func appendWord(doc []byte, random *rand.Rand, s script) []byte {
	rarity := random.Float64()
	spelling := uint64(math.Pow(20_000, rarity)) * 0x9e3779b97f4a7c15
	for i := range 2 + int(7*rarity) {
		letters := s[i%2]
		doc = utf8.AppendRune(doc, letters[spelling%uint64(len(letters))])
		spelling /= uint64(len(letters))
	}
	return doc
}
