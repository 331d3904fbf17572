package check

import (
	"maps"
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// Evidence is what one machine holds its voters against.
type Evidence struct {
	Logs   *Logs
	Faults map[int][]history.Fault // by office
	// Audited reports whether a sealed log was read. An office that never came back has none.
	Audited func(Place) bool
	// Failed reports whether the total leaves an office out.
	Failed func(Place) bool
}

// A Judgement is what the voters of one machine show.
type Judgement struct {
	Violations []string
	Recount    Recount
	// Lost counts the honest voters with an entitlement spent, and that ballot in no sealed log.
	Lost   int64
	Claims []Claim
	// TurnedAway has the places where a voter could not get in shortly before the hard stop.
	TurnedAway []Place
	// Troubled has the places whose voters may have looked as if some were being kept out.
	Troubled []Place
}

// A trial holds witnesses against the evidence.
type trial struct {
	*Checker
	Evidence
	findings
	scenario  *scenario.Scenario
	recount   Recount
	owners    map[sig.PublicKey]*Witness // by token
	roots     map[shuffle.RunID][32]byte
	starts    map[shuffle.RunID]float64
	lastRuns  map[Place]float64
	positions map[poolPlace]*Witness
}

// Voters checks each witness, and holds them against each other and the evidence.
func (c *Checker) Voters(witnesses []*Witness, e Evidence) Judgement {
	t := &trial{
		Checker: c, Evidence: e, findings: findings{scenario: c.scenario}, scenario: c.scenario,
		recount: Recount{}, owners: map[sig.PublicKey]*Witness{}, roots: map[shuffle.RunID][32]byte{},
		starts: runStarts(witnesses), positions: map[poolPlace]*Witness{},
	}
	t.lastRuns = lastRuns(witnesses, t.starts)
	var lost int64
	var claims []Claim
	turnedAway := map[Place]bool{}
	for _, w := range witnesses {
		t.lines = append(t.lines, w.broken...)
		t.checkTokens(w)
		t.checkBallots(w)
		t.checkStandings(w)
		for _, referendum := range t.scenario.Offices[w.Office].Referenda {
			t.checkRuns(w, Place{w.Office, referendum})
			t.checkNotice(w, Place{w.Office, referendum})
		}
		for _, r := range w.refusals {
			t.checkRefusal(w, r)
		}
		t.checkAnswered(w)
		t.noteTurnedAway(w, turnedAway)
		claims = append(claims, t.claimsOf(w)...)
		if t.checkLost(w) && w.kind == scenario.Honest {
			lost++
		}
		if verdicts := t.Logs.blamed[w.Office]; verdicts != nil && verdicts.cheats[w.credential] && w.kind != scenario.Jammer {
			t.add(fair, Place{w.Office, anyReferendum}, "%s is named by a verdict", w)
		}
	}
	return Judgement{t.lines, t.recount, lost, claims, slices.Collect(maps.Keys(turnedAway)), t.signsOfTrouble(witnesses)}
}

// runStarts dates each run by the first invitation that anyone saw. On a busy machine
// others read theirs seconds later.
func runStarts(witnesses []*Witness) map[shuffle.RunID]float64 {
	starts := map[shuffle.RunID]float64{}
	for _, w := range witnesses {
		for _, a := range w.runs {
			if start, seen := starts[a.run]; !seen || a.invited < start {
				starts[a.run] = a.invited
			}
		}
	}
	return starts
}

func (t *trial) checkTokens(w *Witness) {
	for _, token := range w.tokens {
		at := Place{w.Office, token.referendum}
		run, _ := t.runOf(w, at)
		// A voter is told the members of the run, of whom a lane may have only some.
		if batch := t.Logs.at(at).batches[token.run]; t.Audited(at) && (batch == nil || batch.members > token.members || run != token.run) {
			t.add(once, at, "%s got a token in run %v, and the log does not have that batch with them in it", w, token.run)
		}
	}
}

func (t *trial) checkBallots(w *Witness) {
	for _, ballot := range w.Saved {
		if at := (Place{w.Office, ballot.Referendum}); t.Audited(at) && !t.Logs.holds(w.Office, ballot) {
			t.add(saved, at, "%s has a receipt for token %x, and the log does not have that ballot", w, ballot.Token[:])
		}
	}
	var logged []int // referenda
	for _, ballot := range w.cast {
		at := Place{w.Office, ballot.Referendum}
		if owner := t.owners[ballot.Token]; owner != nil && owner != w {
			t.add(once, at, "%s has the same token as %s", w, owner)
		}
		if t.owners[ballot.Token] = w; !t.Logs.holds(w.Office, ballot) {
			continue
		}
		if slices.Contains(logged, ballot.Referendum) {
			t.add(once, at, "%s has two ballots in the log", w)
		}
		logged = append(logged, ballot.Referendum)
		t.tally(at).Count(ballot.Choice)
		if ballot.Lodged {
			t.tally(at).Lodged++
		}
	}
	for _, r := range w.roots {
		if !same(t.roots, r.run, r.hash) {
			t.add(anonymous, Place{w.Office, anyReferendum}, "%s has a receipt apart from the rest of run %v", w, r.run)
		}
	}
}

func (t *trial) tally(at Place) *record.Tally {
	if t.recount[at] == nil {
		t.recount[at] = new(record.NewTally(t.manifest, at.Referendum))
	}
	return t.recount[at]
}

// loggedIn returns the place among a voter's ballots of the one that a log has, or -1.
func (t *trial) loggedIn(w *Witness, at Place) int {
	return slices.IndexFunc(w.cast, func(b Ballot) bool { return b.Referendum == at.Referendum && t.Logs.holds(w.Office, b) })
}

// runOf returns the run or the mixed batch in which a log shows that a voter got a token: by its
// members, or where those were not read, by the voter's ballot.
func (t *trial) runOf(w *Witness, at Place) (shuffle.RunID, bool) {
	log := t.Logs.at(at)
	if !log.partial {
		run, member := log.spent[w.credential]
		return run, member
	}
	switch i := t.loggedIn(w, at); {
	case i < 0:
		return shuffle.RunID{}, false
	case w.cast[i].Lodged:
		return log.mixed[w.cast[i].Token], true
	default:
		return w.cast[i].Run, true
	}
}

// checkRuns holds what a voter did and heard in runs against one log.
func (t *trial) checkRuns(w *Witness, at Place) {
	for _, a := range w.runs {
		if a.voided && t.Logs.at(at).batches[a.run] != nil {
			t.add(once, at, "%s was told that run %v is void, and the log has its tokens", w, a.run)
		}
	}
	run, member := t.runOf(w, at)
	if !member {
		return
	}
	t.tally(at).Tokens++
	if _, _, mixed := record.PoolOf(run); mixed {
		t.checkLodger(w, at)
		return
	}
	a, closes := w.find(run), t.scenario.Referenda[at.Referendum].Closes
	hardStop := hardStopOf(t.scenario, at.Referendum)
	switch {
	case !a.mixed:
		t.add(once, at, "%s is a member of run %v, and sent it no vector", w, run)
	case a.leftOut && !slices.ContainsFunc(w.tokens, func(t token) bool { return t.run == run }):
		t.add(counted, at, "%s was told to give up run %v, which spent their entitlement", w, run)
	case t.untimely[w.Office]:
	case w.arrival > closes+slack:
		t.add(hours, at, "%s came after the close, and got a token", w)
	case t.starts[run] > hardStop+slack && !t.delayed(w.Office, hardStop, t.starts[run]):
		t.add(hours, at, "%s got a token in a run that began after the hard stop", w)
	}
}

// checkLost reports whether a voter has an entitlement spent, and that ballot in no sealed log.
func (t *trial) checkLost(w *Witness) (lost bool) {
	for _, referendum := range w.chosen {
		at := Place{w.Office, referendum}
		_, spent := t.runOf(w, at)
		spent = spent || slices.ContainsFunc(w.tokens, func(t token) bool { return t.referendum == referendum }) ||
			slices.ContainsFunc(w.refusals, func(r refusal) bool { return r.referendum == referendum && r.code == protocol.Served })
		if !spent || t.loggedIn(w, at) >= 0 {
			continue
		}
		log := t.Logs.at(at)
		lost = true
		ownedUp := t.Failed(at) || log.notServed[w.credential] && !t.servesAll(at)
		if t.Audited(at) && !log.partial && !ownedUp {
			t.add(counted, at, "%s has spent their entitlement, and the log has no ballot of theirs", w)
		}
	}
	return lost
}
