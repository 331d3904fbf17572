package audit

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/durable"
)

const (
	// partSuffix marks a file that is still being written.
	partSuffix = ".part"
	publicDir  = 0o755
)

// Download copies all that an audit reads into the archive at dir, which it
// creates if need be. It checks that each file is what its office signed, but
// recounts nothing. Files that are there and sound are kept, so a second call
// resumes a download that was cut, and mends a damaged one.
//
// The report's findings say what could not be copied.
func Download(ctx context.Context, from Source, dir string, options Options) (*Report, error) {
	archive, err := prepare(from, dir)
	if err != nil {
		return nil, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	copies := newMirror(archive, from, abort)
	copies.open = copies.openLateOrders(ctx)
	w := &walker{source: copies, manifest: from.Manifest(), options: options}
	report, err := w.run(ctx, copier{w})
	if err != nil {
		return nil, err
	}
	return report, w.addTest(ctx, func(ctx context.Context) (*Report, error) {
		ofTest := testWalker(w.source, options)
		return ofTest.run(ctx, copier{ofTest})
	})
}

// prepare opens or creates the archive of a source's vote.
func prepare(from Source, dir string) (*Archive, error) {
	if err := create(dir, from.Manifest()); err != nil {
		return nil, fmt.Errorf("creating the archive: %w", err)
	}
	archive, err := OpenArchive(dir)
	if err != nil {
		return nil, fmt.Errorf("%w; give a new or empty directory", err)
	}
	if archive.manifest.Hash != from.Manifest().Hash {
		return nil, fmt.Errorf("%s is the archive of another vote, with the fingerprint %s", dir, archive.manifest.Fingerprint())
	}
	return archive, nil
}

// create starts an archive in a new or empty directory, or finishes a start that
// was cut. It leaves any other directory alone.
func create(dir string, m *federation.Manifest) error {
	if err := os.MkdirAll(dir, publicDir); err != nil {
		return err
	}
	names, err := os.ReadDir(dir)
	names = slices.DeleteFunc(names, func(e os.DirEntry) bool {
		return durable.IsDraft(e.Name(), formatFile) || durable.IsDraft(e.Name(), manifestFile)
	})
	switch {
	case err != nil:
	case len(names) == 0:
		err = durable.WriteFile(filepath.Join(dir, formatFile), durable.Public, []byte(formatLine))
	case len(names) > 1 || names[0].Name() != formatFile:
		return nil
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, manifestFile), durable.Public, m.Encode())
}

// A mirror is a Source that fills its archive from another as it is read.
type mirror struct {
	*Archive
	from  Source
	abort context.CancelCauseFunc // a failed write is no office's fault, and ends the download

	writing    sync.Mutex     // two reads may bring the same file
	amendments int            // how many the archive has, or -1 if its file is damaged
	open       map[place]bool // whose late orders a new file may outrun
}

// newMirror gives the archive the source's manifest, which from then on has the amendments of both.
func newMirror(archive *Archive, from Source, abort context.CancelCauseFunc) *mirror {
	m, kept := from.Manifest(), archive.manifest.Amendments()
	mirror := &mirror{Archive: &Archive{dir: archive.dir, manifest: m}, from: from, abort: abort, amendments: len(kept)}
	if m.Amend(m.EncodeAmendments(kept...)) != nil || archive.flaw != nil {
		mirror.amendments = -1
	}
	return mirror
}

// Read implements Source.
func (m *mirror) Read(ctx context.Context, office int, read func(api.Reader) error) error {
	var files []file
	recorded := func(r api.Reader) error {
		files = nil
		return read(r.Watched(func(name string, body []byte) { files = append(files, file{name, body}) }))
	}
	flaw := m.Archive.Read(ctx, office, recorded)
	kept := flaw == nil
	if kept && !slices.ContainsFunc(files, func(f file) bool { return api.Grows(f.name) }) {
		return nil
	}
	if err := m.from.Read(ctx, office, recorded); err != nil {
		if kept {
			return m.Archive.Read(ctx, office, read)
		}
		if api.Absent(err) && !api.Absent(flaw) {
			return fmt.Errorf("the archive's own copy is damaged, and cannot be had again now (%s): %w", err.Error(), flaw)
		}
		return err
	}
	return m.keep(office, files...)
}

// keep writes some of an office's files, or ends the download.
func (m *mirror) keep(office int, files ...file) error {
	err := m.write(office, files)
	if err != nil {
		m.abort(fmt.Errorf("writing the archive: %w", err))
	}
	return err
}

func (m *mirror) write(office int, files []file) error {
	m.writing.Lock()
	defer m.writing.Unlock()
	if err := m.keepAmendments(); err != nil {
		return err
	}
	for _, f := range files {
		if _, err := os.Stat(m.path(office, f.name)); err != nil {
			if err := m.setAsideOpen(); err != nil {
				return err
			}
		}
		if err := replaceFile(m.path(office, f.name), f.body); err != nil {
			return err
		}
	}
	return nil
}

// ReadEach implements replicated. The archive's own copy is one more, so that no list gives way to a shorter one.
func (m *mirror) ReadEach(ctx context.Context, office int, read func(api.Reader) error) []error {
	_ = m.Archive.Read(ctx, office, read) // Read deals with its faults
	if source, has := m.from.(replicated); has {
		return source.ReadEach(ctx, office, read)
	}
	_ = m.from.Read(ctx, office, read)
	return nil
}

type file struct {
	name string
	body []byte
}

// replaceFile never leaves half a file under the final name, which an audit
// would call altered. It does not sync: what a power cut damages fails its
// check, and is fetched again.
func replaceFile(path string, body []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), publicDir); err != nil {
		return err
	}
	if err := os.WriteFile(path+partSuffix, body, durable.Public); err != nil {
		return err
	}
	return os.Rename(path+partSuffix, path)
}
