package compression

import "tidewell.dev/homeport/internal/core/storage/compression/phrases"

// What a dictionary is trained on. Fewer samples would not pay for it, and more add little.
const (
	FewestSamples     = 8
	FewestSampleBytes = 4 << 10
	MostSamples       = 64
	mostSampleBytes   = 32 << 10
)

// New trains a tenant's dictionary. Its ID is made of the low bits of name, which no caller may be able to choose.
func New(name uint64, samples [][]byte) *Dictionary {
	table, err := phrases.Parse(phrases.Train(samples))
	if err != nil {
		panic(err)
	}
	d := &Dictionary{id: ID(name%idMarker) | idMarker, table: table}
	d.share = uint8(min(shareKept(d, samples), 255))
	return d
}

// Improve returns a new dictionary for some documents of one tenant, or nil if it would not be clearly better than the
// current one, which may be nil. It calls name only if it trains one.
func Improve(current *Dictionary, documents [][]byte, name func() uint64) *Dictionary {
	samples := sample(documents)
	if samples == nil {
		return nil
	}
	now := shareKept(current, samples)
	if current != nil && !clearlyBelow(current.share, now) {
		return nil
	}
	if d := New(name(), samples); clearlyBelow(d.share, now) {
		return d
	}
	return nil
}

// Suits reports whether the dictionary has compressed some documents about as well as its samples.
func (d *Dictionary) Suits(compressedBytes, plainBytes int) bool {
	return !clearlyBelow(d.share, 256*compressedBytes/max(plainBytes, 1))
}

// clearlyBelow allows for a dictionary doing somewhat better on its own samples than on other documents.
func clearlyBelow(share uint8, other int) bool { return 4*int(share) <= 3*other }

// sample returns some of the small documents, evenly spread, or nil if there are too few.
func sample(documents [][]byte) (samples [][]byte) {
	isSmall := func(document []byte) bool { return 0 < len(document) && len(document) < LargeBytes }
	count, size := 0, 0
	for _, document := range documents {
		if isSmall(document) {
			count++
			size += len(document)
		}
	}
	if count < FewestSamples || size < FewestSampleBytes {
		return nil
	}
	wanted, credit := min(count, MostSamples, count*mostSampleBytes/size), 0
	for _, document := range documents {
		if isSmall(document) {
			credit += wanted
		}
		if credit >= count {
			credit -= count
			samples = append(samples, document)
		}
	}
	return samples
}

// shareKept returns how much of their size some documents keep, in 256ths.
func shareKept(d *Dictionary, documents [][]byte) int {
	plain, kept := 1, 1
	for _, document := range documents {
		plain += len(document)
		kept += len(Compress(d, document))
	}
	return 256 * kept / plain
}
