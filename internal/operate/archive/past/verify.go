package past

import (
	"context"
	"errors"
	"fmt"

	"tidewell.dev/homeport/internal/operate/archive/folder"
)

// Verify reads every file that a restore to any time could need, and names those that are missing or damaged.
func Verify(ctx context.Context, dir string) error {
	sound := map[folder.Name]bool{}
	err := verify(ctx, dir, sound)
	if err != nil && ctx.Err() == nil { // The archive's writer may have deleted an old generation meanwhile.
		err = verify(ctx, dir, sound)
	}
	if err != nil {
		return fmt.Errorf("some of the archive's times cannot be restored: %w", err)
	}
	return nil
}

// verify passes over the files that are known to be sound, and adds to them.
func verify(ctx context.Context, dir string, sound map[folder.Name]bool) error {
	a, err := Open(dir)
	if err != nil {
		return err
	}
	flaws := []error{a.CutShort()}
	if len(a.Spans()) > 1 {
		flaws = append(flaws, fmt.Errorf("files are missing between its copies: %s", a.Describe()))
	}
	for i, c := range a.chains {
		isNewest := i == len(a.chains)-1
		if c.last == nil && !isNewest && len(c.names) > 1 { // A kill may leave one.
			flaws = append(flaws, fmt.Errorf("the files %s to %s are damaged", c.names[0], c.names[len(c.names)-1]))
		}
		if c.abandoned || c.last == nil || c.last.Copied == 0 {
			continue
		}
		chain, err := folder.Load(dir, c.names.UpTo(c.last.Name.Number))
		flaws = append(flaws, err)
		for _, link := range chain {
			switch {
			case ctx.Err() != nil:
				return ctx.Err()
			case link.Hole != nil:
				flaws = append(flaws, link.Hole)
			case !sound[link.File.Name]:
				err := link.File.Verify()
				sound[link.File.Name] = err == nil
				flaws = append(flaws, err)
			}
		}
	}
	return errors.Join(flaws...)
}
