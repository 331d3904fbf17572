package check

import (
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A Claim is that of an honest voter who began by last call and stayed, and has neither
// a receipt nor a ballot in the log. Another machine may have read the log's list of
// those not served, so claims are judged when all have reported.
type Claim struct {
	Place
	Resident   int
	Credential sig.PublicKey
	Began      float64
	// Excused says that the office was recorded as failed, or is not bound by time.
	Excused bool
	// OutOfTime says that an outage came too near the hard stop, or that the voter was still being turned away or awaiting a turn then.
	OutOfTime bool
	// SentAway says that they were told "stranded", "closed" or "unheard".
	SentAway bool
	// StrandedInCalm says that they were told "stranded" with no fault since last call, which nothing excuses.
	StrandedInCalm bool
	// LeftBehind says that they stood in line undisturbed when the last run that was issued there began.
	LeftBehind bool
	// CouldLodge says that the pool reached its floor, so that they needed no company.
	CouldLodge bool
}

// settled returns when a voter began for the last time, or never if they left for good.
func settled(v *history.Voter) float64 {
	at := v.Began
	for _, e := range v.Events {
		switch e.What {
		case history.Vanished:
			at = history.Never
		case history.Returned:
			at = e.At
		}
	}
	return at
}

// passedOn is how many seconds a join may take from its door to the line, on a busy machine.
const passedOn = 3

// lastRuns returns when the last run began that gave anyone a token at each place.
func lastRuns(witnesses []*Witness, starts map[shuffle.RunID]float64) map[Place]float64 {
	last := map[Place]float64{}
	for _, w := range witnesses {
		for _, token := range w.tokens {
			at := Place{w.Office, token.referendum}
			last[at] = max(last[at], starts[token.run])
		}
	}
	return last
}

func (t *trial) claimsOf(w *Witness) (claims []Claim) {
	if w.kind != scenario.Honest {
		return nil
	}
	for _, referendum := range w.chosen {
		at, lastCall := Place{w.Office, referendum}, t.scenario.LastCall(referendum)
		inTime := t.scenario.Referenda[referendum].Opens <= w.began && w.settled <= lastCall
		if !inTime || t.loggedIn(w, at) >= 0 || slices.ContainsFunc(w.Saved, func(b Ballot) bool { return b.Referendum == referendum }) {
			continue
		}
		claims = append(claims, Claim{
			Place: at, Resident: w.resident, Credential: w.credential, Began: w.settled, Excused: t.Failed(at) || t.untimely[w.Office],
			OutOfTime: t.ranOutOfTime(at) || max(w.setBack, w.uncalled) > hardStopOf(t.scenario, referendum)-recovery,
			SentAway: slices.ContainsFunc(w.refusals, func(r refusal) bool {
				return r.referendum == referendum && slices.Contains([]protocol.Code{protocol.Stranded, protocol.Closed, protocol.Unheard}, r.code)
			}),
			StrandedInCalm: slices.ContainsFunc(w.refusals, func(r refusal) bool {
				return r.referendum == referendum && r.code == protocol.Stranded &&
					!t.delayed(w.Office, lastCall, r.at) && !t.metRelay(w.Office, lastCall, r.at)
			}),
			CouldLodge: t.servesAll(at),
			LeftBehind: w.setBack == 0 && w.joined > 0 && w.joined+passedOn < t.lastRuns[at] && !t.delayed(w.Office, w.began, t.lastRuns[at]),
		})
	}
	return claims
}

// NotServed returns the voters whom a sealed log counts as not served.
func (l *Logs) NotServed(at Place) map[sig.PublicKey]bool { return l.at(at).notServed }

// Claims holds the claims of all machines against the audited totals. It returns
// how many voters are in no seal's count, and the violations.
func Claims(s *scenario.Scenario, claims []Claim, turnedAway []Place, totals map[Place]Total, faults []history.Fault) (uncounted int64, violations []string) {
	f, voters := findings{scenario: s}, map[sig.PublicKey]bool{}
	sentAway, short := map[Place]int{}, map[Place]bool{}
	for _, at := range turnedAway {
		short[at] = true
	}
	for _, c := range claims {
		short[c.Place] = short[c.Place] || c.OutOfTime || c.Excused
	}
	for _, c := range claims {
		total, audited := totals[c.Place]
		listed := total.Listed[c.Credential]
		if !listed {
			voters[c.Credential] = true
		}
		if !c.Excused && (c.StrandedInCalm || c.SentAway && !c.OutOfTime) {
			sentAway[c.Place]++
		}
		switch {
		case c.Excused || !audited: // an office that is neither audited nor recorded as failed is a problem of the whole run
		case !listed && (total.Uncounted == 0 || !short[c.Place]):
			f.add(punctual, c.Place, "voter %d began at %.3f s and stayed, and is in no count", c.Resident, c.Began)
		case c.LeftBehind && c.SentAway:
			f.add(punctual, c.Place, "voter %d stood in line from %.3f s, and the last run left them behind", c.Resident, c.Began)
		case c.CouldLodge && (!short[c.Place] || c.SentAway && !c.OutOfTime):
			f.add(punctual, c.Place, "voter %d began at %.3f s and stayed, and was not served although there was time to lodge", c.Resident, c.Began)
		}
	}
	offices, unbound := findings{scenario: s}, untimely(s) // they go first, since a long list is cut
	for at, total := range totals {
		if n := sentAway[at]; n >= s.Mixing.Floor {
			offices.add(punctual, at, "%d voters who stayed were stranded with time to spare, and %d make a batch", n, s.Mixing.Floor)
		}
		if total.Uncounted > 0 && s.Offices[at.Office].Municipal && !short[at] && !unbound[at.Office] &&
			!outBefore(s, faults, at.Office, hardStopOf(s, at.Referendum)) {
			offices.add(punctual, at, "the seal calls %d voters uncounted, and nothing kept anyone out near the hard stop", total.Uncounted)
		}
	}
	return int64(len(voters)), append(offices.lines, f.lines...)
}
