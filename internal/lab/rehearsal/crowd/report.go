package crowd

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// overhear keeps what the history needs of a frame, and the client does not tell.
func (l *life) overhear(kind protocol.Kind, body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch kind {
	case protocol.KindRefusal:
		l.refusals = append(l.refusals, body)
	case protocol.KindLodged:
		if receipt, err := protocol.ParseLodged(body); err == nil {
			l.standings[receipt.Referendum] = body
		}
	case protocol.KindInvitation:
		l.invitedAt = l.clock.Now()
		l.invitation, _ = shuffle.InvitationHeader(body) // the client will refuse a bad one
	}
}

// report turns the client's progress into the history's events.
func (l *life) report(p voter.Progress) {
	if l.vanished != "" {
		return // the client only thinks that it sent something
	}
	if p.Stage == voter.Issued || p.Stage == voter.Pooled || p.Stage == voter.Lodged {
		time.Sleep(l.Computes(scenario.Receipt))
	}
	if e, kept := l.eventOf(p); kept {
		l.note(e)
	}
	if sent := p.Stage == voter.Mixing || p.Stage == voter.Lodging; sent && l.Kind == scenario.DoubleCast {
		l.second.Do(func() { l.castAgain(l.outer) })
	}
	if p.Stage == voter.Deposited || p.Stage == voter.Lodging {
		l.ballots = append(l.ballots, *p.Ballot)
	}
}

// noteLeaks looks for each ballot's token in all that the device has sent,
// whether before that ballot or after it.
func (d *device) noteLeaks() {
	d.mu.Lock()
	sent := d.sent
	d.mu.Unlock()
	for _, ballot := range d.ballots {
		if slices.ContainsFunc(sent, func(frame []byte) bool { return bytes.Contains(frame, ballot.Token[:]) }) {
			d.note(history.Event{What: history.Leaked, Token: ballot.Token})
		}
	}
}

func (l *life) eventOf(p voter.Progress) (e history.Event, kept bool) {
	switch p.Stage {
	case voter.Joined:
		e = history.Event{What: history.Joined, Server: serverOf(p.Replica)}
	case voter.Invited:
		l.mu.Lock()
		defer l.mu.Unlock()
		e = history.Event{What: history.Invited, At: l.invitedAt, Run: p.Run[:], Count: l.invitation.Size, Referenda: p.Referenda}
		e.Server = serverOf(l.manifest.Offices[l.config.Office].Relays[l.invitation.Key.By.Relay])
	case voter.Mixing:
		e = history.Event{What: history.Mixing, Run: p.Run[:]}
	case voter.Resumed:
		e = history.Event{What: history.Resumed, Run: p.Run[:]}
	case voter.Issued:
		e = history.Event{What: history.Issued, Run: p.Run[:], Count: p.Count, Referenda: p.Referenda}
	case voter.Deposited:
		e = history.Event{What: history.Cast, Ballot: p.Ballot.Append(nil), Choice: p.Choice}
	case voter.Receipted:
		e = history.Event{What: history.Receipted, Signed: recorded(p)}
	case voter.Lodging:
		e = history.Event{What: history.Lodging, Referenda: p.Referenda, Token: p.Ballot.Token, Choice: p.Choice}
	case voter.Pooled:
		e = history.Event{What: history.Held, Referenda: p.Referenda, Token: p.Ballot.Token, Signed: recorded(p)}
	case voter.Lodged:
		e = history.Event{What: history.Receipted, Token: p.Ballot.Token, Signed: recorded(p)}
	case voter.LeftOut:
		e = history.Event{What: history.LeftOut, Run: p.Run[:]}
	case voter.Voided:
		e = history.Event{What: history.Voided, Run: p.Run[:]}
		if p.Blame {
			e.Detail = "blame"
		}
	case voter.Refused:
		e = l.refusalEvent(p)
	case voter.AwaitingTurn:
		l.visit.mu.Lock()
		defer l.visit.mu.Unlock()
		l.record.Uncalled = l.clock.Now()
	case voter.Noticed:
		e = history.Event{What: history.Noticed, Referenda: p.Referenda}
	case voter.Retrying:
		e = history.Event{What: history.Retrying, Server: serverOf(p.Replica), Detail: p.Err.Error()}
	}
	return e, e.What != ""
}

// recorded leaves the secret in one receipt in 64, which the checker opens. Opening all
// would cost more than making them, and the total checks every choice anyway.
func recorded(p voter.Progress) []byte {
	if p.Ballot.Token[1]%64 == 0 {
		return p.Receipt.Encode()
	}
	return p.Receipt.Evidence().Encode()
}

func (l *life) refusalEvent(p voter.Progress) history.Event {
	refusal, _ := errors.AsType[protocol.Refusal](p.Err)
	e := history.Event{
		What: history.Refused, Detail: history.RefusalName(refusal.Code), Final: !refusal.Code.Temporary(),
		Referenda: p.Referenda, Signed: l.takeSigned(refusal),
	}
	// No refusal is sent if the office has signed for the lodgement of the voter's other device.
	if e.Signed == nil && refusal.Code == protocol.Served && len(p.Referenda) == 1 {
		l.mu.Lock()
		defer l.mu.Unlock()
		e.Standing = l.standings[p.Referenda[0]]
	}
	return e
}

// takeSigned finds the frame behind a refusal. Frames are read ahead of the
// client, and it passes over some, so neither the first nor the last will do.
func (l *life) takeSigned(told protocol.Refusal) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, signed := range l.refusals {
		refusal, err := protocol.CheckRefusal(l.config.Manifest, l.config.Office, signed, l.config.Memo)
		if err == nil && refusal.Code == told.Code && refusal.Subject == told.Subject && slices.Equal(refusal.Referenda, told.Referenda) {
			l.refusals = l.refusals[i+1:]
			return signed
		}
	}
	return nil
}

func serverOf(id federation.ReplicaID) *history.Server { return &history.Server{id.Office, id.Replica} }
