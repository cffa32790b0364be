package workload

import (
	"math"
	"math/rand/v2"
)

// Table draws an index by weight in constant time, by Walker's alias method.
type Table []column

// column is one equally likely choice, split between its own index and one other.
type column struct{ own, other uint32 }

// NewTable returns the table of weights that are not all zero.
func NewTable(weights []float64) Table {
	t := make(Table, len(weights))
	height, total := make([]float64, len(weights)), Sum(weights)
	var short, tall []uint32
	for i, w := range weights {
		t[i].other = uint32(i)
		height[i] = w * float64(len(weights)) / total
		if height[i] < 1 {
			short = append(short, uint32(i))
		} else {
			tall = append(tall, uint32(i))
		}
	}
	for len(short) > 0 && len(tall) > 0 {
		s, donor := short[len(short)-1], tall[len(tall)-1]
		short = short[:len(short)-1]
		t[s] = column{own: uint32(height[s] * math.MaxUint32), other: donor}
		height[donor] -= 1 - height[s]
		if height[donor] < 1 {
			tall, short = tall[:len(tall)-1], append(short, donor)
		}
	}
	return t
}

// Draw returns an index.
func (t Table) Draw(random *rand.Rand) int {
	bits := random.Uint64()
	i := (bits >> 32) * uint64(len(t)) >> 32
	if uint32(bits) < t[i].own {
		return int(i)
	}
	return int(t[i].other)
}

// Sum adds up weights.
func Sum(weights []float64) (total float64) {
	for _, w := range weights {
		total += w
	}
	return total
}

// Zipf returns the shares of n ranks, the largest first. An exponent of 0 is uniform.
func Zipf(n int, exponent float64) []float64 {
	shares := make([]float64, n)
	for rank := range shares {
		shares[rank] = math.Pow(float64(rank+1), -exponent)
	}
	total := Sum(shares)
	for rank := range shares {
		shares[rank] /= total
	}
	return shares
}

// Ranks draws one of many ranks by Zipf's law, in little memory. The first exactRanks have a column each. Later ones
// share a column with their neighbours, whose popularity is all but the same.
type Ranks struct {
	columns Table
	firsts  []int // the first rank of each column, and then the count
}

const exactRanks = 1 << 13

// NewRanks takes a count of at least one.
func NewRanks(count int, exponent float64) *Ranks {
	firsts := []int{0}
	var weights []float64
	for first := 0; first < count; {
		width := min(1+first/exactRanks, count-first)
		middle := float64(first) + float64(width+1)/2
		weights = append(weights, float64(width)*math.Pow(middle, -exponent))
		first += width
		firsts = append(firsts, first)
	}
	return &Ranks{columns: NewTable(weights), firsts: firsts}
}

// Count returns how many ranks there are.
func (r *Ranks) Count() int { return r.firsts[len(r.columns)] }

// Draw returns a rank.
func (r *Ranks) Draw(random *rand.Rand) int {
	column := r.columns.Draw(random)
	if column < exactRanks {
		return column
	}
	return r.firsts[column] + random.IntN(r.firsts[column+1]-r.firsts[column])
}

// Draw returns the size of a document.
func (s Sizes) Draw(random *rand.Rand) int {
	return int(min(float64(s.Max), float64(s.Median)*math.Exp(s.sigma()*random.NormFloat64())))
}

// Mean returns about the mean size of a document.
func (s Sizes) Mean() int {
	return int(min(float64(s.Max), float64(s.Median)*math.Exp(s.sigma()*s.sigma()/2)))
}

func (s Sizes) sigma() float64 {
	const normalP99 = 2.3263
	return math.Log(float64(s.P99)/float64(s.Median)) / normalP99
}
