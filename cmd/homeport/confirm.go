package main

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func yesFlag(command *cobra.Command) *bool {
	// This lets a script run the command. Off, since what it does cannot be undone. Give it where nobody can answer.
	// Gain not measured; no journal entry.
	return command.Flags().BoolP("yes", "y", false, "go ahead without asking")
}

// confirm has the operator type a word before something that cannot be undone.
func (s *session) confirm(yes bool, word string) error {
	if yes {
		return nil
	}
	fmt.Fprintf(s.side, "Type %q to go ahead: ", word)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(s.in).ReadString('\n')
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
	case <-s.ctx.Done():
	}
	s.note("")
	return errors.New("not confirmed; nothing was changed. In a script, add --yes")
}
