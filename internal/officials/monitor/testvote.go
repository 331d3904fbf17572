package monitor

import (
	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/figure"
)

// Test returns what the office says of the manifest's test, or nil. No other figure of the monitor has any of it.
func (o *Office) Test() *api.ReferendumStatus {
	if said := o.Says(federation.TestID); said != nil && said.Test {
		return said
	}
	return nil
}

// testLines say how far the test has come at some offices. They raise no alarm, since the vote does not wait for it.
func (s *Snapshot) testLines(all []*Office) []figure.Sentence {
	m := s.Manifest
	test, found := m.Test()
	if !found {
		return nil
	}
	var towns, tried, sealed uint64
	for _, o := range all {
		if !m.Offices[o.Index].Municipal() {
			continue
		}
		towns++
		if said := o.Test(); said != nil && said.TokensIssued > 0 {
			if tried++; said.Phase == api.Sealed {
				sealed++
			}
		}
	}
	switch ref := &m.Referenda[test]; {
	case s.At.Before(ref.Opens):
		return []figure.Sentence{{Words: "Its test opens on", At: ref.Opens}}
	case s.At.Before(ref.Closes):
		return []figure.Sentence{
			{Words: "Its test is open, with last call on", At: m.Mixing.LastCallBefore(ref.Closes)},
			figure.Say("Municipal offices that have saved test ballots: %s of %s", figure.Count(tried), figure.Count(towns)),
		}
	}
	return []figure.Sentence{figure.Say("Municipal offices that have counted test ballots: %s of %s. “referendum test report” shows which passed", figure.Count(sealed), figure.Count(towns))}
}
