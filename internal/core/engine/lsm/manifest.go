package lsm

import (
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
)

// openPebble opens the database, and tells of damage to its manifest. Pebble takes a record that fails
// its checksum for the torn end of the file, and silently opens the store as it was before that. That
// is an old disk, which the log or the other voters make up, but an operator must hear of it.
func openPebble(dir string, options *pebble.Options, logger *slog.Logger) (*pebble.DB, error) {
	manifest := manifestOf(dir, options)
	damage := checkManifest(manifest, options)
	db, err := pebble.Open(dir, options)
	if err != nil || !record.IsInvalidRecord(damage) {
		return db, err
	}
	logger.Error("the store's manifest is damaged, or a crash tore it; the log or other nodes will supply the rest", "file", manifest)
	if successor := manifestOf(dir, options); successor != "" && successor != manifest {
		_ = options.FS.Remove(manifest) // Pebble only keeps it for people to read
	}
	return db, nil
}

// manifestOf returns the path of the manifest that is in force, or nothing if it cannot be told.
func manifestOf(dir string, options *pebble.Options) string {
	found, err := pebble.Peek(dir, options.FS)
	if err != nil {
		return ""
	}
	return found.ManifestFilename
}

// checkManifest reads every record, and returns what ended that.
func checkManifest(path string, options *pebble.Options) error {
	file, err := options.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); err == nil; {
		var next io.Reader
		if next, err = records.Next(); err == nil {
			_, err = io.Copy(io.Discard, next)
		}
	}
	return err
}
