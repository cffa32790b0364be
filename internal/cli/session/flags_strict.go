package session

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// MakeFlagsStrict has the flags of a command, and of all beneath it, refuse what pflag would misread or drop.
func MakeFlagsStrict(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		strict := &strictValue{Value: flag.Value, flag: flag}
		// A process's later flag overrides an earlier one, as any flag overrides its file. But a command that is given
		// `--prefix a --prefix b` must not act on b alone.
		strict.once = command.Annotations[actsOnCluster] != "" && flag.Name != "cluster"
		switch value := flag.Value.(type) {
		case pflag.SliceValue:
			strict.once = false
			flag.Value = strictList{strict, value}
		case interface{ IsBoolFlag() bool }:
		default:
			flag.Value = strict
		}
		if flag.DefValue == "[]" || flag.DefValue == "0s" { // The help leaves these out only for pflag's own types.
			flag.DefValue = ""
		}
	})
	for _, child := range command.Commands() {
		MakeFlagsStrict(child)
	}
}

// actsOnCluster is the annotation of a command that remote has wrapped.
const actsOnCluster = "remote"

type strictValue struct {
	pflag.Value
	flag *pflag.Flag
	once bool
}

type strictList struct {
	*strictValue
	pflag.SliceValue
}

func (v *strictValue) Set(text string) error {
	if err := CheckText(v, text); err != nil {
		return err
	}
	before := v.String()
	if err := v.Value.Set(text); err != nil {
		return err
	}
	if v.once && v.flag.Changed && v.String() != before {
		return errors.New("the flag takes one value, and has another already")
	}
	return nil
}

var octal = regexp.MustCompile(`^\+?0[0-9_]+$`)

// CheckText refuses text that would not mean, as a value of this type, what its writer meant.
func CheckText(value pflag.Value, text string) error {
	whole := slices.Contains([]string{"int", "uint", "uint32", "int64", "uint64"}, value.Type())
	switch {
	case whole && octal.MatchString(text):
		return errors.New("a number cannot begin with 0, which would make it octal")
	case (whole || value.Type() == "duration") && strings.HasPrefix(text, "-"):
		return errors.New("it cannot be negative")
	case value.Type() == "stringSlice" && strings.Contains(strings.TrimSpace(text), "\n"):
		return errors.New("only the first line would be read; put commas between the items")
	}
	return nil
}
