package vault

import (
	"context"
	"fmt"
	"strings"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/record"
)

// ReadDestruction takes a record as mail or an editor may have left it, however few have signed it.
func ReadDestruction(m *federation.Manifest, path string) (*record.Destruction, error) {
	text, err := setup.ReadText(path)
	if err != nil {
		return nil, err
	}
	var tidy []byte
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line != "" {
			tidy = fmt.Appendln(tidy, line)
		}
	}
	d, err := record.ParseDestruction(m, tidy)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

// CheckSigners holds a record against the last officials that the vote's archive shows, since no office runs any more that could.
func CheckSigners(ctx context.Context, archive *audit.Archive, d *record.Destruction) error {
	board, err := archive.Board(ctx, d.Signers)
	if err != nil {
		return err
	}
	if err := d.CheckSeated(archive.Manifest(), board); err != nil {
		return fmt.Errorf("the archive does not bear out the record's signatures: %w", err)
	}
	return nil
}

// OpenDestruction reads a record that two of the last officials must have signed.
func OpenDestruction(ctx context.Context, archive *audit.Archive, path string) (*record.Destruction, error) {
	d, err := ReadDestruction(archive.Manifest(), path)
	if err != nil {
		return nil, err
	}
	if !d.Complete() {
		return nil, fmt.Errorf("%s: it takes %d officials, and %d signed", path, federation.OfficialsQuorum, len(d.Signatures))
	}
	if err := CheckSigners(ctx, archive, d); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}
