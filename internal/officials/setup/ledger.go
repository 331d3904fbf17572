package setup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"referendum/federation"
)

// The lines of a record. Its first version has only those of rolls. The second has a line for each question in place of its vote's.
const (
	servedHeader, servedVersion = "referendum served rolls v%d\n", 3

	servedLine   = "%s %s %d %d\n"
	voteLine     = "vote %s\n"
	questionLine = "question %s %s %s %d\n"
	replacedLine = "replaced %s\n"
	secretsLine  = "secrets %s %s\n"
)

// A ledger is what one record says. It only ever grows. All hashes and keys are in hex.
type ledger struct {
	rolls    map[string]service // by root
	votes    []string           // the manifests, from version 5, in the order in which they came, but a correction right after what it corrects
	replaced []string           // those that a correction has taken the place of
	secrets  map[string]string  // the first manifest of each exchange key
}

// A service is one roll in one manifest.
type service struct {
	root, manifest string
	opens, closes  int64 // the first and last of the manifest's times, in seconds
}

func newLedger() *ledger { return &ledger{rolls: map[string]service{}, secrets: map[string]string{}} }

func (l *ledger) lines() int { return len(l.rolls) + len(l.votes) + len(l.replaced) + len(l.secrets) }

func hexOf(hash [32]byte) string { return fmt.Sprintf("%x", hash) }

func (l *ledger) knows(manifest [32]byte) bool { return slices.Contains(l.votes, hexOf(manifest)) }

// serve adds a manifest with some of its rolls, or says why that must not be.
func (l *ledger) serve(m *federation.Manifest, rolls namedRolls) error {
	if err := l.serveRolls(m, rolls); err != nil {
		return err
	}
	if m.Version < federation.LodgingVersion { // which cannot be withdrawn, and whose secrets were made to serve every vote
		return nil
	}
	if err := l.serveSecrets(m); err != nil || l.knows(m.Hash) {
		return err
	}
	for _, vote := range l.corrected(m) {
		if !slices.Contains(l.replaced, vote) {
			l.replaced = append(l.replaced, vote)
		}
	}
	at := len(l.votes)
	if i := slices.Index(l.votes, l.lastCorrected(m)); i >= 0 {
		at = i + 1
	}
	l.votes = slices.Insert(l.votes, at, hexOf(m.Hash))
	return nil
}

// corrected returns the votes that a manifest corrects, the latest first. A manifest of version 5 names only the last of them.
// If the ledger has missed that one, it adds its own votes since the one that first had the same secrets.
func (l *ledger) corrected(m *federation.Manifest) (votes []string) {
	earlier := m.Corrected()
	for _, vote := range earlier {
		votes = append(votes, hexOf(vote.Hash))
	}
	if votes == nil || len(earlier[len(earlier)-1].Questions) > 0 {
		return votes
	}
	first := slices.IndexFunc(l.votes, func(vote string) bool {
		return slices.ContainsFunc(m.Offices, func(o federation.Office) bool { return l.secrets[hexOf(o.Exchange)] == vote })
	})
	missed := !l.knows(earlier[len(earlier)-1].Hash)
	for i := len(l.votes) - 1; i >= first && first >= 0; i-- {
		if vote := l.votes[i]; vote != hexOf(m.Hash) && (missed || slices.Contains(l.replaced, vote)) {
			votes = append(votes, vote)
		}
	}
	return votes
}

// lastCorrected returns the latest vote of the ledger that a manifest corrects, or nothing.
func (l *ledger) lastCorrected(m *federation.Manifest) string {
	for _, vote := range l.corrected(m) {
		if slices.Contains(l.votes, vote) {
			return vote
		}
	}
	return ""
}

// HowToCorrect ends the refusal of a manifest that should have replaced another.
const HowToCorrect = "A correction must keep that vote's cancellations. Its officials run `referendum withdraw`, every town and village " +
	"`referendum roll import --corrects`, and the organiser `referendum manifest freeze --replaces`"

var errOmitsLast = errors.New("this manifest neither follows nor corrects the last vote")

// checkLineage refuses a new manifest that passes over a vote of the ledger. One that names a vote which the ledger has missed may be true.
func (l *ledger) checkLineage(m *federation.Manifest) error {
	if len(l.votes) == 0 || l.knows(m.Hash) || m.Version < federation.LineageVersion {
		return nil
	}
	corrected, last := l.lastCorrected(m), l.votes[len(l.votes)-1]
	switch {
	case slices.Contains(l.replaced, corrected):
		return fmt.Errorf("the vote whose fingerprint starts with %.4s has been corrected already: --replaces must name its latest correction", corrected)
	case len(m.Earlier) == 0, l.knows(m.Follows()) && hexOf(m.Follows()) != last:
		return fmt.Errorf("%w, whose fingerprint starts with %.4s.\n"+
			"For the next vote, the organiser gives that one's archive or manifest to `referendum manifest freeze --follows`.\n%s", errOmitsLast, last, HowToCorrect)
	}
	return nil
}

// serveSecrets refuses an office's secrets for a second vote, since they could then not be destroyed after
// the first. The exchange key stands for them. A correction keeps them, and they are destroyed after that.
func (l *ledger) serveSecrets(m *federation.Manifest) error {
	var faults []string
	this, corrected := hexOf(m.Hash), l.corrected(m)
	for i := range m.Offices {
		key := hexOf(m.Offices[i].Exchange)
		if first, used := l.secrets[key]; !used {
			l.secrets[key] = this
		} else if first != this && !slices.Contains(corrected, first) {
			faults = append(faults, fmt.Sprintf("%s: its secrets belong to the vote whose fingerprint starts with %.4s", m.Offices[i].ID, first))
		}
	}
	if err := listFaults(faults); err != nil {
		return fmt.Errorf("%w\nSecrets serve one vote, so that they can be destroyed after it. Each of these offices runs `referendum secrets renew`, and sends in its new entry", err)
	}
	return nil
}

// serveRolls adds the rolls that are new, and refuses those of another manifest.
func (l *ledger) serveRolls(m *federation.Manifest, rolls namedRolls) error {
	this := service{manifest: fmt.Sprintf("%x", m.Hash), opens: m.Referenda[0].Opens.Unix()}
	for _, ref := range m.Questions() {
		this.opens, this.closes = min(this.opens, ref.Opens.Unix()), max(this.closes, ref.Closes.Unix())
	}
	var faults []string
	for root, name := range rolls {
		this.root = fmt.Sprintf("%x", root[:])
		if earlier, used := l.rolls[this.root]; !used {
			l.rolls[this.root] = this
		} else if earlier.manifest != this.manifest {
			faults = append(faults, fmt.Sprintf("%s: this roll belongs to the vote that opens at %s, under another manifest",
				name, LocalTime(m, time.Unix(earlier.opens, 0)).Format(time.RFC3339)))
		}
	}
	if err := listFaults(faults); err != nil {
		return fmt.Errorf("%w\nA roll serves one vote, or its lost and cancelled letters would be good again, and a corrected manifest is a new vote. "+
			"Every town and village makes a new roll with `referendum roll import`, and hands it in", err)
	}
	return nil
}

func (l *ledger) encode() []byte {
	text := fmt.Appendf(nil, servedHeader, servedVersion)
	for _, root := range slices.Sorted(maps.Keys(l.rolls)) {
		s := l.rolls[root]
		text = fmt.Appendf(text, servedLine, s.root, s.manifest, s.opens, s.closes)
	}
	for _, manifest := range l.votes {
		text = fmt.Appendf(text, voteLine, manifest)
	}
	for _, manifest := range l.replaced {
		text = fmt.Appendf(text, replacedLine, manifest)
	}
	for _, key := range slices.Sorted(maps.Keys(l.secrets)) {
		text = fmt.Appendf(text, secretsLine, key, l.secrets[key])
	}
	return text
}

func parseServed(file []byte) (*ledger, error) {
	lines, found := string(file), false
	for version := 1; version <= servedVersion && !found; version++ {
		lines, found = strings.CutPrefix(lines, fmt.Sprintf(servedHeader, version))
	}
	if !found {
		return nil, errors.New("this is not a record of served rolls")
	}
	l, number := newLedger(), 1
	for line := range strings.Lines(lines) {
		number++
		if err := l.addLine(line); err != nil {
			return nil, fmt.Errorf("line %d is damaged: %w", number, err)
		}
	}
	return l, nil
}

func (l *ledger) addLine(line string) (err error) {
	var kind string
	if _, err := fmt.Sscan(line, &kind); err != nil {
		return err
	}
	switch kind {
	case "vote", "question":
		var manifest string
		if kind == "vote" {
			_, err = fmt.Sscanf(line, voteLine, &manifest)
		} else {
			_, err = fmt.Sscanf(line, questionLine, &manifest, new(string), new(string), new(int64))
		}
		if !slices.Contains(l.votes, manifest) {
			l.votes = append(l.votes, manifest)
		}
	case "replaced":
		var manifest string
		_, err = fmt.Sscanf(line, replacedLine, &manifest)
		l.replaced = append(l.replaced, manifest)
	case "secrets":
		var key, manifest string
		_, err = fmt.Sscanf(line, secretsLine, &key, &manifest)
		l.secrets[key] = manifest
	default:
		var s service
		_, err = fmt.Sscanf(line, servedLine, &s.root, &s.manifest, &s.opens, &s.closes)
		l.rolls[s.root] = s
	}
	return err
}
