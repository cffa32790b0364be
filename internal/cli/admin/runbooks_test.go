package admin

import (
	"os"
	"testing"
)

func TestStatusPointsToRunbooksThatExist(t *testing.T) {
	for _, f := range findings {
		if _, err := os.Stat("../../../docs/runbooks/" + f.runbook + ".md"); err != nil {
			t.Error(err)
		}
	}
}
