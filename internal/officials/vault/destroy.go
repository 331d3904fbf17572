package vault

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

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
	// Of a backup nothing remains.
	remains []byte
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
			if c.Path, err = filepath.EvalSymlinks(c.Path); err != nil {
				return 0, nil, err
			}
			if !slices.ContainsFunc(copies, func(other Copy) bool { return other.Path == c.Path }) {
				copies = append(copies, c)
			}
		}
	}
	if len(copies) == 0 || slices.ContainsFunc(copies, func(c Copy) bool { return c.server.Office != copies[0].server.Office }) {
		return 0, nil, errors.New("name the files of exactly one office")
	}
	return copies[0].server.Office, copies, nil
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
		return []Copy{{Path: path, server: federation.ReplicaID{Office: l.Office}}}, nil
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
		copies = append(copies, Copy{file, id, dataOf(m, path), path, federation.Secrets{Key: s.Key}.Encode()})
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
