package vault

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
)

// Successors returns some officials' keys, with each that a board has replaced given over to the one that now holds its seat.
func Successors(officials []sig.PublicKey, boards ...*federation.Board) (present []sig.PublicKey) {
	for _, key := range officials {
		successor := key
		for _, b := range boards {
			successor, _ = b.Successor(successor)
		}
		// A deputy may have been able to open the backup before becoming an official.
		if successor == key || !slices.Contains(officials, successor) {
			present = append(present, successor)
		}
	}
	return present
}

// CheckOpeners refuses a key that has been replaced. That stops a mistake, and no thief: a copy of
// the backup that was locked for the old key yields to it and one other, with any program.
func CheckOpeners(keys []sig.PrivateKey, board *federation.Board) error {
	for i := range keys {
		if _, replaced := board.Successor(keys[i].Public()); replaced {
			return fmt.Errorf("key %d of %d is that of an official who has been replaced", i+1, len(keys))
		}
	}
	return nil
}

// Relock puts the backup, locked for some officials, in the place of the file that it was read from, and destroys that.
func (b *Backup) Relock(path string, officials []sig.PublicKey) error {
	file, err := b.Lock(officials)
	if err != nil {
		return err
	}
	_, copies, err := FindCopies(b.Manifest, []string{path})
	if err != nil {
		return err
	}
	copies[0].remains, copies[0].tombstone = file, nil
	return copies[0].Destroy()
}
