package server

import (
	"errors"
	"time"

	"referendum/api"
	"referendum/internal/node/annex"
	"referendum/internal/node/host"
	"referendum/internal/server/admission"
	"referendum/internal/timing"
	"referendum/internal/transport"
	"referendum/protocol"
)

// This file keeps a voter's connection from its enquiry to its join. The node does not
// know of it until then, so it gets no beats, and it is among the first to be closed
// when room is short.

// briefingAge is how old a status may be that a briefing is made from.
const briefingAge = 100 * time.Millisecond

// awaitJoin answers enquiries until another frame comes. It returns that frame, or nil
// if the connection is to end, and how the node should take the connection to have begun.
func (s *server) awaitJoin(socket *transport.WebSocket, c *admission.Client) ([]byte, host.Opening) {
	t := s.turns
	opening := host.Opening{Accepted: c.Accepted, Held: c.Held}
	roundTrip := t.Now() - c.Accepted                                   // from the ClientHello to the request
	_ = c.SetReadDeadline(time.Now().Add(timing.DialLimit - roundTrip)) // the read meets the same error
	t.tellAmendments(socket)
	for enquiries := 0; ; enquiries++ {
		frame, err := socket.Receive()
		kind, body := protocol.Split(frame)
		switch {
		case errors.Is(err, transport.ErrFrame):
			socket.Dismiss()
			return nil, opening
		case err != nil:
			return nil, opening
		case kind == protocol.KindCheck && enquiries > 0:
			s.answerCheck(socket, c, body)
			return nil, opening
		case kind != protocol.KindEnquiry && enquiries > 0:
			return frame, host.Opening{Accepted: t.Now() - roundTrip, Briefed: true}
		case kind != protocol.KindEnquiry:
			return frame, opening
		}
		// A voter renews far more slowly than this.
		tooMany := time.Duration(enquiries-1)*time.Second > t.Now()-c.Accepted
		enquiry, err := protocol.ParseEnquiry(body)
		if err != nil || tooMany {
			return nil, opening
		}
		keyTrips, idle := 0, 2*protocol.Renewal
		if enquiry.WantsKeys {
			keyTrips = protocol.KeyTrips(t.manifest, t.self.Office)
			idle += protocol.ThinKeyTime(t.manifest, t.self.Office)
		}
		if keyTrips > 0 {
			_ = socket.Flush() // the HTTP answer goes ahead, so that the voter waits for the rest; the briefing meets the same error
		}
		if !s.brief(socket, enquiry) {
			return nil, opening
		}
		if enquiries == 0 {
			c.JoinBy.Store(int64(t.Now() + time.Duration(2+keyTrips)*roundTrip))
			// Closing the oldest to make room would take each voter's connection just before its use.
			defer s.admission.Limits.Enquirers.Open.Add(-1)
			if s.admission.Limits.Enquirers.Open.Add(1) > s.admission.Limits.Enquirers.Limit {
				s.admission.Limits.Enquirers.Refused.Add(1)
				return nil, opening
			}
		}
		c.Touch()
		_ = c.SetReadDeadline(time.Now().Add(idle)) // the read meets the same error
	}
}

// brief answers an enquiry from what the node knows, and reports false if it cannot.
func (s *server) brief(socket *transport.WebSocket, enquiry protocol.Enquiry) bool {
	t, done := s.turns, make(chan struct{})
	status := t.status(briefingAge)
	clock := status.Clock // this machine's, until the office has agreed on one
	var ballots annex.Ballots
	var keys []byte
	err := api.ErrNotReady
	t.voterInbox.add(t, event{ask: func(n node) {
		if n == nil {
			close(done)
			return
		}
		if now := n.Time(); now.Year() >= 1970 {
			clock = now
		}
		if enquiry.WantsKeys {
			keys, _ = n.Keys() // a briefing without them says that there are none yet
		}
		n.Enquire(enquiry.Credential, func(answer annex.Ballots, failure error) {
			ballots, err = answer, failure
			close(done)
		})
	}})
	select {
	case <-done:
	case <-t.stopped:
		return false
	}
	if err != nil && !errors.Is(err, api.ErrNotFound) {
		return false
	}
	office := &t.manifest.Offices[t.self.Office]
	b := protocol.Briefing{
		Manifest: t.manifest.Hash, Clock: clock, Leader: status.Leader,
		OnRoll: err == nil, Voted: ballots.Voted, Held: ballots.Held, Keys: keys, Outlook: ballots.Outlook,
	}
	for lane, r := range status.Referenda {
		if b.Closes = append(b.Closes, r.Closes); r.Phase == api.Open {
			b.Open |= office.LanesOf(office.Referenda[lane])
		}
	}
	t.tellAmendments(socket)
	return socket.Send(b.Frame()) == nil
}
