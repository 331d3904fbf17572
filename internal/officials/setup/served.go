package setup

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/merkle"
)

// A roll serves one vote. Orders are no part of it, so in a second vote the lost letters and those
// of the dead would be good again. Nothing in a roll can show that it has served, so the organiser and
// each office keep a record of that, in a file beside their keys and their roll. home.go has the rule for corrections.
const (
	servedSuffix   = ".served"
	servedHeader   = "referendum served rolls v2\n"
	servedLine     = "%s %s %d %d %t %s %d\n"
	maxServedBytes = 256 << 20

	servedHeaderV1 = "referendum served rolls v1\n" // its lines lack the last three words

	none = "-"
	here = "this file" // in memory, the home that is the record itself; no word of a file has a space
)

// A service is one roll in one manifest.
type service struct {
	root, manifest string // in hex; the manifest is none for a roll that has just been drawn
	opens, closes  int64  // the earliest opening that the roll has had, and the manifest's last close, in seconds
	pinned         bool   // a credential may have been cancelled, so the roll serves no other manifest
	home           string // see homeOf; none unless the line was begun where the roll was drawn
	firstOpens     int64  // the organiser's, for a [federation.FirstOpening]; or 0
}

// A ledger is a record's lines, by root.
type ledger map[string]service

func hexOf(hash merkle.Hash) string { return hex.EncodeToString(hash[:]) }

func serviceIn(m *federation.Manifest, root merkle.Hash) service {
	s := service{root: hexOf(root), manifest: hexOf(m.Hash), opens: m.Opens().Unix(), home: none}
	for _, ref := range m.Referenda {
		s.closes = max(s.closes, ref.Closes.Unix())
	}
	return s
}

// NoteFrozen refuses a manifest with a roll that this organiser has frozen for another vote, and otherwise
// records its rolls. A manifest may be corrected until its vote is over, and is then marked as a correction.
func (a *Assembly) NoteFrozen(organiserKeyFile string, now time.Time) error {
	return changeServed(organiserKeyFile, a.frozenAt(now))
}

// CheckUnserved is NoteFrozen that records nothing.
func (a *Assembly) CheckUnserved(organiserKeyFile string, now time.Time) error {
	return tryServed(organiserKeyFile, a.frozenAt(now))
}

func (a *Assembly) frozenAt(now time.Time) func(ledger) error {
	return func(l ledger) (err error) {
		corrects, firsts := false, []federation.FirstOpening{}
		for _, root := range slices.SortedFunc(maps.Keys(a.rolls), func(x, y merkle.Hash) int { return bytes.Compare(x[:], y[:]) }) {
			earlier, used := l[hexOf(root)]
			if corrects = corrects || used && earlier.manifest != hexOf(a.Hash); earlier.firstOpens != 0 {
				firsts = append(firsts, federation.FirstOpening{RollRoot: root, Opens: time.Unix(earlier.firstOpens, 0)})
			}
		}
		if corrects {
			if a.Manifest, err = a.AsCorrection(firsts, a.organiser); err != nil {
				return err
			}
		}
		if err := l.serve(a.Manifest, a.rolls, func(s service) bool { return now.Unix() >= s.closes }); err != nil || a.Corrects {
			return err
		}
		for root := range a.rolls {
			s := l[hexOf(root)]
			s.firstOpens = s.opens
			l[s.root] = s
		}
		return nil
	}
}

// serve adds rolls, given with their names by their roots. A manifest corrects an earlier one if
// their times overlap, and it is not too late.
func (l ledger) serve(m *federation.Manifest, rolls map[merkle.Hash]string, tooLate func(service) bool) error {
	var faults []string
	for root, name := range rolls {
		this := serviceIn(m, root)
		switch earlier, used := l[this.root]; {
		case earlier.manifest == this.manifest:
		case earlier.pinned:
			faults = append(faults, fmt.Sprintf("%s: credentials of this roll may have been cancelled under another manifest. "+
				"Go on with that one, or make any cancellations again on a new roll", name))
		case used && earlier.manifest != none && (tooLate(earlier) || earlier.closes <= this.opens || this.closes <= earlier.opens):
			faults = append(faults, fmt.Sprintf("%s: this roll belongs to the vote that opens at %s", name, time.Unix(earlier.opens, 0).Format(time.RFC3339)))
		default:
			// Any manifest that the roll has served may be the one that runs, so no correction puts the opening off.
			if first, named := m.FirstOpening(root); named {
				this.opens = min(this.opens, first.Unix())
			}
			if used && earlier.manifest != none {
				this.opens = min(this.opens, earlier.opens)
			}
			this.home, this.firstOpens = cmp.Or(earlier.home, none), earlier.firstOpens
			l[this.root] = this
		}
	}
	slices.Sort(faults)
	if err := listFaults(faults); err != nil {
		return fmt.Errorf("%w\nA roll serves one vote, or its lost and cancelled letters would be good again. "+
			"Make a new one with `referendum roll import`, and hand it in; the office's keys stay", err)
	}
	return nil
}

// servedPath gives a file and every symbolic link to it one record.
func servedPath(beside string) string {
	if target, err := filepath.EvalSymlinks(beside); err == nil {
		beside = target
	}
	return beside + servedSuffix
}

// tryServed says whether a record allows a change.
func tryServed(beside string, change func(ledger) error) error {
	l, err := readServed(beside)
	if err != nil {
		return err
	}
	return change(l)
}

// changeServed changes a record under its lock. It writes only if it must, so one on a read-only medium still answers.
func changeServed(beside string, change func(ledger) error) error {
	changed := false
	err := tryServed(beside, func(l ledger) error {
		before := maps.Clone(l)
		err := change(l)
		changed = !maps.Equal(l, before)
		return err
	})
	if err != nil || !changed {
		return err
	}
	path := servedPath(beside)
	lock := flock.New(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	return tryServed(beside, func(l ledger) error {
		if err := change(l); err != nil {
			return err
		}
		return l.write(path)
	})
}

// write replaces a record with a new file, which becomes the home of the rolls whose home the old one was.
func (l ledger) write(path string) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(durable.Public), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // which does nothing once the file is in place
	l.rename(here, homeOf(path, file.File))
	if _, err := file.Write(l.encode()); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// rename gives a home another name.
func (l ledger) rename(from, to string) {
	for root, s := range l {
		if s.home == from {
			s.home = to
			l[root] = s
		}
	}
}

func (l ledger) encode() []byte {
	text := []byte(servedHeader)
	for _, root := range slices.Sorted(maps.Keys(l)) {
		s := l[root]
		text = fmt.Appendf(text, servedLine, s.root, s.manifest, s.opens, s.closes, s.pinned, s.home, s.firstOpens)
	}
	return text
}

func readServed(beside string) (ledger, error) {
	path := servedPath(beside)
	l, err := parseOpenFile(path, maxServedBytes, func(file *os.File, text []byte) (ledger, error) {
		l, err := parseServed(text)
		l.rename(homeOf(path, file), here)
		return l, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return ledger{}, nil
	}
	return l, err
}

func parseServed(file []byte) (ledger, error) {
	lines, found := strings.CutPrefix(string(file), servedHeader)
	if old, isOld := strings.CutPrefix(lines, servedHeaderV1); !found && isOld {
		lines = strings.ReplaceAll(old, "\n", " true "+none+" 0\n") // its release noted no cancellation, so there may be one
	} else if !found {
		return nil, errors.New("this is not a record of served rolls")
	}
	l, number := ledger{}, 1
	for line := range strings.Lines(lines) {
		var s service
		number++
		if _, err := fmt.Sscanf(line, servedLine, &s.root, &s.manifest, &s.opens, &s.closes, &s.pinned, &s.home, &s.firstOpens); err != nil {
			return nil, fmt.Errorf("line %d is damaged: %w", number, err)
		}
		l[s.root] = s
	}
	return l, nil
}
