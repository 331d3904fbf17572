package setup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
)

// A corrected manifest starts with an empty log, so it must never follow a cancellation. Each roll has one record that
// decides between the two: the one in its home, where it was drawn. Before the opening, both need that record's word:
//
//   - A correction says that it is one, and gets no replicas unless the record has taken it for the roll's manifest.
//   - An office takes no cancellation unless its sender has pinned the roll there, to the manifest that it serves.
//
// From the opening on an office takes any cancellation, and the home no correction. A first manifest needs no word of
// the home, which then does not know that opening, so a correction names it.
//
// A copy of the record can show what the home has decided, and decides nothing. So a missing record allows neither.

// homeOf stands for one file: the machine, a record's path, and the time at which the open file was made. Each change
// makes a new file, so what is put back from a backup is a copy too, even if it is written into the present one.
func homeOf(path string, file *os.File) string {
	machine, _ := os.Hostname() // without one, the rest must do
	path, _ = filepath.Abs(path)
	if dir, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
		path = filepath.Join(dir, filepath.Base(path))
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(machine+"\n"+path+birthOf(file))))
}

// NoteDrawn makes its present place the home of a roll that has just been drawn.
func NoteDrawn(rollFile string) error {
	roll, err := ReadRoll(rollFile)
	if err != nil {
		return err
	}
	root := hexOf(roll.Root())
	return changeServed(rollFile, func(l ledger) error {
		l[root] = service{root: root, manifest: none, home: here}
		return nil
	})
}

// servingAt is an office's change to a record. Its time for a correction ends at the opening.
func servingAt(now time.Time, m *federation.Manifest, rolls map[merkle.Hash]string) func(ledger) error {
	return func(l ledger) error { return l.serve(m, rolls, func(s service) bool { return now.Unix() >= s.opens }) }
}

// decide is servingAt for the record beside a roll.
func decide(now time.Time, m *federation.Manifest, root merkle.Hash, rollFile string) func(ledger) error {
	return func(l ledger) error {
		earlier, used := l[hexOf(root)]
		if first, named := m.FirstOpening(root); named && earlier.manifest == none && !now.Before(first) {
			return fmt.Errorf("%s: this roll belongs to the vote that opened at %s, and credentials may have been cancelled since. "+
				"Make a new one with `referendum roll import`, and hand it in", rollFile, first.Local().Format(time.RFC3339))
		}
		if err := servingAt(now, m, map[merkle.Hash]string{root: rollFile})(l); err != nil {
			return err
		}
		correction := m.Corrects || used && earlier.manifest != none
		if correction && earlier.manifest != hexOf(m.Hash) && earlier.home != here {
			return fmt.Errorf("%s: this manifest corrects an earlier one, and only the folder in which `referendum roll import` drew the roll "+
				"can show that no credential was cancelled. Run `referendum roll confirm` there, and copy its %s beside this file. "+
				"If that was moved, or put back from a backup, hand in a new roll",
				rollFile, filepath.Base(servedPath(rollFile)))
		}
		return nil
	}
}

// NoteServing comes before replicas are made. It refuses rolls, given with their files by their roots, that must not serve
// the manifest. The folder with the secrets has a record too, which knows a roll that was copied without its own.
func NoteServing(m *federation.Manifest, rolls map[merkle.Hash]string, secretsDir string, now time.Time) error {
	withKeys := filepath.Join(secretsDir, "rolls")
	for root, file := range rolls { // so that one roll's refusal leaves the others as they were
		if err := tryServed(file, decide(now, m, root, file)); err != nil {
			return err
		}
	}
	keysErr := changeServed(withKeys, servingAt(now, m, rolls))
	if keysErr != nil && !unwritable(keysErr) {
		return keysErr
	}
	for root, file := range rolls {
		switch err := changeServed(file, decide(now, m, root, file)); {
		case unwritable(err) && (m.Corrects || keysErr != nil):
			return fmt.Errorf("it cannot be recorded that %s has served: keep the roll in a folder that can be written: %w", file, err)
		case err != nil && !unwritable(err):
			return err
		}
	}
	return nil
}

func unwritable(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// ConfirmRoll has a roll's home take a manifest, for an office that makes its replicas elsewhere.
// It returns the record, which must go with each copy of the roll.
func ConfirmRoll(rollFile string, m *federation.Manifest, now time.Time) (record string, _ error) {
	roll, err := ReadOwnRoll(rollFile)
	if err != nil {
		return "", err
	}
	id := roll.Label().Office
	holds := func(o federation.Office) bool { // a shared box's root does not show its parts
		counts := func(p federation.Place) bool { return o.ID == id || p.ID == id }
		return o.RollRoot == roll.Root() || slices.ContainsFunc(o.Places, counts)
	}
	if !slices.ContainsFunc(m.Offices, holds) || now.Unix() >= serviceIn(m, roll.Root()).closes {
		return "", fmt.Errorf("this manifest does not hold %s, or its vote is over", rollFile)
	}
	return servedPath(rollFile), changeServed(rollFile, decide(now, m, roll.Root(), rollFile))
}

// Pin comes before credentials are cancelled, and rules out a correction that would undo that.
// From the opening on the time does so, and a clerk then needs no record.
func Pin(rollFile string, m *federation.Manifest, credentials []sig.PublicKey, now time.Time) (pinned bool, _ error) {
	switch err := pin(rollFile, m, credentials); {
	case err == nil:
		return true, nil
	case errors.Is(err, errReplaced):
		return false, fmt.Errorf("%s: %w, under which this cancellation would not hold. Give that one as --manifest. "+
			"If it was given up, run `referendum roll confirm` with this one, or after the opening work from a copy of the poll book", servedPath(rollFile), err)
	case now.Before(m.Opens()):
		return false, fmt.Errorf("%s: %w\nUntil the opening a corrected manifest could undo a cancellation, so it must be noted beside the resident's roll. "+
			"Run this in the folder in which `referendum roll import` drew that, or wait for the opening", rollFile, err)
	}
	return false, nil
}

var errReplaced = errors.New("the roll serves another manifest")

func pin(rollFile string, m *federation.Manifest, credentials []sig.PublicKey) error {
	roll, err := ReadRoll(rollFile)
	if err != nil {
		return err
	}
	for _, credential := range credentials {
		if _, on := roll.Index(credential); !on {
			return errors.New("the resident is not on this roll")
		}
	}
	this := serviceIn(m, roll.Root())
	this.pinned, this.home = true, here
	return changeServed(rollFile, func(l ledger) error {
		switch earlier := l[this.root]; {
		case earlier.pinned && earlier.manifest == this.manifest:
		case earlier.home != this.home:
			return errors.New("the roll was not drawn here, or its record was put back from a backup")
		case earlier.manifest != none && earlier.manifest != this.manifest:
			return errReplaced
		default:
			l[this.root] = this
		}
		return nil
	})
}
