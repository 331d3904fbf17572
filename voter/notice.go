package voter

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
)

// This file ends the visit of a voter who began in time, and got through only after the close.

// An errand takes a voter's notice round the office's replicas, until a majority have given the same answer in each lane.
// The line has no part in that, so a leader cannot say that a notice is recorded which is not.
type errand struct {
	lanes   federation.Lanes // in which the voter began in time, and that have no answer yet
	undated federation.Lanes // in which an earlier visit began, which may have been in time
	open    federation.Lanes // of which some replica has said that the closing time is yet to come
	// unknown are those that no majority has dated. The wallet does not keep that, so the next visit has them dated anew.
	unknown federation.Lanes
	// refused are all that it began for. Unless it is the last, it runs while the voter stays for a held ballot, and is never given up.
	refused federation.Lanes
	last    bool

	answers  map[answer]uint32 // a bit for each replica that has given it
	datings  map[dating]uint32 // likewise
	replicas int
	calls    []*call
	next     int // the replica to dial
	left     int // dials of the first round
	pace     pace

	dialAt        time.Duration
	until, latest time.Duration // when the voter gives up, and how far the office can put that off
}

type answer struct {
	lane   int
	notice Notice
}

// A dating is what one replica's clock and hours say of the voter's earlier visits.
type dating struct {
	lane   int
	inTime bool
}

func (e *errand) isOver() bool { return e.lanes|e.undated == 0 }

// progress counts all that the replicas have said, and each thing once for each replica.
func (e *errand) progress() (count int) {
	for _, replicas := range e.answers {
		count += bits.OnesCount32(replicas)
	}
	for _, replicas := range e.datings {
		count += bits.OnesCount32(replicas)
	}
	return count
}

// errandIsDue reports whether to begin one. That is once every ballot has its final answer, and at each
// refusal of a voter who stays for a held ballot, since that wait can outlast the day for notices.
func (s *Session) errandIsDue() bool {
	if s.done {
		return s.errand == nil || !s.errand.last
	}
	if !s.config.Stay || s.wanted()&s.pooled == 0 {
		return false
	}
	refused := s.refusedAsLate()
	return refused != 0 && (s.errand == nil || refused&^s.errand.refused != 0)
}

func (s *Session) refusedAsLate() (lanes federation.Lanes) {
	for lane, referendum := range s.config.office().Referenda {
		if _, chosen := s.config.Choices[referendum]; chosen && isLate(s.whyNot(referendum)) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// beginErrand begins one in place of any earlier one.
func (s *Session) beginErrand() {
	for s.errand != nil && len(s.errand.calls) > 0 {
		s.endErrandCall(s.errand.calls[0])
	}
	e, office := &errand{refused: s.refusedAsLate(), last: s.done}, s.config.office()
	for lane, referendum := range office.Referenda {
		a := s.wallet.attempt(referendum)
		switch refusal, _ := errors.AsType[protocol.Refusal](s.whyNot(referendum)); {
		case !e.refused.Has(lane): // a voter who has withdrawn its choice was not kept out
		case a.Notice == NoticeRecorded || a.Notice == NoticeInSeal:
		case refusal.Code == protocol.Unheard && s.ticketPredates(lane):
			e.undated |= federation.Lane(lane)
		case refusal.Code == protocol.Unheard || refusal.Code == protocol.HardStop: // the office has dated the voter by last call
			e.lanes |= federation.Lane(lane)
		case refusal.Code == protocol.Closed && a.Notice == NoticeUnconfirmed:
			e.lanes |= federation.Lane(lane)
		case refusal.Code == protocol.Closed && s.triedEarlier(a):
			e.undated |= federation.Lane(lane)
		case refusal.Code == protocol.Closed:
			s.forgetLateTries(referendum)
		}
	}
	if s.errand = e; e.isOver() {
		return
	}
	e.replicas, e.answers, e.datings = len(office.Replicas), map[answer]uint32{}, map[dating]uint32{}
	e.next, e.left = int(s.random()%uint64(e.replicas)), e.replicas
	e.pace = pace{office: timing.Office{Replicas: e.replicas}, since: s.now}
	e.dialAt, e.until = s.now, s.now+timing.NoticePatience
	e.latest = e.until + s.config.Manifest.Mixing.Overtime
	s.noteNotice(e.lanes, NoticeUnconfirmed)
}

// noticeIn returns how the voter's notice stands in a referendum.
func (s *Session) noticeIn(referendum int) Notice {
	if e := s.errand; e != nil && (e.undated|e.unknown)&s.config.office().LanesOf(referendum) != 0 {
		return NoticeUnconfirmed
	}
	return s.wallet.attempt(referendum).Notice
}

// ticketPredates reports whether the office dates the voter by a visit from before a lane opened.
func (s *Session) ticketPredates(lane int) bool {
	ticket, opens := s.wallet.Ticket, s.config.Manifest.Referenda[s.config.office().Referenda[lane]].Opens
	return ticket.Lanes.Has(lane) && ticket.Asked < opens.UnixMilli()
}

// noteNotice keeps and reports how the notice stands in some lanes.
func (s *Session) noteNotice(lanes federation.Lanes, notice Notice) {
	if lanes == 0 {
		return
	}
	referenda := s.config.office().ReferendaOf(lanes)
	for _, referendum := range referenda {
		a := s.wallet.attempt(referendum)
		a.Notice = notice
		s.keepAttempt(a)
	}
	switch notice {
	case NoticeUnconfirmed:
		s.out.report(Progress{Stage: KeptOut, Referenda: referenda})
	case NoticeRecorded:
		s.out.report(Progress{Stage: Noticed, Referenda: referenda})
	}
}

// runErrand does what is due, and returns when it next has something to do.
func (s *Session) runErrand() time.Duration {
	if s.errandIsDue() {
		s.beginErrand()
	}
	e := s.errand
	if e == nil {
		return never
	}
	if !e.last {
		e.until = never
	}
	if s.now >= e.until {
		e.lanes, e.undated, e.unknown = 0, 0, e.unknown|e.undated
	}
	for _, c := range slices.Clone(e.calls) {
		if e.isOver() || c.deadline <= s.now {
			s.endErrandCall(c)
		}
	}
	if e.isOver() {
		return never
	}
	for e.dialAt <= s.now {
		s.dialForErrand()
	}
	at := min(e.until, e.dialAt)
	for _, c := range e.calls {
		at = min(at, c.deadline)
	}
	return at
}

// dialForErrand gives the next replica its turn. In the first round the one after it follows at its answer, or once that is overdue.
// From then on the errand makes single dials, as a search for a door does.
func (s *Session) dialForErrand() {
	e, c := s.errand, &s.config
	replica := e.next
	e.next, e.left = (replica+1)%e.replicas, max(e.left-1, 0)
	if !slices.ContainsFunc(e.calls, func(other *call) bool { return other.replica == replica }) {
		first := protocol.NoticeFrame(record.SignKeptOut(c.Manifest, c.Office, &c.Key, e.lanes))
		link := s.out.dial(federation.ReplicaID{Office: c.Office, Replica: replica}, first)
		e.calls = append(e.calls, &call{link: link, replica: replica, notice: e.lanes, deadline: s.now + s.dialer.leastDial() - early})
	}
	e.pace.note(s.now)
	if e.dialAt = s.now + timing.DialWait; e.left == 0 {
		e.dialAt = max(e.pace.next(false, s.random()), s.now+timing.RetryAfter)
	}
}

// errandCall returns the errand's call on a link, or nil.
func (s *Session) errandCall(link Link) *call {
	if s.errand == nil {
		return nil
	}
	return findCall(s.errand.calls, link)
}

func (s *Session) endErrandCall(c *call) {
	e := s.errand
	s.out.close(c.link)
	e.calls = slices.DeleteFunc(e.calls, func(other *call) bool { return other == c })
	if e.left > 0 {
		e.dialAt = s.now
	}
}

// takeOnErrand takes the one frame of an errand's call. A false one counts as no answer.
func (s *Session) takeOnErrand(c *call, frame []byte) {
	s.endErrandCall(c)
	kind, body := protocol.Split(frame)
	noted, signer, err := protocol.CheckNoted(s.config.Manifest.InForce(), s.config.Office, body, s.config.Memo)
	if kind == protocol.KindNoted && err == nil && noted.Credential == s.config.Key.Public() && len(noted.Closes) == len(s.config.office().Referenda) {
		e := s.errand
		before := e.progress()
		s.takeNoted(&noted, signer, c.notice)
		if s.dateAttempts(&noted, signer); e.progress() > before && e.lanes&noted.Closing == 0 {
			e.dialAt = s.now // the office answers, so the rest of a majority is asked at once
		}
	}
}

// dateAttempts decides whether earlier visits began by last call. It counts back from the office's clock, and
// goes by the office's hours, since the device's clock may be wrong and voting may have been extended.
// It takes a majority, or one replica could keep punctual voters from leaving notices, and have latecomers leave them.
func (s *Session) dateAttempts(noted *protocol.Noted, signer int) {
	e, thisVisit := s.errand, noted.Clock.Add(s.started-s.now)
	deviceAhead := s.config.Began.Sub(thisVisit)
	var inTime federation.Lanes
	for lane := range e.undated.All() {
		referendum := s.config.office().Referenda[lane]
		opens, lastCall := s.config.Manifest.Referenda[referendum].Opens, s.config.Manifest.Mixing.LastCallBefore(noted.Closes[lane])
		// A try before the opening was kept out of nothing. This visit has gone on until now.
		a := s.wallet.attempt(referendum)
		tried, found := a.triedBetween(opens.Add(deviceAhead), lastCall.Add(deviceAhead))
		said := dating{lane, found || !thisVisit.After(lastCall)}
		e.datings[said] |= 1 << signer
		if noted.Clock.Before(noted.Closes[lane]) {
			e.open |= federation.Lane(lane)
		}
		if bits.OnesCount32(e.datings[said]) < s.config.office().Majority() {
			continue
		}
		e.undated &^= federation.Lane(lane)
		switch {
		case found && e.open.Has(lane) && s.mayAskAsPunctual(lane): // an open office takes no notice, but it takes her vote
			s.askAsPunctual(lane, tried)
		case said.inTime:
			inTime |= federation.Lane(lane)
		default:
			s.forgetLateTries(referendum)
		}
	}
	e.lanes |= inTime
	s.noteNotice(inTime, NoticeUnconfirmed)
}

// takeNoted counts an answer for the replica that signed it, whichever was dialled.
func (s *Session) takeNoted(noted *protocol.Noted, signer int, asked federation.Lanes) {
	e := s.errand
	for lane := range (e.lanes & asked &^ noted.Closing).All() {
		said := answer{lane, noticeOf(noted, lane)}
		e.answers[said] |= 1 << signer
		if bits.OnesCount32(e.answers[said]) >= s.config.office().Majority() {
			e.lanes &^= federation.Lane(lane)
			s.noteNotice(federation.Lane(lane), said.notice)
		}
	}
	if e.lanes&noted.Closing != 0 { // an office that is still serving its line is asked seldom
		e.until = min(s.now+timing.NoticePatience, e.latest)
		pause := max(e.pace.office.Pause(s.now-e.pace.since), timing.RetryAfter)
		e.left, e.dialAt = 0, s.now+shorten(pause, s.random())
	}
}

// noticeOf returns what an answer says of a lane that is not closing.
func noticeOf(noted *protocol.Noted, lane int) Notice {
	switch {
	case noted.Recorded.Has(lane):
		return NoticeRecorded
	case noted.InSeal.Has(lane):
		return NoticeInSeal
	}
	return NoticeDeclined
}
