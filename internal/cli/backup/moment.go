package backup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/operate/archive/past"
	"tidewell.dev/homeport/internal/system/userfile"
)

// source is what a restore reads: a backup's file, or one that was made from an archive.
type source struct {
	file *os.File
	// moment is nil for a backup's file. It was read from the folder dir.
	moment *past.Moment
	dir    string
}

func (f *restoreFlags) open(s *session.Session, path string) (source, error) {
	info, err := os.Stat(path)
	if isFolder := err == nil && info.IsDir() && path != "-"; isFolder {
		return f.openArchive(s, path)
	}
	if f.at != "" && (err == nil || path == "-") {
		return source{}, errors.New("--at needs the folder of an archive, which `homeport backup --follow` keeps; a file has one time")
	}
	file, err := userfile.OpenSeekable(path, s.In)
	if err == nil {
		s.Note("Checking %s.", path)
	}
	return source{file: file}, err
}

func (f *restoreFlags) openArchive(s *session.Session, dir string) (source, error) {
	a, err := past.Open(dir)
	if err != nil {
		return source{}, err
	}
	at, err := parseAt(f.at, a)
	if err != nil {
		return source{}, err
	}
	file, err := userfile.Nameless("")
	if err != nil {
		return source{}, err
	}
	s.Note("Reading %s as of %s.", dir, past.Spell(at.UnixMilli()))
	progress := s.Progress()
	moment, err := a.Backup(s.Ctx, file, at, f.tenants, func(n int) { progress("%s", session.Count(n, "tenant")) })
	if err == nil && len(moment.Seqs) == 0 {
		err = errors.Join(moment.LeftOut...)
	}
	if err != nil {
		return source{}, errors.Join(fmt.Errorf("nothing was changed: %w", err), file.Close())
	}
	f.tenants = slices.DeleteFunc(f.tenants, func(tenant string) bool {
		_, kept := moment.Seqs[tenant]
		return !kept
	})
	return source{file, moment, dir}, nil
}

// checkArchive reads all of the folder, in a dry run of every tenant at its end.
func (f *restoreFlags) checkArchive(s *session.Session, src source) error {
	if src.moment == nil || f.at != "end" || len(f.tenants) > 0 {
		return nil
	}
	s.Note("Checking every file of %s.", src.dir)
	return past.Verify(s.Ctx, src.dir)
}

func parseAt(text string, a *past.Archive) (time.Time, error) {
	spans := a.Spans()
	switch {
	case text == "end" && a.CutShort() != nil:
		return time.Time{}, fmt.Errorf("the archive has lost its end: %w; give --at a time, for %s",
			a.CutShort(), a.Describe())
	case text == "end" && len(spans) > 0:
		return spans[len(spans)-1].To, nil
	case text == "end":
		return time.Time{}, fmt.Errorf("the archive has no end to restore to: %s", a.Describe())
	case text == "":
		return time.Time{}, fmt.Errorf("an archive needs --at TIME, or --at end; %s", a.Describe())
	}
	// RFC 3339 allows a space and small letters. Other commands print the space.
	at, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(text, " ", "T", 1)))
	if err != nil {
		return at, fmt.Errorf("--at takes RFC 3339 with its zone, such as 2027-01-10T14:05:00Z, or end; %q is neither", text)
	}
	return at, nil
}

// leftOut names the tenants that the archive does not have at the time.
func (src source) leftOut() error {
	if src.moment == nil {
		return nil
	}
	return errors.Join(src.moment.LeftOut...)
}

// seqsOf returns the write that each of some tenants is as of, or nil for a backup's file.
func (src source) seqsOf(targets map[string]string, skipped []string) map[string]uint64 {
	if src.moment == nil {
		return nil
	}
	seqs := maps.Clone(src.moment.Seqs)
	maps.DeleteFunc(seqs, func(tenant string, _ uint64) bool { return targets[tenant] == "" })
	for _, tenant := range skipped {
		delete(seqs, tenant)
	}
	return seqs
}

func saySeqs(s *session.Session, seqs map[string]uint64) {
	for _, tenant := range slices.Sorted(maps.Keys(seqs)) {
		s.Say("%s as of seq %d", tenant, seqs[tenant])
	}
}
