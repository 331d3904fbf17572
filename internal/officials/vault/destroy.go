package vault

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/officials/setup"
)

// A Copy is one file that holds a vote's secrets.
type Copy struct {
	Path   string
	server federation.ReplicaID // of a backup, only the office
	data   string               // the directory of its replica's log of this vote, if it has one
	dir    string               // in which it was found, unless it is a backup
	// remains is what the file keeps: a replica's signing key, which opens nothing.
	// Of a backup nothing remains but its tombstone, which is a file of another name.
	remains, tombstone []byte
}

// FindCopies returns the files with one office's secrets for a vote. Each path is a backup, a replica's
// directory or the directory of the office's keys. It may also be of a vote that this one has corrected.
// Anything of another office or vote is refused.
func FindCopies(m *federation.Manifest, paths []string, corrected ...*federation.Manifest) (office int, copies []Copy, _ error) {
	for _, path := range paths {
		found, err := copiesAt(m, path)
		if err != nil {
			if found = earlierCopiesAt(m, corrected, path); found == nil {
				return 0, nil, err
			}
		}
		for _, c := range found {
			// The file behind a link is what must go, and only once.
			c.Path = behindLinks(c.Path)
			copies = with(copies, c)
		}
	}
	if len(copies) == 0 || slices.ContainsFunc(copies, func(c Copy) bool { return c.server.Office != copies[0].server.Office }) {
		return 0, nil, errors.New("name the files of exactly one office")
	}
	return copies[0].server.Office, copies, nil
}

// with adds a copy, unless it is among the others.
func with(copies []Copy, c Copy) []Copy {
	absolute := func(path string) string {
		whole, _ := filepath.Abs(path) // it fails only without a working directory
		return cmp.Or(whole, path)
	}
	if slices.ContainsFunc(copies, func(other Copy) bool { return absolute(other.Path) == absolute(c.Path) }) {
		return copies
	}
	return append(copies, c)
}

// backupAt returns an office's backup as a copy. Its tombstone tells a repeated command that the
// file was destroyed. A path with neither is refused: it may be mistyped, and the backup whole elsewhere.
func backupAt(path string, m *federation.Manifest, office int) Copy {
	tombstone := fmt.Appendf(nil, "The backup of %s for the manifest %x was destroyed.\n", m.Offices[office].ID, m.Hash)
	return Copy{Path: path, server: federation.ReplicaID{Office: office}, tombstone: tombstone}
}

// destroyedAt returns the backup whose tombstone is beside a path, if that is of this vote.
func destroyedAt(m *federation.Manifest, path string) []Copy {
	text, _ := setup.ReadText(behindLinks(path) + tombstoneSuffix) // without one, the caller reports the missing backup
	for office := range m.Offices {
		if c := backupAt(path, m, office); strings.TrimSpace(text) == strings.TrimSpace(string(c.tombstone)) {
			return []Copy{c}
		}
	}
	return nil
}

// earlierCopiesAt returns the copies at a path that only a corrected vote has used, as those of their office in the last.
func earlierCopiesAt(last *federation.Manifest, corrected []*federation.Manifest, path string) []Copy {
	for _, old := range corrected {
		copies, err := copiesAt(old, path)
		if err != nil {
			continue
		}
		office := counterpart(last, &old.Offices[copies[0].server.Office])
		if office < 0 {
			return nil
		}
		for i := range copies {
			copies[i].server.Office, copies[i].data = office, ""
		}
		return copies
	}
	return nil
}

func copiesAt(m *federation.Manifest, path string) (copies []Copy, _ error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if copies = destroyedAt(m, path); copies != nil {
			return copies, nil
		}
	}
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		l, err := ReadLocked(path)
		if err != nil {
			return nil, err
		}
		if l.Manifest != m.Hash || !m.HasOffice(l.Office) {
			return nil, fmt.Errorf("%s is the backup of another vote, whose fingerprint is %s", path, federation.Fingerprint(l.Manifest))
		}
		return []Copy{backupAt(path, m, l.Office)}, nil
	}
	files, err := setup.RetiredSecrets(path, m)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		s, err := setup.ReadSecrets(file)
		if err != nil {
			return nil, err
		}
		id, err := m.CheckSecrets(s)
		if err != nil && !errors.Is(err, federation.ErrDestroyed) {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		copies = append(copies, Copy{Path: file, server: id, data: dataOf(m, path), dir: path, remains: federation.Secrets{Key: s.Key}.Encode()})
	}
	return copies, nil
}

// dataOf returns nothing for a directory of keys, or that of a replica which has not run under this very manifest.
func dataOf(m *federation.Manifest, path string) string {
	d := &setup.Directory{Path: path}
	own, err := setup.ReadManifest(d.ManifestFile())
	if _, noLog := os.Stat(filepath.Join(d.DataDir(), disklog.LogFile)); errors.Is(noLog, fs.ErrNotExist) || err == nil && own.Hash != m.Hash {
		return ""
	}
	return d.DataDir()
}
