package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/node/disklog"
	"referendum/internal/node/replica"
)

// An office's word that it has no orders to keep may be mistaken. So a record beside its keys says where its replicas
// were made, and a correction looks there before it takes that word. So does a record of destruction.
const (
	madeName   = "replicas.served"
	madeHeader = "referendum replicas v1\n"
	madeLine   = "%x %q\n" // a manifest's hash, and a directory
)

// NoteMade records the directory that is made for a replica, or for all of an office's, in the first of some folders that can be written.
func NoteMade(m *federation.Manifest, dir string, folders ...string) error {
	path, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	for _, folder := range folders {
		var lines string
		if lines, err = readMade(folder); err == nil {
			err = durable.Replace(filepath.Join(folder, madeName), durable.Public, fmt.Appendf([]byte(madeHeader+lines), madeLine, m.Hash, path))
		}
		if !unwritable(err) && !isFull(err) {
			return err
		}
	}
	return err
}

// NoteReplacement is [NoteMade] for a replica that stands in for another. That must not fail for want of a folder that can be written.
func NoteReplacement(m *federation.Manifest, dir string, folders ...string) error {
	if err := NoteMade(m, dir, folders...); !unwritable(err) && !isFull(err) {
		return err
	}
	return nil
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// readMade takes a record that does not exist for an empty one.
func readMade(folder string) (lines string, err error) {
	lines, err = ParseFile(filepath.Join(folder, madeName), maxServedBytes, func(file []byte) (string, error) {
		lines, found := strings.CutPrefix(string(file), madeHeader)
		if !found {
			return "", errors.New("this is not a record of replicas")
		}
		return lines, nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return lines, err
}

// MadeFor returns each path at which a replica may have been made for the manifest with a hash: those that [NoteMade]
// has recorded in some folders, and the replicas' names beneath them. Most do not exist.
func MadeFor(hash [32]byte, folders ...string) (dirs []string, _ error) {
	for _, folder := range folders {
		lines, err := readMade(folder)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(lines) {
			var manifest []byte
			var path string
			if _, err := fmt.Sscanf(line, madeLine, &manifest, &path); err != nil {
				return nil, fmt.Errorf("%s is damaged: %w", filepath.Join(folder, madeName), err)
			}
			if slices.Equal(manifest, hash[:]) {
				dirs = append(dirs, path)
				for i := range federation.MaxReplicas {
					dirs = append(dirs, filepath.Join(path, ServerName(federation.MaxReplicas, i)))
				}
			}
		}
	}
	return dirs, nil
}

// SecretsFile returns the path of the file with the server's secrets.
func (d *Directory) SecretsFile() string { return filepath.Join(d.Path, secretsName) }

// CheckNeverRan refuses rolls that have kept no cancellations, if a record in one of some folders leads to a replica that has
// run the vote which a manifest replaces. That office can be asked for them.
func CheckNeverRan(m *federation.Manifest, rolls []*federation.Roll, folders ...string) error {
	dirs, err := MadeFor(m.Replaces, folders...)
	if err != nil {
		return err
	}
	for _, dir := range dirs {
		if err := checkUnused(dir, m, rolls); err != nil {
			return fmt.Errorf("this office may have cancelled letters in the vote that the manifest replaces: %w. "+
				"Have its replicas run, rebuilding any that is lost, and then use `referendum withdraw` and `referendum roll import --corrects`", err)
		}
	}
	return nil
}

func checkUnused(path string, correction *federation.Manifest, rolls []*federation.Roll) error {
	if _, err := os.Stat((&Directory{Path: path}).DataDir()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	old, err := Open(path)
	if err != nil {
		return err
	}
	dropsOrders := func(roll *federation.Roll) bool {
		_, tookPart := old.Manifest.OfficeOfPlace(roll.Label().Office)
		return tookPart && len(roll.Label().Follows) == 0
	}
	if old.Manifest.Hash != correction.Replaces || !slices.ContainsFunc(rolls, dropsOrders) {
		return nil
	}
	used, err := replica.HasEntries(disklog.Dir(old.DataDir()), old.Manifest, old.ID, old.Secrets)
	if err == nil && used {
		return fmt.Errorf("the replica in %s has run", path)
	}
	return err
}
