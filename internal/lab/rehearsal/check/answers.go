package check

import (
	"encoding/json"
	"path"
	"regexp"
	"strings"

	"referendum/api"
	"referendum/internal/lab/rehearsal/history"
	"referendum/merkle"
	"referendum/record"
)

// choiceField matches a field of a log line, of JSON or of a metric that could hold choices or their counts.
var choiceField = regexp.MustCompile(`(?i)\b(choices?|counts|options?)"?[=:]`)

// A watch follows what the replicas said in public.
type watch struct {
	*Checker
	findings findings
	sealed   map[Place]*record.SignedSeal
	leaders  map[term]int
	seals    map[Place]merkle.Hash
	slots    map[Place]merkle.Hash // by child, of the seal or declaration in its parent's slot
}

type term struct {
	office int
	number uint64
}

// Answers holds the replicas' answers against each other, and against the audited seals.
func (c *Checker) Answers(answers []history.Answer, sealed map[Place]*record.SignedSeal) []string {
	w := &watch{c, findings{scenario: c.scenario}, sealed, map[term]int{}, map[Place]merkle.Hash{}, map[Place]merkle.Hash{}}
	for at, seal := range sealed {
		w.seals[at] = seal.Hash
		for _, slot := range seal.Slots {
			w.slots[Place{slot.Office, at.Referendum}] = slot.Hash
		}
	}
	for i := range answers {
		w.hear(&answers[i])
	}
	return w.findings.lines
}

func (w *watch) breach(broken promise, a *history.Answer, at Place, what string) {
	w.findings.add(broken, at, "%s, in replica %d's %s at %.3f s", what, a.Server[1], a.Name, a.At)
}

func (w *watch) hear(a *history.Answer) {
	at := Place{a.Server[0], a.Referendum}
	reader := api.Reader{Manifest: w.manifest, Office: at.Office, Memo: w.memo, Get: func(string, int) ([]byte, error) { return a.Body, nil }}
	var err error
	switch name := path.Base(a.Name); {
	case a.Referendum == anyReferendum:
		if field := choiceField.Find(a.Body); field != nil {
			w.breach(secret, a, at, "there is a field "+strings.TrimRight(string(field), `"=:`))
		}
		if name == api.StatusName {
			err = w.hearStatus(a)
		}
	case name == api.SealName:
		var seal *record.SignedSeal
		if seal, err = reader.Seal(at.Referendum); err == nil {
			w.hearSeal(a, at, seal.Hash)
		}
	case name == api.SlotsName:
		var fillings []record.Filling
		fillings, err = reader.Fillings(at.Referendum)
		w.hearSlots(a, fillings)
	default:
		w.checkClosed(secret, a, at, "part of the log is shown")
	}
	if err != nil {
		w.breach(exact, a, at, "the answer is false ("+err.Error()+")")
	}
}

func (w *watch) checkClosed(broken promise, a *history.Answer, at Place, what string) {
	if a.At < w.scenario.Referenda[at.Referendum].Closes-slack && !w.untimely[a.Server[0]] {
		w.breach(broken, a, at, what+" before the close")
	}
}

// same reports whether a value is the first one under its key, or equal to that.
func same[K, V comparable](first map[K]V, key K, value V) bool {
	if _, seen := first[key]; !seen {
		first[key] = value
	}
	return first[key] == value
}

func (w *watch) hearSeal(a *history.Answer, at Place, hash merkle.Hash) {
	w.checkClosed(secret, a, at, "a seal is shown")
	if !same(w.seals, at, hash) {
		w.breach(exact, a, at, "there is another seal")
	}
}

func (w *watch) hearSlots(a *history.Answer, fillings []record.Filling) {
	for i, filling := range fillings {
		child := Place{w.manifest.Offices[a.Server[0]].Children[i], a.Referendum}
		switch {
		case filling.Empty():
			continue
		case filling.Seal != nil:
			w.hearSeal(a, child, filling.Seal.Hash)
		default:
			w.checkClosed(waits, a, child, "it is recorded as failed")
		}
		if !same(w.slots, child, filling.Hash()) {
			w.breach(exact, a, child, "its slot has changed")
		}
	}
}

func (w *watch) hearStatus(a *history.Answer) error {
	var said api.Status
	if err := json.Unmarshal(a.Body, &said); err != nil {
		return err
	}
	office := a.Server[0]
	if said.Leader >= 0 && !same(w.leaders, term{office, said.Term}, said.Leader) {
		w.breach(status, a, Place{office, anyReferendum}, "a term has two leaders")
	}
	for _, q := range said.Referenda {
		referendum, _ := w.manifest.ReferendumIndex(q.ID)
		at := Place{office, referendum}
		if q.Phase == api.Sealed {
			w.checkClosed(secret, a, at, "it is sealed")
		}
		// Tokens are only ever added, and none after the seal.
		if seal := w.sealed[at]; seal != nil && w.manifest.Offices[office].Municipal() &&
			(q.TokensIssued > seal.Tokens || q.Phase == api.Sealed && q.TokensIssued != seal.Tokens) {
			w.breach(status, a, at, "the tokens are not the seal's")
		}
	}
	return nil
}
