package main

import (
	"crypto/sha256"
	"encoding/base64"
	"math/rand/v2"
	"regexp"
	"strings"
)

// Bulk is the mean number of bytes of noise that a document carries on the wire, so that stores fill and are
// written out. The noise follows from the document and is checked as it comes back, so the record is spared it.
type bulk int

// opening matches a document up to where its noise goes.
var opening = regexp.MustCompile(`\{"write": "[^"]*",  "key":"[^"]*" ,`)

// noise is long for one document in eight, and empty for the rest.
func (b bulk) noise(opening string) string {
	source := rand.NewChaCha8(sha256.Sum256([]byte(opening)))
	dice := rand.New(source)
	if b == 0 || dice.IntN(8) != 0 {
		return ""
	}
	raw := make([]byte, dice.IntN(12*int(b)))
	_, _ = source.Read(raw) // it cannot fail
	return `"noise":"` + base64.RawURLEncoding.EncodeToString(raw) + `",`
}

func (b bulk) add(text string) string {
	return opening.ReplaceAllStringFunc(text, func(o string) string { return o + b.noise(o) })
}

// remove undoes add. A document whose noise is wrong or missing is marked, so that it equals none that was sent.
func (b bulk) remove(text string) string {
	var out strings.Builder
	for at := opening.FindStringIndex(text); at != nil; at = opening.FindStringIndex(text) {
		out.WriteString(text[:at[1]])
		var intact bool
		if text, intact = strings.CutPrefix(text[at[1]:], b.noise(text[at[0]:at[1]])); !intact {
			out.WriteString(`"damaged":true,`)
		}
	}
	return out.String() + text
}
