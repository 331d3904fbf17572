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
	// NoticeInSeal means that they have signed that the seal counts the voter as not served, or as uncounted.
	NoticeInSeal
	// NoticeDeclined means that they take none: it is too late, the credential has voted or is cancelled, or voting was extended.
	NoticeDeclined
)

// An Attempt says when this wallet first tried to vote in a referendum.
type Attempt struct {
	Referendum int
	Began      int64 // in Unix milliseconds by the device's clock, or 0 if that is not known
	Notice     Notice
}

func appendAttempt(b []byte, a Attempt) []byte {
	return wire.AppendU8(wire.AppendU64(wire.AppendU32(b, a.Referendum), uint64(a.Began)), int(a.Notice))
}

func readAttempt(r *wire.Reader) Attempt {
	a := Attempt{Referendum: r.U32(), Began: int64(r.U64()), Notice: Notice(r.U8())}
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

// noteAttempts dates the referenda in which this visit is the wallet's first.
func (s *Session) noteAttempts() {
	if !s.config.Manifest.TakesVoters() {
		return // nor notices, so the wallet stays as its release wrote it
	}
	for _, referendum := range s.config.office().ReferendaOf(s.wanted()) {
		if a := s.wallet.attempt(referendum); a.Began == 0 && !s.config.Began.IsZero() {
			a.Began = s.config.Began.UnixMilli()
			s.keepAttempt(a)
		}
	}
}

// beforeVisit returns how long before this visit an attempt began, or 0 if that is not known.
func (s *Session) beforeVisit(a Attempt) time.Duration {
	if a.Began == 0 || s.config.Began.IsZero() {
		return 0
	}
	return time.UnixMilli(s.config.Began.UnixMilli()).Sub(time.UnixMilli(a.Began))
}
