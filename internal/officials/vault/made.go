package vault

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"referendum/federation"
	"referendum/internal/officials/setup"
)

// WithMade adds to an office's copies those that are still whole where `init` made them, as they are if the directories
// were copied to their machines and not moved. It goes by the records beside the copies, and in the manifest's folder.
func WithMade(m *federation.Manifest, copies []Copy, manifestFolder string, corrected ...*federation.Manifest) ([]Copy, error) {
	folders := []string{manifestFolder}
	for _, c := range copies {
		if c.dir != "" && !slices.Contains(folders, c.dir) {
			folders = append(folders, c.dir)
		}
	}
	for _, vote := range append([]*federation.Manifest{m}, corrected...) {
		dirs, err := wholeWhereMade(vote, folders)
		if err != nil {
			return nil, fmt.Errorf("looking for secrets where `init` put them: %w", err)
		}
		for _, dir := range dirs {
			office, found, err := FindCopies(m, []string{dir}, corrected...)
			if err != nil {
				return nil, err
			}
			if office == copies[0].server.Office {
				copies = with(copies, found[0])
			}
		}
	}
	return copies, nil
}

// wholeWhereMade returns the recorded directories that still have secrets of a vote. One may serve another vote by now.
func wholeWhereMade(vote *federation.Manifest, folders []string) (whole []string, _ error) {
	dirs, err := setup.MadeFor(vote.Hash, folders...)
	if err != nil {
		return nil, err
	}
	for _, dir := range dirs {
		file := (&setup.Directory{Path: dir}).SecretsFile()
		if _, err := FinishErasing(file); err != nil {
			return nil, err
		}
		secrets, err := setup.ReadSecrets(file)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if id, err := vote.CheckSecrets(secrets); err == nil && !vote.IsDoor(id) {
			whole = append(whole, dir)
		}
	}
	return whole, nil
}
