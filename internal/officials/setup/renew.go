package setup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/sig"
)

// Renew makes an office's secrets for its next vote in a new directory. The rest of its entry stays. Its servers
// get new signing keys too, since an amendment that has replaced a leaked one holds for only one vote.
// Any officials that are given take the place of all earlier ones.
func Renew(oldDir, dir string, officials ...sig.PublicKey) (OfficeFiles, error) {
	old, secrets, err := ReadOffice(oldDir)
	if err != nil {
		return OfficeFiles{}, err
	}
	if len(officials) > 0 {
		old.Officials = officials
	}
	// The record of replaced officials lies beside the manifest, which is usually in the working directory.
	if err := checkNotReplaced(old.ID, old.Officials, ".", filepath.Dir(filepath.Clean(oldDir))); err != nil {
		return OfficeFiles{}, err
	}
	// The record of what has served goes along, or the new directory would take an old roll.
	served, err := readRecord(servedPath(filepath.Join(oldDir, officeRecord)))
	if err != nil {
		return OfficeFiles{}, err
	}
	draft := federation.DraftOffice{ID: old.ID, Name: old.Name, Parent: old.Parent, Operator: old.Operator, Replicas: old.Replicas, Doors: old.Doors, Officials: old.Officials}
	for i := range secrets {
		secrets[i].Key = sig.NewKey(sig.Random(rand.Reader))
		if door := i - len(draft.Replicas); door >= 0 {
			draft.Doors[door].Key = secrets[i].Key.Public()
		} else {
			draft.Replicas[i].Key = secrets[i].Key.Public()
		}
	}
	drawVoteSecrets(&draft, takesVotes(old), secrets[:len(old.Replicas)])
	if err := checkEntry(draft); err != nil {
		return OfficeFiles{}, err
	}
	return writeOffice(dir, draft, secrets, served)
}

// RetiredSecrets returns the files of secrets in the directory of a replica or of an office's keys.
// It refuses while the replica runs, or if the directory shows that they went on to serve a correction of the vote.
func RetiredSecrets(dir string, m *federation.Manifest) (files []string, _ error) {
	if _, err := os.Stat(filepath.Join(dir, secretsName)); err == nil {
		return []string{filepath.Join(dir, secretsName)}, checkRetired(&Directory{Path: dir}, m)
	}
	sent, secrets, err := ReadOffice(dir)
	if err != nil {
		return nil, fmt.Errorf("%s is the directory neither of a replica nor of an office's keys: %w", dir, err)
	}
	l, err := readRecord(servedPath(filepath.Join(dir, officeRecord)))
	if err != nil {
		return nil, err
	}
	if slices.Contains(l.replaced, fmt.Sprintf("%x", m.Hash)) {
		return nil, servesCorrection(dir)
	}
	for server := range secrets {
		files = append(files, filepath.Join(dir, secretsFile(len(sent.Replicas), server)))
	}
	return files, nil
}

func checkRetired(d *Directory, m *federation.Manifest) error {
	own, err := ReadManifest(d.ManifestFile())
	if err != nil {
		return err
	}
	if own.Replaces != [32]byte{} && own.Hash != m.Hash && own.Hash != m.Replaces {
		return servesCorrection(d.Path)
	}
	if _, err := os.Stat(filepath.Join(d.DataDir(), disklog.LogFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	log, err := disklog.Dir(d.DataDir()).Open(disklog.LogFile) // which a running replica has locked
	if err != nil {
		return fmt.Errorf("stop the replica in %s first, since it has the secrets in its memory: %w", d.Path, err)
	}
	return log.Close()
}

func servesCorrection(dir string) error {
	return fmt.Errorf("the secrets in %s serve a corrected manifest: give the archive of the correction", dir)
}
