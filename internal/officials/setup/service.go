package setup

import (
	"errors"
	"fmt"
	"path/filepath"

	"referendum/federation"
	"referendum/merkle"
)

// ReadBox returns the rolls of all who share a ballot box, and the one that they make together. Without files there is none.
func ReadBox(m *federation.Manifest, files []string) (rolls []*federation.Roll, joined *federation.Roll, err error) {
	for _, file := range files {
		roll, err := ReadRoll(file)
		if err != nil {
			return nil, nil, err
		}
		rolls = append(rolls, roll)
	}
	if len(rolls) > 0 {
		joined, err = JoinBox(m, rolls)
	}
	return rolls, joined, err
}

// A Service is one office's part in one vote.
type Service struct {
	Manifest  *federation.Manifest
	Rolls     []*federation.Roll // as [ReadBox] returns them
	RollFiles []string
	// The records of what has served are in these.
	SecretsDir, ManifestDir string
	// WithoutOrders takes a corrected manifest although the rolls have kept no cancellation. The caller has made sure that there was none.
	WithoutOrders bool
	// Unrelated takes a manifest that does not name the last vote in the records, since that was another federation's.
	Unrelated bool
}

// Begin comes before the office's replicas are made. It refuses rolls and secrets that
// must not serve this vote, and otherwise records that they do. It is safe to repeat.
func (s Service) Begin() error {
	if err := CheckListed(s.Manifest, s.Rolls); err != nil {
		return err
	}
	folders := []string{s.SecretsDir, s.ManifestDir}
	for _, file := range s.RollFiles {
		folders = append(folders, filepath.Dir(file))
	}
	if err := CheckNoneReplaced(s.Manifest, folders...); err != nil {
		return err
	}
	if !s.WithoutOrders {
		if err := CheckOrdersKept(s.Manifest, s.Rolls, s.SecretsDir, s.ManifestDir); err != nil {
			return err
		}
	}
	if err := checkNoneSkipped(s.Manifest, s.Rolls, s.SecretsDir, s.ManifestDir); err != nil {
		return err
	}
	for _, dir := range []string{s.SecretsDir, s.ManifestDir} {
		switch err := checkRecord(filepath.Join(dir, officeRecord), s.Manifest, rollsOf(s.Manifest)); {
		case errors.Is(err, errOmitsLast) && s.Unrelated: // NoteServing still checks the rolls and the secrets
		case errors.Is(err, errOmitsLast):
			return fmt.Errorf("%w.\nOnly if that vote was another federation's, give `referendum init --unrelated`", err)
		case err != nil:
			return err
		}
	}
	files := map[merkle.Hash]string{}
	for i, roll := range s.Rolls {
		files[roll.Root()] = s.RollFiles[i]
	}
	return NoteServing(s.Manifest, files, s.SecretsDir, s.ManifestDir)
}
