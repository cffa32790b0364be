package shard

import (
	"fmt"
	"testing"
)

func TestAReadOfSeveralRecordsThatMeetsAWriteIsMadeAgainAtOneMoment(t *testing.T) {
	east, _ := peerShards(t)
	writes := 0
	write := func() {
		writes++
		east.put("a", fmt.Sprint(writes))
	}
	write()
	east.look(func(r *reading) {
		value := func() string { return string(r.recordsNamed("acme", []string{"a"})[0].Value) }
		var first, second string
		tenant, row, _ := r.admit("acme", "")
		row = r.afterOneWrite("acme", tenant, row, func() {
			first = value()
			write()
			second = value()
		})
		if first != second || first != fmt.Sprint(row.Seq) {
			t.Errorf("a read after write %d shows %s and then %s", row.Seq, first, second)
		}
	})
}
