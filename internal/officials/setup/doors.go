package setup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/sig"
)

// AddDoors makes a key for a door at each address, in the directory that [CreateOffice] made,
// and adds the doors to the office's entry. The result names only the new secrets.
func AddDoors(dir string, addresses []string) (files OfficeFiles, err error) {
	draft, _, err := ReadOffice(dir)
	if err != nil {
		return files, err
	}
	if files.Entry, err = entryIn(dir); err != nil {
		return files, err
	}
	if err := checkForOneVote(files.Entry); err != nil { // which the new entry would hide
		return files, err
	}
	var secrets []federation.Secrets
	for _, address := range addresses {
		key := sig.NewKey(sig.Random(rand.Reader))
		files.Secrets = append(files.Secrets, filepath.Join(dir, secretsFile(len(draft.Replicas), len(draft.Replicas)+len(draft.Doors))))
		draft.Doors, secrets = append(draft.Doors, federation.Replica{Address: address, Key: key.Public()}), append(secrets, federation.Secrets{Key: key})
	}
	if err := errors.Join(checkEntry(draft), checkPorts(addresses)); err != nil {
		return files, err
	}
	entry, err := encodeEntry(draft)
	if err != nil {
		return files, err
	}
	// The entry comes last, so secrets that it does not name are what a crash has left, and were never used.
	for i, file := range files.Secrets {
		if err := os.Remove(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return files, err
		}
		if err := durable.WriteFile(file, durable.Secret, secrets[i].Encode()); err != nil {
			return files, err
		}
	}
	if err := durable.Replace(files.Entry, durable.Public, entry); err != nil {
		return files, fmt.Errorf("replacing the entry: %w", err)
	}
	return files, nil
}
