package cli

import (
	"strings"
	"testing"
)

func TestAFlagThatWouldBeMisreadIsRefused(t *testing.T) {
	for line, want := range map[string]string{
		"node --default-quota 1,5GiB":            "not a size",
		"gateway --memory 1,5GiB":                "not a size",
		"node --far a:1\nb:2":                    "only the first line",
		"put acme k 1 --epoch 010":               "octal",
		"status --wait -5m":                      "negative",
		"stranded discard --prefix a --prefix b": "takes one value",
		"status --region east --region west":     "takes one value",
	} {
		command, flags, _ := Root().Find(strings.Split(line, " "))
		if err := command.ParseFlags(flags); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", line, err)
		}
	}
}
