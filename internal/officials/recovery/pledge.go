package recovery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/sig"
)

// ErrSecond means that the officials have stood in before, for something else that the office had signed.
var ErrSecond = errors.New("the office has signed two, and to act on both can show a voter's choice")

// pledge is for officials what its log is for a holder: it takes the first list or closing of an office and
// referendum, and never another. One of the folders may be read-only, as the medium of a backup often is.
func (c *Case) pledge(m *federation.Manifest, referendum int, step string, hash sig.Digest) error {
	name := fmt.Sprintf("recovered-%x-%d-%d.%s", m.Hash[:8], c.Keys.Office(), referendum, step)
	fingerprint := federation.Fingerprint(hash)
	var faults []error
	for _, folder := range c.Folders { // all are read first, so that a refusal pledges nothing
		if err := checkPledge(filepath.Join(folder, name), fingerprint); errors.Is(err, ErrSecond) {
			return err
		}
	}
	for _, folder := range c.Folders {
		path := filepath.Join(folder, name)
		unwritten := durable.WriteFile(path, durable.Public, []byte(fingerprint+"\n")) // it replaces no file
		if err := checkPledge(path, fingerprint); errors.Is(err, ErrSecond) {
			return err
		} else if err != nil {
			faults = append(faults, errors.Join(unwritten, err))
		}
	}
	if faults != nil && len(faults) == len(c.Folders) {
		return fmt.Errorf("nothing was done, since no record of it can be kept: %w", faults[0])
	}
	return nil
}

func checkPledge(path, fingerprint string) error {
	text, err := os.ReadFile(path)
	if err == nil && strings.TrimSpace(string(text)) != fingerprint {
		return fmt.Errorf("by %s, an earlier run has acted on another fingerprint: %w", path, ErrSecond)
	}
	return err
}
