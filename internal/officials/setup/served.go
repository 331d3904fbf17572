package setup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/merkle"
)

// A roll serves one vote. Orders are no part of it, so in a second vote the lost letters and those
// of the dead would be good again. Nothing in a roll can show that it has served, so the
// organiser and each office keep a record of that, in a file beside their key and their roll.
//
// A corrected manifest starts with an empty log too. So an office's record also decides, under
// a lock, between a correction and a cancellation before the opening: only the first goes ahead.
// Only one file can decide that, so each line names the roll's home, and a copy allows neither.
// And if replicas were made on several machines, it is the record of a majority, without which no correction can serve.
const (
	servedSuffix   = ".served"
	servedHeader   = "referendum served rolls v2\n"
	servedLine     = "%s %s %d %d %t %s %d\n"
	maxServedBytes = 256 << 20

	servedHeaderV1 = "referendum served rolls v1\n" // its lines lack the last three words
)

// A service is one roll in one manifest.
type service struct {
	root, manifest string // in hex
	opens, closes  int64  // the first and last of the manifest's times, in seconds
	ordered        bool   // a credential of it may have been cancelled
	home           string // stands for the machine and the path of the roll that init was given
	made           uint8  // a bit for each replica that init has made with this record
}

const noHome = "-"

func homeOf(rollFile string) string {
	machine, _ := os.Hostname() // without one, the path must do
	path, _ := filepath.Abs(servedPath(rollFile))
	if dir, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
		path = filepath.Join(dir, filepath.Base(path))
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(machine+"\n"+path)))
}

func serviceIn(m *federation.Manifest) service {
	s := service{manifest: fmt.Sprintf("%x", m.Hash), opens: m.Referenda[0].Opens.Unix()}
	for _, ref := range m.Referenda {
		s.opens, s.closes = min(s.opens, ref.Opens.Unix()), max(s.closes, ref.Closes.Unix())
	}
	return s
}

// NoteFrozen refuses a manifest with a roll that this organiser has frozen for another vote,
// and otherwise records its rolls. A manifest may be corrected until its vote is over.
func (a *Assembly) NoteFrozen(organiserKeyFile string, now time.Time) error {
	return changeServed(organiserKeyFile, a.frozenAt(now))
}

// CheckUnserved is NoteFrozen that records nothing.
func (a *Assembly) CheckUnserved(organiserKeyFile string, now time.Time) error {
	earlier, err := readServed(servedPath(organiserKeyFile))
	if err == nil {
		_, err = a.frozenAt(now)(earlier)
	}
	return err
}

func (a *Assembly) frozenAt(now time.Time) func([]service) ([]service, error) {
	return serve(a.Manifest, a.rolls, noHome, 0, func(s service) bool { return now.Unix() >= s.closes })
}

// NoteServing is the same for an office that makes some replicas, with a record beside some file.
// The time for a correction ends at the opening, or at the first cancellation.
func NoteServing(beside, rollFile string, roll *federation.Roll, m *federation.Manifest, replicas []int, now time.Time) error {
	var made uint8
	for _, replica := range replicas {
		made |= 1 << replica
	}
	return changeServed(beside, serve(m, map[merkle.Hash]string{roll.Root(): rollFile}, homeOf(rollFile), made, func(s service) bool { return now.Unix() >= s.opens }))
}

var errNotServedHere = errors.New("this is not the roll and the manifest that `referendum init` was last given")

// NoteCancelling comes before a cancellation is sent, and rules out a correction that would undo it.
// From the opening on the time does that, so a clerk then needs no record.
func NoteCancelling(rollFile string, m *federation.Manifest, office int, now time.Time) error {
	this := serviceIn(m)
	opened := now.Unix() >= this.opens
	all, err := readServed(servedPath(rollFile))
	mine := func(s service) bool {
		return s.manifest == this.manifest && (s.home == homeOf(rollFile) || s.home == noHome)
	}
	switch i := slices.IndexFunc(all, mine); {
	case err != nil:
	case i < 0:
		err = errNotServedHere
	case bits.OnesCount8(all[i].made) < m.Offices[office].Majority():
		err = errors.New("most of the replicas were made elsewhere, where a correction would not know of this record")
	case !all[i].ordered: // also just after the opening, since another clock may be behind
		err = changeServed(rollFile, func(all []service) ([]service, error) {
			if i = slices.IndexFunc(all, mine); i < 0 {
				return nil, errNotServedHere
			}
			all[i].ordered = true
			return all, nil
		})
	}
	if err == nil || opened {
		return nil
	}
	return fmt.Errorf("%s: %w\nUntil the opening a corrected manifest could undo a cancellation, so it must be noted beside the roll. "+
		"Run this where `init` was run, with the --roll and the manifest that it was given, or wait for the opening", servedPath(rollFile), err)
}

// serve adds rolls, given with their names by their roots, to a record. A manifest corrects an earlier one if
// their times overlap, and it is not too late.
func serve(m *federation.Manifest, rolls map[merkle.Hash]string, home string, made uint8, tooLate func(service) bool) func([]service) ([]service, error) {
	return func(all []service) ([]service, error) {
		this, places := serviceIn(m), map[string]int{}
		for i, s := range all {
			places[s.root] = i
		}
		var faults []string
		for root, name := range rolls {
			this.root, this.home, this.made = fmt.Sprintf("%x", root[:]), home, made
			switch i, used := places[this.root]; {
			case !used:
				all = append(all, this)
			case all[i].manifest == this.manifest: // with a second home, no one record knows of every cancellation
				all[i].ordered = all[i].ordered || all[i].home != home && all[i].home != noHome
				all[i].made |= made
			case all[i].ordered:
				faults = append(faults, fmt.Sprintf("%s: credentials of this roll may have been cancelled under another manifest. "+
					"Go on with that one, or make any cancellations again on a new roll", name))
			case tooLate(all[i]) || all[i].closes <= this.opens || this.closes <= all[i].opens:
				faults = append(faults, fmt.Sprintf("%s: this roll belongs to the vote that opens at %s", name, time.Unix(all[i].opens, 0).Format(time.RFC3339)))
			case all[i].home != home && all[i].home != noHome:
				faults = append(faults, fmt.Sprintf("%s: only the very file that `init` was given before can show that no credential was cancelled: give that one, where it was", name))
			default:
				all[i] = this
			}
		}
		slices.Sort(faults)
		if err := listFaults(faults); err != nil {
			return nil, fmt.Errorf("%w\nA roll serves one vote, or its lost and cancelled letters would be good again. "+
				"Make a new one with `referendum roll import`, and hand it in; the office's keys stay", err)
		}
		return all, nil
	}
}

// servedPath gives a file and every symbolic link to it one record.
func servedPath(beside string) string {
	if target, err := filepath.EvalSymlinks(beside); err == nil {
		beside = target
	}
	return beside + servedSuffix
}

func changeServed(beside string, change func([]service) ([]service, error)) error {
	path := servedPath(beside)
	all, err := readServed(path)
	if err == nil {
		_, err = change(all) // a record on a read-only medium still refuses
	}
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	if all, err = readServed(path); err == nil {
		all, err = change(all)
	}
	if err != nil {
		return err
	}
	text := []byte(servedHeader)
	for _, s := range all {
		text = fmt.Appendf(text, servedLine, s.root, s.manifest, s.opens, s.closes, s.ordered, s.home, s.made)
	}
	if err := renameio.WriteFile(path, text, durable.Public); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// Unwritable reports whether an error of NoteServing says only that the record lies on a read-only medium.
func Unwritable(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

func readServed(path string) ([]service, error) {
	all, err := parseFile(path, maxServedBytes, parseServed)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return all, err
}

func parseServed(file []byte) (all []service, _ error) {
	lines, found := strings.CutPrefix(string(file), servedHeader)
	if old, isOld := strings.CutPrefix(lines, servedHeaderV1); !found && isOld {
		lines = strings.ReplaceAll(old, "\n", " false "+noHome+" 0\n")
	} else if !found {
		return nil, errors.New("this is not a record of served rolls")
	}
	for line := range strings.Lines(lines) {
		var s service
		if _, err := fmt.Sscanf(line, servedLine, &s.root, &s.manifest, &s.opens, &s.closes, &s.ordered, &s.home, &s.made); err != nil {
			return nil, fmt.Errorf("line %d is damaged: %w", len(all)+2, err)
		}
		all = append(all, s)
	}
	return all, nil
}
