package session

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func YesFlag(command *cobra.Command) *bool {
	// This lets a script run the command. Off, since what it does cannot be undone. Give it where nobody can answer.
	// Gain not measured; no journal entry.
	return command.Flags().BoolP("yes", "y", false, "go ahead without asking")
}

// Confirm has the operator type a word before something that cannot be undone.
func (s *Session) Confirm(yes bool, word string) error {
	if yes {
		return nil
	}
	fmt.Fprintf(s.Side, "Type %q to go ahead: ", word)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(s.In).ReadString('\n')
		typed <- line
	}()
	select {
	case line := <-typed:
		if strings.TrimSpace(line) == word {
			return nil
		}
		if line != "" {
			return errors.New("not confirmed; nothing was changed")
		}
	case <-s.Ctx.Done():
	}
	s.Note("")
	return errors.New("not confirmed; nothing was changed. In a script, add --yes")
}
