package edit

import (
	"bytes"
	"cmp"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func ordered(t *testing.T, scalar string) []byte {
	form, ok := AppendOrdered(nil, []byte(scalar))
	if !ok {
		t.Fatalf("%s has no ordered form", scalar)
	}
	return form
}

func TestOrderedFormsSortAsTheirValues(t *testing.T) {
	// Each line is one value.
	lines := []string{
		"null", "false", "true", "-1e4000000000", "-1e200", "-12", "-1.25", "-1.2 -12e-1", "-1e-200", "0 -0 0.00 0e99999999999999999999",
		"1e-4000000000", "1e-129", "1e-128", "0.5", "1 1.0 0.01E+2", "9007199254740992", "9007199254740993", "1e125", "1e126", "1e4000000000",
		`""`, `"\u0000"`, `"\u0000\u0000"`, `"\u0001"`, `"1"`, `"a" "\u0061"`, `"a\u0000"`, `"ab"`, `"é" "\u00e9"`, `"🍋" "\ud83c\udf4b"`,
	}
	for i, line := range lines {
		for j, other := range lines {
			for _, a := range strings.Fields(line) {
				for _, b := range strings.Fields(other) {
					x, y := ordered(t, a), ordered(t, b)
					if bytes.Compare(x, y) != cmp.Compare(i, j) || i != j && bytes.HasPrefix(x, y) {
						t.Errorf("%s is %x, and %s is %x", a, x, b, y)
					}
				}
			}
		}
	}
	if _, ok := AppendOrdered(nil, []byte("1e99999999999999999999")); ok {
		t.Error("an exponent was cut short")
	}
}

func TestOrderedNumbersSortAsFractionsDo(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	number := func() (string, *big.Rat) {
		text := fmt.Sprintf("%d.%02de%d", r.IntN(41)-20, r.IntN(4)*25, r.IntN(5)-2+130*(r.IntN(3)-1))
		exact, _ := new(big.Rat).SetString(text)
		return text, exact
	}
	for range 20_000 {
		a, x := number()
		b, y := number()
		if bytes.Compare(ordered(t, a), ordered(t, b)) != x.Cmp(y) {
			t.Fatalf("%s and %s sort wrongly", a, b)
		}
	}
}

func TestAPickerFindsWhatAConditionWould(t *testing.T) {
	var picker Picker
	var slots []int
	for _, pointer := range []string{"/a", "/b/c", "/b/1", "/x~1y"} {
		slot, _ := picker.Add(pointer)
		slots = append(slots, slot)
	}
	for document, want := range map[string]string{
		`7`: ",,,",
		` { "\u0061" : "}" , "b": {"c": null, "a": 2}, "x/y": true }`: `"}",null,,true`,
		`{"a": [1], "b": [5, 6]}`:                                     ",,6,",
		`{"a": 1, "a": 1, "a": 1}`:                                    ",,,",
		`{"b": {"c": 1}, "b": {"1": 2}, "x/y": -1e3}`:                 ",,,-1e3",
	} {
		found := picker.Pick(nil, []byte(document))
		got := make([]string, len(slots))
		for i, slot := range slots {
			if IsScalar(found[slot]) {
				got[i] = string(found[slot])
			}
		}
		if strings.Join(got, ",") != want {
			t.Errorf("in %s it found %q, want %s", document, got, want)
		}
	}
}

// A repeated name voids the results below it, and each document clears them all. So their number bounds that work.
func TestAPickerHasOneResultForEachPathHoweverDeep(t *testing.T) {
	const paths, depth = 32, 500
	var picker Picker
	for i := range paths {
		slot, err := picker.Add(fmt.Sprint("/a/", i, strings.Repeat("/x", depth)))
		if err != nil || slot != i {
			t.Fatalf("path %d has the slot %d: %v", i, slot, err)
		}
	}
	deep := `"a":{"7":` + strings.Repeat(`{"x":`, depth) + "42" + strings.Repeat("}", depth+1)
	found := picker.Pick(nil, []byte("{"+deep+"}"))
	if len(found) != paths || string(found[7]) != "42" {
		t.Fatalf("it gave %d results for %d paths, and %q for the one that is there", len(found), paths, found[7])
	}
	found = picker.Pick(found, []byte("{"+deep+strings.Repeat(`,"a":0`, 170_000)+"}"))
	if slices.ContainsFunc(found, IsScalar) {
		t.Errorf("it found %q below a repeated name", found)
	}
}
