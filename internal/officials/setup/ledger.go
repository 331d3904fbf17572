package setup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"referendum/federation"
)

// The lines of a record. Its first version has only those of rolls.
const (
	firstServedHeader = "referendum served rolls v1\n"
	servedHeader      = "referendum served rolls v2\n"
	servedLine        = "%s %s %d %d\n"
	questionLine      = "question %s %s %s %d\n"
	replacedLine      = "replaced %s\n"
	secretsLine       = "secrets %s %s\n"
)

// A ledger is what one record says. It only ever grows.
type ledger struct {
	rolls     map[string]service // by root
	questions []question
	replaced  []string          // the manifests that a correction has taken the place of
	secrets   map[string]string // the first manifest of each exchange key, both in hex
}

// A service is one roll in one manifest.
type service struct {
	root, manifest string // in hex
	opens, closes  int64  // the first and last of the manifest's times, in seconds
}

// A question is one referendum of one manifest.
type question struct {
	manifest string
	id       string // folded
	wording  string // a hash of its district and its text
	closes   int64
}

func newLedger() *ledger { return &ledger{rolls: map[string]service{}, secrets: map[string]string{}} }

func (l *ledger) lines() int {
	return len(l.rolls) + len(l.questions) + len(l.replaced) + len(l.secrets)
}

// knows reports whether the ledger has the questions of a manifest.
func (l *ledger) knows(manifest [32]byte) bool { return l.hasQuestionsOf(fmt.Sprintf("%x", manifest)) }

func (l *ledger) hasQuestionsOf(hash string) bool {
	return slices.ContainsFunc(l.questions, func(q question) bool { return q.manifest == hash })
}

// serve adds a manifest with some of its rolls, or says why that must not be.
func (l *ledger) serve(m *federation.Manifest, rolls namedRolls) error {
	if err := l.serveRolls(m, rolls); err != nil {
		return err
	}
	if err := l.serveQuestions(m, time.Now()); err != nil {
		return err
	}
	return l.serveSecrets(m)
}

// serveSecrets refuses an office's secrets for a second vote, since they could then not be destroyed after
// the first. The exchange key stands for them. A correction keeps them, and they are destroyed after that.
func (l *ledger) serveSecrets(m *federation.Manifest) error {
	if m.Version < federation.LodgingVersion { // whose secrets were made to serve every vote
		return nil
	}
	var faults []string
	this := fmt.Sprintf("%x", m.Hash)
	for i := range m.Offices {
		key := fmt.Sprintf("%x", m.Offices[i].Exchange)
		if first, used := l.secrets[key]; !used {
			l.secrets[key] = this
		} else if first != this && !l.mayCorrect(m, first) {
			faults = append(faults, fmt.Sprintf("%s: its secrets belong to the vote whose fingerprint starts with %.4s", m.Offices[i].ID, first))
		}
	}
	if err := listFaults(faults); err != nil {
		return fmt.Errorf("%w\nSecrets serve one vote, so that they can be destroyed after it. Each of these offices runs `referendum secrets renew`, and sends in its new entry", err)
	}
	return nil
}

// mayCorrect reports whether a manifest can be a correction of an earlier one, perhaps through others.
// A ledger that has missed one of a row of corrections cannot tell, but the organiser's has them all.
func (l *ledger) mayCorrect(m *federation.Manifest, earlier string) bool {
	isOrHides := func(replaced string) bool { return replaced == earlier || !l.hasQuestionsOf(replaced) }
	return m.Replaces != [32]byte{} && slices.ContainsFunc(l.replaced, isOrHides)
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

// isSameAs goes by the id or the text, since a correction may change either.
func (q question) isSameAs(other question) bool {
	return q.id == other.id || q.wording == other.wording
}

// PutsAgain reports whether a manifest has one of the questions of an earlier one.
func PutsAgain(m, earlier *federation.Manifest, referendum int) bool {
	return slices.ContainsFunc(questionsOf(m), questionOf(earlier, &earlier.Referenda[referendum]).isSameAs)
}

// HowToCorrect ends the refusal of a manifest that should have replaced another.
const HowToCorrect = "A correction must keep that vote's cancellations. Its officials run `referendum withdraw`, every town and village " +
	"`referendum roll import --corrects`, and the organiser `referendum manifest freeze --replaces`"

// serveQuestions refuses a manifest that puts a question again before it has closed, unless it says that it is a correction.
func (l *ledger) serveQuestions(m *federation.Manifest, now time.Time) error {
	if l.knows(m.Hash) {
		return nil
	}
	if m.Replaces != [32]byte{} {
		l.replaced = append(append(l.replaced, l.behindMissed(m, now)...), fmt.Sprintf("%x", m.Replaces))
	}
	asked := questionsOf(m)
	for _, earlier := range l.questions {
		if earlier.closes <= now.Unix() || slices.Contains(l.replaced, earlier.manifest) {
			continue
		}
		same := slices.IndexFunc(asked, earlier.isSameAs)
		if same >= 0 {
			return fmt.Errorf("%s has the id or the text of a question that has not closed, in the manifest whose fingerprint starts with %.4s.\n%s",
				m.Referenda[same].ID, earlier.manifest, HowToCorrect)
		}
	}
	if m.Version >= federation.LodgingVersion { // an older one cannot be withdrawn
		l.questions = append(l.questions, asked...)
	}
	return nil
}

// behindMissed returns the votes that a new manifest follows, if it corrects one which the ledger has missed. Those are the
// vote that first had its secrets, and any whose question it puts again, unless that has closed and came before the secrets.
func (l *ledger) behindMissed(m *federation.Manifest, now time.Time) (votes []string) {
	if m.Replaces == [32]byte{} || l.knows(m.Replaces) || l.knows(m.Hash) {
		return nil
	}
	firsts := map[string]bool{}
	for i := range m.Offices {
		firsts[l.secrets[fmt.Sprintf("%x", m.Offices[i].Exchange)]] = true
	}
	asked, hadSecrets := questionsOf(m), false
	for _, earlier := range l.questions {
		hadSecrets = hadSecrets || firsts[earlier.manifest]
		isPutAgain := (hadSecrets || earlier.closes > now.Unix()) && slices.ContainsFunc(asked, earlier.isSameAs)
		if (firsts[earlier.manifest] || isPutAgain) && !slices.Contains(l.replaced, earlier.manifest) {
			votes = append(votes, earlier.manifest)
		}
	}
	return slices.Compact(votes)
}

func questionsOf(m *federation.Manifest) (questions []question) {
	for _, ref := range m.Questions() {
		questions = append(questions, questionOf(m, &ref))
	}
	return questions
}

func questionOf(m *federation.Manifest, ref *federation.Referendum) question {
	wording := sha256.Sum256([]byte(m.Offices[ref.District].ID + " " + ref.Question))
	closes := max(ref.Closes.Unix(), ref.PaperCloses.Unix())
	return question{fmt.Sprintf("%x", m.Hash), federation.FoldID(ref.ID), fmt.Sprintf("%x", wording), closes}
}

func (l *ledger) encode() []byte {
	text := []byte(servedHeader)
	for _, root := range slices.Sorted(maps.Keys(l.rolls)) {
		s := l.rolls[root]
		text = fmt.Appendf(text, servedLine, s.root, s.manifest, s.opens, s.closes)
	}
	for _, q := range l.questions {
		text = fmt.Appendf(text, questionLine, q.manifest, q.id, q.wording, q.closes)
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
	lines, found := strings.CutPrefix(string(file), servedHeader)
	if !found {
		lines, found = strings.CutPrefix(string(file), firstServedHeader)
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
	case "question":
		var q question
		_, err = fmt.Sscanf(line, questionLine, &q.manifest, &q.id, &q.wording, &q.closes)
		l.questions = append(l.questions, q)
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
