package check

import (
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
	"referendum/sig"
)

// This file has the rules for lodged ballots. A lodged ballot is known by its token alone. That
// is enough: the audit has checked its proof, which only the token's owner can make.

// A standing is a majority's word on one of a voter's lodgements.
type standing struct {
	Ballot
	position int // in the pool, or record.Held
}

// A poolPlace is one position of one pool.
type poolPlace struct {
	Place
	position int
}

// HasLodged reports whether the voter has sent any lodgement.
func (w *Witness) HasLodged() bool { return len(w.firstLodged) > 0 }

// Position returns the place in the pool that the receipt of a saved, lodged ballot names.
func (w *Witness) Position(b Ballot) int {
	i := slices.IndexFunc(w.standings, func(s standing) bool { return s.Ballot == b && s.position != record.Held })
	return w.standings[i].position
}

func (h *hearing) hearLodgement(e *history.Event) {
	b := Ballot{Lodged: true, Token: e.Token, Referendum: e.Referenda[0], Choice: e.Choice}
	h.hearBallot(b)
	if h.firstLodged == nil {
		h.firstLodged = map[Ballot]float64{}
	}
	if _, again := h.firstLodged[b]; !again {
		h.firstLodged[b] = e.At
	}
}

// hearStanding takes a checked receipt of a lodgement, or the word that it is held.
func (h *hearing) hearStanding(e *history.Event, receipt *record.LodgedReceipt) {
	referendum := receipt.Referendum
	i := slices.IndexFunc(h.cast, func(b Ballot) bool { return b.Lodged && b.Token == e.Token && b.Referendum == referendum })
	if !h.isOwn(receipt) || i < 0 {
		h.breach(saved, referendum, "was given a receipt that is not for their lodgement")
		return
	}
	b := h.cast[i]
	switch {
	case receipt.Held() != (e.What == history.Held):
		h.breach(saved, referendum, "mistook whether their lodgement is held or saved")
	case h.kind == scenario.Ineligible:
		h.breach(once, referendum, "had a lodgement taken")
	case slices.ContainsFunc(h.standings, func(s standing) bool { return s.Referendum == referendum && s.Ballot != b }):
		h.breach(once, referendum, "had two lodgements taken")
	case e.At < h.scenario.Referenda[referendum].Opens-slack && !h.untimely[h.Office]:
		h.breach(hours, referendum, "had a lodgement taken before the opening")
	case receipt.Secret != nil && !h.opensTo(receipt, b):
		h.breach(exact, referendum, "has a receipt that does not open to their choice")
	}
	h.standings = with(h.standings, standing{b, receipt.Position})
	if receipt.Held() {
		h.overrule(e.Device, referendum)
	} else {
		h.noteSaved(e, b)
	}
}

func (h *hearing) isOwn(receipt *record.LodgedReceipt) bool {
	return receipt.Statement.Office == h.Office && receipt.Credential == h.credential
}

func (h *hearing) opensTo(receipt *record.LodgedReceipt, b Ballot) bool {
	choice, err := receipt.Choice(h.manifest)
	return err == nil && choice == b.Choice && receipt.Secret.Token() == b.Token
}

// checkYielded checks the word on another device's lodgement, which a voter takes in place of a signed refusal.
func (h *hearing) checkYielded(e *history.Event) {
	receipt, err := record.ParseLodgedReceipt(e.Standing)
	if err == nil {
		err = receipt.Check(h.manifest, h.memo)
	}
	if err != nil || !h.isOwn(receipt) || !slices.Equal(e.Referenda, []int{receipt.Referendum}) {
		h.breach(told, anyReferendum, "gave way to a lodgement that their office did not sign for")
	}
}

// checkStandings holds each word on a voter's lodgements against the sealed log.
func (t *trial) checkStandings(w *Witness) {
	for _, s := range w.standings {
		at := Place{w.Office, s.Referendum}
		if s.position != record.Held && !same(t.positions, poolPlace{at, s.position}, w) {
			t.add(once, at, "%s has the same position in the pool as another voter", w)
		}
		switch log := t.Logs.at(at); {
		case !t.Audited(at):
		case s.position == record.Held:
			t.checkHeld(w, s.Ballot)
		case !log.mixedAt(s.Token, s.position):
			t.add(saved, at, "%s has a receipt for position %d of the pool, and that batch does not have their ballot", w, s.position)
		}
	}
}

// checkHeld checks that a held ballot counts if its pool reached the floor, and that the log lists its voter if not.
func (t *trial) checkHeld(w *Witness, b Ballot) {
	at := Place{w.Office, b.Referendum}
	switch log := t.Logs.at(at); {
	case t.Logs.holds(w.Office, b):
	case log.reachedFloor():
		t.add(saved, at, "%s had a ballot held in a pool that reached its floor, and the log does not have it", w)
	case !t.listsLodger(w, at):
		t.add(punctual, at, "%s had a ballot held, and the log does not list them", w)
	}
}

// listsLodger reports whether a voter has lodged, and is among those whom a log calls not served, if that list was read.
func (t *trial) listsLodger(w *Witness, at Place) bool {
	log := t.Logs.at(at)
	return w.HasLodged() && (log.partial || log.notServed[w.credential])
}

// checkLodger holds what a member of a mixed batch did against one log.
func (t *trial) checkLodger(w *Witness, at Place) {
	run, _ := t.runOf(w, at)
	i := t.loggedIn(w, at)
	if i < 0 || t.Logs.at(at).mixed[w.cast[i].Token] != run {
		t.add(counted, at, "%s is a member of a mixed batch, which has no ballot that they lodged", w)
		return
	}
	switch {
	case t.untimely[w.Office]:
	case w.arrival > t.scenario.Referenda[at.Referendum].Closes+slack:
		t.add(hours, at, "%s came after the close, and had a lodgement taken", w)
	case w.firstLodged[w.cast[i]] > hardStopOf(t.scenario, at.Referendum)+slack:
		t.add(hours, at, "%s had a lodgement taken that they made after the hard stop", w)
	}
}

// servesAll reports whether a log shows a pool that reached its floor. From then on no voter needs company.
func (t *trial) servesAll(at Place) bool { return t.Logs.at(at).reachedFloor() }

// reachedFloor reports whether any ballot was saved. No run starts before the pool has its floor.
func (log sealedLog) reachedFloor() bool { return len(log.batches) > 0 }

// mixedAt reports whether a token is in the batch that has mixed a position of the pool.
func (log sealedLog) mixedAt(token sig.PublicKey, position int) bool {
	run, found := log.mixed[token]
	if !found {
		return false
	}
	_, first, _ := record.PoolOf(run)
	return first <= position && position < first+log.batches[run].members
}
