package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

const twoLarge = `"large_tenants": [{"records": 20000000, "share": 0.1}, {"records": 50, "share": 0.4}], "phases": [{}]`

func TestLargeTenantsComeOnTopOfTheOthers(t *testing.T) {
	w, without := parse(t, twoLarge), parse(t, `"phases": [{}]`)
	shares, hot := w.Shares(0)
	if !slices.Equal(shares[40000:], []float64{0.1, 0.4}) || math.Abs(Sum(shares)-1) > 1e-9 || len(hot) != 2 {
		t.Errorf("they have %v of %v, and %v are hot", shares[40000:], Sum(shares), hot)
	}
	if w.TenantName(7) != without.TenantName(7) || w.Records(7) != 1500 || w.Records(40000) != 20_000_000 {
		t.Error("the other tenants' data must stay as it is, so that it is loaded only once")
	}
	if ranks := w.Split(2, 3); !slices.Equal(ranks, []int{40001}) {
		t.Errorf("the generator of the busiest tenant has %d tenants", len(ranks))
	}
}

func TestScaleMultipliesALargeTenantsRecordsAndRenamesIt(t *testing.T) {
	w := parse(t, twoLarge)
	scaled, err := w.Scaled(0.001)
	if err != nil {
		t.Fatal(err)
	}
	if want := []LargeTenant{{20_000, 0.1}, {1, 0.4}}; !slices.Equal(scaled.LargeTenants, want) {
		t.Errorf("they are %v", scaled.LargeTenants)
	}
	if scaled.TenantName(40) == w.TenantName(40000) {
		t.Error("tenants of two sizes have one name")
	}
}

func TestMistakesInLargeTenantsAreNamed(t *testing.T) {
	for tenants, complaint := range map[string]string{
		`{"share": 0.1}`:                "large_tenants[0].records is 0",
		`{"records": 5, "share": -0.1}`: "large_tenants[0].share is -0.1",
		`{"records": 5, "size": 1}`:     `unknown field "size"`,
		`{"records": 5, "share": 0.6}, {"records": 5, "share": 0.6}`: "add up to 1.2",
	} {
		text := `{"name": "x", "tenants": 5, "records_per_tenant": 5, "phases": [{}], "large_tenants": [` + tenants + `]}`
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s: got %v, want %q", tenants, err, complaint)
		}
	}
}

func TestTheRanksOfManyKeysFollowZipfsLaw(t *testing.T) {
	const keys, draws = 1_000_000, 200_000
	for _, exponent := range []float64{0, 0.99} {
		ranks, shares, random := NewRanks(keys, exponent), Zipf(keys, exponent), rand.New(rand.NewPCG(1, 1))
		drawn := make([]int, draws)
		for i := range drawn {
			drawn[i] = ranks.Draw(random)
		}
		slices.Sort(drawn)
		for _, rank := range []int{1, 1000, 100_000, 700_000, keys} {
			below, _ := slices.BinarySearch(drawn, rank)
			if got, want := float64(below)/draws, Sum(shares[:rank]); math.Abs(got-want) > 0.005 {
				t.Errorf("with an exponent of %v, %.3f of the draws are below %d, not %.3f", exponent, got, rank, want)
			}
		}
	}
}
