package compression_test

import (
	"bytes"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/compression"
)

func named(name uint64) func() uint64 { return func() uint64 { return name } }

func TestEveryShapeShrinksWithItsTenantsDictionary(t *testing.T) {
	for shape, least := range map[string]float64{
		"wholesale": 3.1, "storefront": 3.8, "indented": 4.5, "grid": 2.8, "messages": 1.6, "sealed": 1.35,
	} {
		d, plain, compressed := compression.Improve(nil, shaped(shape, 1, 500), named(1)), 0, 0
		for _, document := range shaped(shape, 2, 500) {
			plain += len(document)
			compressed += len(roundTrip(t, d, document))
		}
		if ratio := float64(plain) / float64(compressed); ratio < least {
			t.Errorf("%s orders shrink only %.2f times", shape, ratio)
		}
	}
}

func TestADictionaryIsRenewedOnlyWhenTheShapeChanges(t *testing.T) {
	d := compression.New(1, shaped("wholesale", 1, 64))
	if compression.Improve(d, shaped("wholesale", 2, 64), named(2)) != nil {
		t.Error("more of the same got a new one")
	}
	if compression.Improve(d, shaped("storefront", 2, 64), named(2)) == nil {
		t.Error("another shape got none")
	}
	if compression.Improve(nil, shaped("storefront", 2, compression.FewestSamples-1), named(2)) != nil {
		t.Error("a few documents got one")
	}
}

func TestNoDocumentDecidesTheNameOfATenantsDictionary(t *testing.T) {
	samples := shaped("wholesale", 1, 20)
	d := compression.New(7, samples)
	if compression.New(7, shaped("grid", 1, 20)).ID() != d.ID() || compression.New(8, samples).ID() == d.ID() {
		t.Error("the name depends on the samples, or not on the node's number")
	}
	parsed, err := compression.Parse(d.Bytes())
	if err != nil || parsed.ID() != d.ID() || !bytes.Equal(roundTrip(t, parsed, samples[0]), roundTrip(t, d, samples[0])) {
		t.Errorf("it is another once stored: %v", err)
	}
	if _, err := compression.Decompress(nil, compression.New(8, samples), roundTrip(t, d, samples[0])); err == nil {
		t.Error("a dictionary of another name decompressed it")
	}
}
