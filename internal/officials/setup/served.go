package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/merkle"
)

// A roll serves one vote. Orders are no part of it, so in a second vote the lost letters and those
// of the dead would be good again. Nothing in a roll can show that it has served, so the
// organiser and each office keep a record of that, in a file beside their key and their roll.
const (
	servedSuffix   = ".served"
	servedHeader   = "referendum served rolls v1\n"
	servedLine     = "%s %s %d %d\n"
	maxServedBytes = 256 << 20
)

// A service is one roll in one manifest.
type service struct {
	root, manifest string // in hex
	opens, closes  int64  // the first and last of the manifest's times, in seconds
}

// NoteFrozen refuses a manifest with a roll that this organiser has frozen for another vote,
// and otherwise records its rolls. A manifest may be corrected until its vote is over.
func (a *Assembly) NoteFrozen(organiserKeyFile string, now time.Time) error {
	return noteServed(organiserKeyFile, a.Manifest, a.rolls, func(s service) bool { return now.Unix() >= s.closes })
}

// NoteServing is the same for an office that starts replicas. These may have taken orders
// from the opening on, so the time for a correction ends there.
func NoteServing(rollFile string, roll *federation.Roll, m *federation.Manifest, now time.Time) error {
	return noteServed(rollFile, m, map[merkle.Hash]string{roll.Root(): rollFile}, func(s service) bool { return now.Unix() >= s.opens })
}

// noteServed takes the rolls' names by their roots. A manifest corrects an earlier one if
// their times overlap, and it is not too late.
func noteServed(beside string, m *federation.Manifest, rolls map[merkle.Hash]string, tooLate func(service) bool) error {
	path := beside + servedSuffix
	earlier, err := parseFile(path, maxServedBytes, parseServed)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	this := service{manifest: fmt.Sprintf("%x", m.Hash), opens: m.Referenda[0].Opens.Unix()}
	for _, ref := range m.Referenda {
		this.opens, this.closes = min(this.opens, ref.Opens.Unix()), max(this.closes, ref.Closes.Unix())
	}
	names, text := map[string]string{}, []byte(servedHeader)
	for root, name := range rolls {
		names[fmt.Sprintf("%x", root[:])] = name
		text = fmt.Appendf(text, servedLine, fmt.Sprintf("%x", root[:]), this.manifest, this.opens, this.closes)
	}
	var faults []string
	for _, s := range earlier {
		switch name, used := names[s.root]; {
		case !used:
			text = fmt.Appendf(text, servedLine, s.root, s.manifest, s.opens, s.closes)
		case s.manifest != this.manifest && (tooLate(s) || s.closes <= this.opens || this.closes <= s.opens):
			faults = append(faults, fmt.Sprintf("%s: this roll belongs to the vote that opens at %s", name, time.Unix(s.opens, 0).Format(time.RFC3339)))
		}
	}
	if err := listFaults(faults); err != nil {
		return fmt.Errorf("%w\nA roll serves one vote, or its lost and cancelled letters would be good again. "+
			"Make a new one with `referendum roll import`, and hand it in; the office's keys stay", err)
	}
	return renameio.WriteFile(path, text, durable.Public)
}

// Unwritable reports whether an error of NoteServing says only that the roll lies on a read-only medium.
func Unwritable(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

func parseServed(file []byte) (all []service, _ error) {
	lines, found := strings.CutPrefix(string(file), servedHeader)
	if !found {
		return nil, errors.New("this is not a record of served rolls")
	}
	for line := range strings.Lines(lines) {
		var s service
		if _, err := fmt.Sscanf(line, servedLine, &s.root, &s.manifest, &s.opens, &s.closes); err != nil {
			return nil, fmt.Errorf("line %d is damaged: %w", len(all)+2, err)
		}
		all = append(all, s)
	}
	return all, nil
}
