package simulation

import (
	"time"

	"referendum/federation"
	"referendum/voter"
)

// checkPatience is how long a second device waits for the replicas before its voter tries again.
const checkPatience = 2 * time.Second

// CheckOnSecondDevice has a voter check her saved and held ballots as soon as she has her answers, and calls
// done once that has ended. It is a broken promise if the check does not show one of them with its choice.
//
// The device goes by the first majority that agrees, which is the least that a real one hears.
func (s *Simulation) CheckOnSecondDevice(v *Voter, done func()) {
	if !v.Done {
		s.After(time.Second/10, func() { s.CheckOnSecondDevice(v, done) })
		return
	}
	checker := voter.NewChecker(voter.Config{Manifest: s.Manifest, Office: v.Office, Key: v.Credential, Keys: s.Keys(v.Office), Memo: s.Memo})
	over, cancelled := false, federation.Lanes(0)
	take := func(frames [][]byte) {
		if over || frames == nil {
			return
		}
		if err := checker.Take(nil, frames); err != nil {
			s.violate(ErrFalseAnswer, "voter %d's second device refuses an honest answer: %v", v.Number, err)
		}
		if over = checker.Settled(); over {
			s.judgeCheck(v, cancelled, checker.Verdicts(voter.CheckCodes(s.Manifest, v.Results)...))
			done()
		}
	}
	for _, m := range s.Offices[v.Office] {
		s.After(s.Between(0, v.RoundTrip), func() {
			m.Turn(func() {
				if briefing, err := NodeOn(m).Brief(v.Credential.Public()); err == nil {
					cancelled |= briefing.Outlook.Cancelled
				}
				NodeOn(m).Check(v.Credential.Public(), func(frames [][]byte) { s.After(0, func() { take(frames) }) })
			})
		})
	}
	s.After(checkPatience, func() {
		if !over {
			over = true
			s.CheckOnSecondDevice(v, done)
		}
	})
}

// judgeCheck allows that a held ballot is gone only where a briefing has said that officials cancelled the code, as the device then tells its voter.
func (s *Simulation) judgeCheck(v *Voter, cancelled federation.Lanes, found []voter.Checked) {
	for _, result := range v.Results {
		if result.State != voter.Saved && result.State != voter.Held {
			continue
		}
		withdrawn := result.State == voter.Held && cancelled&s.Manifest.Offices[v.Office].LanesOf(result.Referendum) != 0
		for _, checked := range found {
			if withdrawn && checked.Verdict == voter.NotVoted {
				continue
			}
			if checked.Referendum == result.Referendum && (checked.Verdict != voter.Shown || checked.Choice != result.Choice) {
				s.violate(ErrFalseAnswer, "voter %d's ballot for %d is %v, and her second device finds %+v", v.Number, result.Choice, result.State, checked)
			}
		}
	}
}
