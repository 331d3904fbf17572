package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"referendum/api"
	"referendum/federation"
)

// The top of an archive. Under officesDir, each office has a directory with the
// names of its public API.
const (
	formatFile   = "format"
	manifestFile = "manifest"
	officesDir   = "offices"

	formatLine = "referendum archive 1\n"
)

var errNoFile = fmt.Errorf("%w: there is no file", api.ErrUnreachable)

// An Archive is a directory that holds all that an audit reads.
type Archive struct {
	dir      string
	manifest *federation.Manifest
	flaw     error // in its amendments, for an audit to report and a download to mend
}

// OpenArchive opens an archive. It brings its own manifest, so whoever relies
// on it must compare that manifest's fingerprint with one that they trust.
func OpenArchive(dir string) (*Archive, error) {
	format, err := readFile(filepath.Join(dir, formatFile), 100)
	switch {
	case errors.Is(err, errNoFile):
		return nil, fmt.Errorf("%s is not an archive: it has no file %q", dir, formatFile)
	case err != nil:
		return nil, fmt.Errorf("%s is not an archive: %w", dir, err)
	case string(format) != formatLine:
		return nil, fmt.Errorf("%s has the format %q, but this program reads %q", dir, format, formatLine)
	}
	frozen, err := readFile(filepath.Join(dir, manifestFile), federation.MaxManifestBytes)
	if err != nil {
		return nil, fmt.Errorf("the archive's manifest: %w", err)
	}
	m, err := federation.ParseManifest(frozen)
	if err != nil {
		return nil, fmt.Errorf("the archive's manifest: %w", err)
	}
	archive := &Archive{dir: dir, manifest: m}
	archive.flaw = archive.readAmendments()
	return archive, nil
}

// Manifest implements Source.
func (a *Archive) Manifest() *federation.Manifest { return a.manifest }

// Read implements Source.
func (a *Archive) Read(ctx context.Context, office int, read func(api.Reader) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return read(api.Reader{Manifest: a.manifest, Office: office, Get: func(name string, limit int) ([]byte, error) {
		return readFile(a.path(office, name), limit)
	}})
}

// path stays inside the archive, because ids and names hold no dots or slashes
// but those that package api puts there.
func (a *Archive) path(office int, name string) string {
	return filepath.Join(a.dir, officesDir, a.manifest.Offices[office].ID, filepath.FromSlash(name))
}

// readFile looks before it reads, because an archive may come from anyone.
func readFile(path string, limit int) ([]byte, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w %s", errNoFile, path)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", api.ErrUnreachable, err)
	case !info.Mode().IsRegular() || info.Size() > int64(limit):
		return nil, fmt.Errorf("not a plain file of at most %d bytes", limit)
	}
	body, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", api.ErrUnreachable, err)
	}
	return body, nil
}
