package voter

import (
	"time"

	"referendum/federation"
)

// This file gets a punctual voter past a firm deadline. Her join tells only of tries that her device has carried on, so an
// office may refuse her as late while it is still open. The errand then dates her earlier visits, as it does for a notice.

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

// earlierIn returns the field Earlier of a join for some lanes. The config's part of it counts back
// from Cast, and so is left out if a ticket dates this visit in its place.
func (s *Session) earlierIn(lanes federation.Lanes) (earlier []time.Duration) {
	c := &s.config
	carried := c.Earlier
	if !c.Began.Equal(c.Cast) {
		carried = nil
	}
	if len(carried)+len(s.earlier) == 0 || c.Manifest.Version < federation.SteadyVersion {
		return nil
	}
	for _, referendum := range c.office().ReferendaOf(lanes) {
		earlier = append(earlier, max(time.Duration(carried[referendum])*time.Millisecond, s.earlier[referendum]))
	}
	return earlier
}
