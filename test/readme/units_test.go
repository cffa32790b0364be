package readme

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoUnitAllowsACoreDump(t *testing.T) {
	units, _ := filepath.Glob("../../deploy/systemd/*.service")
	if len(units) == 0 {
		t.Fatal("there are no units")
	}
	for _, unit := range units {
		if text, err := os.ReadFile(unit); err != nil || !strings.Contains(string(text), "\nLimitCORE=0\n") {
			t.Errorf("%s lacks LimitCORE=0: %v", unit, err)
		}
	}
}
