package voter

import (
	"slices"
	"time"

	"referendum/federation"
)

// This file keeps a voter punctual whose first try reached no door. Her join says how long ago her wallet first tried after the opening, and
// the door dates that by the office's clock and hours. A device whose clock is wrong may pick the wrong try, if no enquiry has told it so.
// If a firm deadline then has her refused, the errand dates her earlier visits, as it does for a notice.

// mayAskAsPunctual reports whether a refusal in a lane may have been for want of her true date.
func (s *Session) mayAskAsPunctual(lane int) bool {
	referendum := s.config.office().Referenda[lane]
	_, hasAsked := s.earlier[referendum]
	return s.config.Manifest.Referenda[referendum].Firm && !hasAsked
}

// askAsPunctual takes the visit up again in a lane, for which the voter was asking at some time by the device's clock.
func (s *Session) askAsPunctual(lane int, tried time.Time) {
	referendum := s.config.office().Referenda[lane]
	s.earlier[referendum] = max(s.config.Began.Sub(tried), 0)
	delete(s.denied, referendum)
	s.errand.refused &^= federation.Lane(lane)
	s.done, s.errand.last, s.doubted, s.join = false, false, nil, nil
	s.redial()
	s.dialer.replicas = s.servers
}

// earlierIn returns the field Earlier of a join for some lanes.
func (s *Session) earlierIn(lanes federation.Lanes) (earlier []time.Duration) {
	c := &s.config
	for _, referendum := range c.office().ReferendaOf(lanes) {
		earlier = append(earlier, max(s.earlier[referendum], s.firstTried(referendum)))
	}
	if c.Manifest.Version < federation.SteadyVersion || !slices.ContainsFunc(earlier, func(d time.Duration) bool { return d > 0 }) {
		return nil
	}
	return earlier
}

// firstTried returns how long before this visit the wallet first tried in a referendum that had opened, or zero.
func (s *Session) firstTried(referendum int) time.Duration {
	c, a := &s.config, s.wallet.attempt(referendum)
	r := &c.Manifest.Referenda[referendum]
	if tried, found := a.triedBetween(r.Opens.Add(-c.heard.Skew), c.Began); found {
		return c.Began.Sub(tried).Truncate(time.Millisecond)
	}
	return 0
}
