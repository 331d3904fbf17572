package check

import (
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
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
	// StrandedInCalm says that they were told "stranded", with no fault since last call.
	StrandedInCalm bool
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
			StrandedInCalm: slices.ContainsFunc(w.refusals, func(r refusal) bool {
				return r.referendum == referendum && r.code == protocol.Stranded &&
					!t.delayed(w.Office, lastCall, r.at) && !t.metRelay(w.Office, lastCall, r.at)
			}),
		})
	}
	return claims
}

// NotServed returns the voters whom a sealed log counts as not served.
func (l *Logs) NotServed(at Place) map[sig.PublicKey]bool { return l.at(at).notServed }

// Claims holds the claims of all machines against the audited totals. It returns
// how many voters are in no seal's count, and the violations.
func Claims(s *scenario.Scenario, claims []Claim, totals map[Place]Total) (uncounted int64, violations []string) {
	f, voters, stranded := findings{scenario: s}, map[sig.PublicKey]bool{}, map[Place]int{}
	for _, c := range claims {
		total, audited := totals[c.Place]
		if c.StrandedInCalm && !c.Excused {
			stranded[c.Place]++
		}
		if total.Listed[c.Credential] {
			continue
		}
		// An office that is neither audited nor recorded as failed is a problem of the whole run.
		if voters[c.Credential] = true; audited && !c.Excused && total.Uncounted == 0 {
			f.add(punctual, c.Place, "voter %d began at %.3f s and stayed, and is in no count", c.Resident, c.Began)
		}
	}
	crowds := findings{scenario: s} // go first, since a long list is cut
	for at, n := range stranded {
		if n >= s.Mixing.Floor {
			crowds.add(punctual, at, "%d voters who stayed were stranded with no fault, and %d make a batch", n, s.Mixing.Floor)
		}
	}
	return int64(len(voters)), append(crowds.lines, f.lines...)
}
