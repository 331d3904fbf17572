package setup

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"referendum/internal/base/durable"
	"referendum/internal/node/disklog"
	"referendum/internal/node/replica"
)

// resume takes up a directory that an earlier [Write] of the same contents has made, or was killed in making.
// It leaves one that is whole, and empties one that is not. It touches no directory with anything else
// in it, such as the log of a replica that has run, so nothing is lost that would not be written again.
func (d *Directory) resume(c Contents) (whole bool, _ error) {
	entries, err := listDir(d.Path)
	if err != nil { // Write says what is wrong with the path
		return false, nil
	}
	secrets := filepath.Join(d.Path, secretsName)
	files := map[string]func() []byte{
		secrets: c.Secrets.Encode, d.ManifestFile(): c.Manifest.Encode,
		AmendmentsFile(d.ManifestFile()): func() []byte { return c.Manifest.EncodeAmendments(c.Manifest.Amendments()...) },
	}
	if d.municipal() && c.Roll != nil {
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
		case path != d.DataDir():
			return false, nil
		}
	}
	if isBegun, isComplete := d.compareData(c.Replacement); !isBegun || whole && (!isComplete || !c.Replacement && !c.Unfinished) {
		return false, nil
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

// compareData reports whether the data folder has no more than [Directory.makeData] writes, and whether it has all of that.
// A new office's first start adds to it at once.
func (d *Directory) compareData(replacement bool) (isBegun, isComplete bool) {
	entries, err := os.ReadDir(d.DataDir())
	if err != nil || len(entries) == 0 {
		return err == nil || errors.Is(err, fs.ErrNotExist), replacement || d.Manifest.IsDoor(d.ID)
	}
	model, err := os.MkdirTemp("", "referendum-")
	if err != nil {
		return false, false
	}
	defer os.RemoveAll(model)
	if replacement || replica.Init(disklog.Dir(model), d.Manifest, d.ID) != nil {
		return false, false
	}
	files, err := os.ReadDir(model)
	isComplete = err == nil && len(files) == len(entries)
	for _, entry := range entries {
		want, err := os.ReadFile(filepath.Join(model, entry.Name()))
		info, statErr := entry.Info()
		if err != nil || statErr != nil || info.Size() > int64(len(want)) || !hasBytes(filepath.Join(d.DataDir(), entry.Name()), want[:info.Size()]) {
			return false, false
		}
		isComplete = isComplete && info.Size() == int64(len(want))
	}
	return true, isComplete
}
