package voter

import (
	"slices"
	"time"

	"referendum/wire"
)

// This file is the part of a wallet that lets a later visit leave a notice.

// A Notice says what became of a voter's word that it began in time, and was kept out until the close.
type Notice uint8

// The values are part of wallets.
const (
	// NoNotice means that the voter had no reason to leave one.
	NoNotice Notice = iota
	// NoticeUnconfirmed means that no majority has answered. Voting again with the same wallet tries again.
	NoticeUnconfirmed
	// NoticeRecorded means that a majority of the office's replicas have signed that its log has the notice.
	NoticeRecorded
	// NoticeInSeal means that they have signed that the seal counts the voter as not served.
	NoticeInSeal
	// NoticeDeclined means that they take none: it is too late, the credential has voted or is cancelled, or voting was extended.
	NoticeDeclined
)

// An Attempt says when this wallet has tried to vote in a referendum.
type Attempt struct {
	Referendum int
	// Tried has times in Unix milliseconds by the device's clock, in ascending order. That clock may be wrong
	// by any amount, so only the office's can tell later which of them lay between the opening and last call.
	Tried  []int64
	Notice Notice
}

// maxTried is how many times an attempt keeps. They span at least fifteen times the length of the vote.
const maxTried = 32

// note adds a time. A time between two others that are no further apart than the vote is long is dropped:
// whenever it lies within the hours, so does one of those.
func (a *Attempt) note(tried time.Time, hours time.Duration) {
	all := append(slices.Clone(a.Tried), tried.UnixMilli())
	slices.Sort(all)
	a.Tried = nil
	for _, t := range slices.Compact(all) {
		if n := len(a.Tried); n >= 2 && t-a.Tried[n-2] <= hours.Milliseconds() {
			a.Tried = a.Tried[:n-1]
		}
		a.Tried = append(a.Tried, t)
	}
	a.Tried = a.Tried[max(len(a.Tried)-maxTried, 0):]
}

// triedBetween returns the first of the attempt's times that lies between two, by the device's clock.
func (a *Attempt) triedBetween(from, to time.Time) (tried time.Time, found bool) {
	if i := slices.IndexFunc(a.Tried, func(t int64) bool { return from.UnixMilli() <= t && t <= to.UnixMilli() }); i >= 0 {
		return time.UnixMilli(a.Tried[i]), true
	}
	return time.Time{}, false
}

func appendAttempt(b []byte, a Attempt) []byte {
	b = wire.AppendList(wire.AppendU32(b, a.Referendum), a.Tried, func(b []byte, t int64) []byte { return wire.AppendU64(b, uint64(t)) })
	return wire.AppendU8(b, int(a.Notice))
}

func readAttempt(r *wire.Reader) Attempt {
	readTime := func(r *wire.Reader) int64 { return int64(r.U64()) }
	a := Attempt{Referendum: r.U32(), Tried: wire.ReadList(r, maxTried, readTime), Notice: Notice(r.U8())}
	if a.Notice > NoticeDeclined {
		r.Fail("a notice has the unknown state %d", a.Notice)
	}
	return a
}

// attempt returns that of a referendum, which is blank if there has been none.
func (w *Wallet) attempt(referendum int) Attempt {
	if i := slices.IndexFunc(w.Attempts, func(a Attempt) bool { return a.Referendum == referendum }); i >= 0 {
		return w.Attempts[i]
	}
	return Attempt{Referendum: referendum}
}

func (s *Session) keepAttempt(a Attempt) {
	s.wallet.Attempts = slices.DeleteFunc(s.wallet.Attempts, func(other Attempt) bool { return other.Referendum == a.Referendum })
	s.wallet.Attempts, s.changed = append(s.wallet.Attempts, a), true
}

// noteAttempts notes that the voter is trying in the referenda that it wants, some time into this visit.
func (s *Session) noteAttempts(into time.Duration) {
	m := s.config.Manifest
	if !m.TakesVoters() || s.config.Began.IsZero() {
		return // an older vote takes no notices, so its wallet stays as its release wrote it
	}
	s.noted = into
	for _, referendum := range s.config.office().ReferendaOf(s.wanted() &^ s.pooled) {
		a, r := s.wallet.attempt(referendum), &m.Referenda[referendum]
		a.note(s.config.Began.Add(into), r.Closes.Sub(r.Opens)-m.Mixing.LastCall)
		s.keepAttempt(a)
	}
}

// noteStillTrying dates a visit anew while it cannot get in, since it may have begun before the opening.
func (s *Session) noteStillTrying() {
	if into := s.now - s.started; into-s.noted >= keepEvery {
		s.noteAttempts(into)
	}
}

// triedEarlier reports whether an attempt is known to have begun before this visit.
func (s *Session) triedEarlier(a Attempt) bool {
	return len(a.Tried) > 0 && a.Tried[0] < s.config.Began.UnixMilli()
}

// forgetLateTries drops the tries until now, which the office has dated outside a referendum's hours.
// The device's clock may yet be set, and they must not then pass for punctual.
func (s *Session) forgetLateTries(referendum int) {
	a, now := s.wallet.attempt(referendum), s.config.Began.Add(s.now-s.started).UnixMilli()
	if kept := slices.DeleteFunc(slices.Clone(a.Tried), func(t int64) bool { return t <= now }); len(kept) < len(a.Tried) {
		a.Tried = kept
		s.keepAttempt(a)
	}
}
