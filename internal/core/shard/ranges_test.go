package shard

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/reads"
)

func TestAReadOfSeveralRecordsThatMeetsAWriteIsMadeAgainAtOneMoment(t *testing.T) {
	east, _ := peerShards(t)
	writes := 0
	write := func() {
		writes++
		east.put("a", fmt.Sprint(writes))
	}
	write()
	east.Look(func(r *reads.Reading) {
		value := func() string { return string(r.RecordsNamed("acme", []string{"a"})[0].Value) }
		var first, second string
		tenant, row, _ := r.Admit("acme", "")
		row = r.AfterOneWrite("acme", tenant, row, func() {
			first = value()
			write()
			second = value()
		})
		if first != second || first != fmt.Sprint(row.Seq) {
			t.Errorf("a read after write %d shows %s and then %s", row.Seq, first, second)
		}
	})
}
