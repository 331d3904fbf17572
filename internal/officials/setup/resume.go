package setup

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"referendum/internal/base/durable"
)

// resume takes up a directory that an earlier [Write] of the same replacement has made, or was killed in making.
// It leaves one that is whole, and empties one that is not. It touches no directory with anything else
// in it, such as the log of a replica that has run, so nothing is lost that would not be written again.
func (d *Directory) resume(c Contents) (whole bool, _ error) {
	entries, err := listDir(d.Path)
	if !c.Replacement || err != nil { // Write says what is wrong with the path
		return false, nil
	}
	secrets := filepath.Join(d.Path, secretsName)
	files := map[string]func() []byte{
		secrets: c.Secrets.Encode, d.ManifestFile(): c.Manifest.Encode,
		AmendmentsFile(d.ManifestFile()): func() []byte { return c.Manifest.EncodeAmendments(c.Manifest.Amendments()...) },
	}
	if d.municipal() {
		files[d.RollFile()] = c.Roll.Encode
	}
	if d.needsTowns() {
		files[d.townsFile()] = c.Roll.EncodeTowns
	}
	var drafts []string
	for _, entry := range entries {
		path := filepath.Join(d.Path, entry.Name())
		isDraftOf := func(file string) bool {
			return durable.IsDraft(entry.Name(), filepath.Base(file)) || durable.IsDraft(entry.Name(), "."+filepath.Base(file))
		}
		switch encode := files[path]; {
		case encode != nil && hasBytes(path, encode()):
			whole = whole || path == secrets // they come last
		case slices.ContainsFunc(slices.Collect(maps.Keys(files)), isDraftOf):
			drafts = append(drafts, path)
		case path != d.DataDir() || !isEmptyDir(path):
			return false, nil
		}
	}
	if whole {
		if _, err := Open(d.Path); err != nil { // somebody has taken files out of it
			whole = false
		}
	}
	for _, draft := range drafts {
		err = errors.Join(err, os.Remove(draft))
	}
	if whole || err != nil {
		return whole, err
	}
	return false, d.Unmake()
}

func hasBytes(path string, want []byte) bool {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() != int64(len(want)) {
		return false
	}
	got, err := os.ReadFile(path)
	return err == nil && bytes.Equal(got, want)
}

func isEmptyDir(path string) bool {
	entries, err := os.ReadDir(path)
	return err == nil && len(entries) == 0
}
