// Package boards keeps in an office's log which officials have been replaced, at that office and at
// each other whose officials' signatures it goes by.
//
// An office logs the successions of its own board one after another, so that two rivals cannot both hold. A majority
// of its replicas then sign the board, and with that proof it goes from neighbour to neighbour. At each office
// the old key counts up to that entry and never behind it. Keepers store the entry, so no restore undoes it.
//
// It runs in host turns. Until an official is replaced it logs nothing that has an effect, and signs only the stamps that date other offices' documents.
package boards

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/internal/node/outbox"
	"referendum/internal/node/proposer"
	"referendum/internal/node/replica"
	"referendum/internal/node/uplink"
	"referendum/sig"
)

// EntryMark is the first byte of this package's entries and messages. One of the kinds follows.
const EntryMark = 48

const (
	kindOwn = 1 + iota
	kindLogged
	kindAck
	kindEnquiry
	kindReply
	kindPoll
	kindAnswer
	kindStampRequest
	kindStamp
	kindProbe
)

// Config ties a Ledger to its replica.
type Config struct {
	Host     host.Host
	Cosign   *cosign.Collector
	Memo     *sig.Memo
	Line     *uplink.Line
	Proposer *proposer.Proposer
	// Replaced is called whenever [Ledger.Of] has a new answer.
	Replaced func()
}

// A Ledger is what one replica knows of replaced officials.
type Ledger struct {
	Config
	m      *federation.Manifest
	self   federation.ReplicaID
	status replica.Status

	boards  map[int]*known // by office
	outbox  outbox.Outbox
	enquiry enquiry
	polls   polls

	stampings map[int]*stamping // by the signers' office

	previewed *Ledger // by the entries of the log, whether or not they are applied; or nil
}

// known is a board of the applied log, and what this process has done with it.
type known struct {
	federation.LoggedBoard // the office's own has no statement until a majority has signed it
	neighbours             []int
	told                   map[federation.ReplicaID]bool
}

func (k *known) isSigned() bool { return k.Statement.Signatures != nil }

// New returns the state before the first entry.
func New(c Config) *Ledger {
	signer := c.Cosign.Signer
	l := &Ledger{Config: c, m: signer.Manifest(), self: signer.ID(), boards: map[int]*known{}, stampings: map[int]*stamping{}}
	l.outbox = outbox.Outbox{Host: c.Host, Line: c.Line, Longest: longestPause, Round: l.tell}
	return l
}

// Of returns an office's board, as far as the applied log has it.
func (l *Ledger) Of(office int) *federation.Board {
	if k := l.boards[office]; k != nil {
		return k.Board
	}
	return l.m.FirstBoard(office)
}

// hasCaughtUp is false for a replica that serves only its seals, since its disk may be older than a replacement.
func (l *Ledger) hasCaughtUp() bool { return l.status.Ready && !l.status.Retired }

// All returns the boards with a replaced official, by ascending office.
func (l *Ledger) All() (all []federation.LoggedBoard, _ error) {
	if own := l.boards[l.self.Office]; !l.hasCaughtUp() || own != nil && !own.isSigned() {
		return nil, api.ErrNotReady
	}
	for _, office := range l.offices() {
		all = append(all, l.boards[office].LoggedBoard)
	}
	return all, nil
}

// Counts returns [api.Status.OfficialsReplaced].
func (l *Ledger) Counts() map[string]int {
	if len(l.boards) == 0 {
		return nil
	}
	counts := map[string]int{}
	for office, k := range l.boards {
		counts[l.m.Offices[office].ID] = len(k.Successions)
	}
	return counts
}

func (l *Ledger) offices() []int { return slices.Sorted(maps.Keys(l.boards)) }

// Succeed reports whether the office has logged and signed a board of its own, and otherwise tries to get it into the log.
// Its sender asks every replica until a majority say so. Hence a follower has nothing to do, and a lost proposal is made again.
func (l *Ledger) Succeed(next *federation.Board) (done bool, _ error) {
	switch own := l.boards[l.self.Office]; {
	case !l.status.Ready:
		return false, api.ErrNotReady
	case own != nil && own.Follows(next):
		return own.isSigned(), nil
	}
	if err := l.checkOwn(next); err != nil {
		return false, Refusal(err, api.ErrRefused)
	}
	l.propose(next, append(head(kindOwn), next.Encode()...))
	return false, nil
}

// Refusal wraps an error of [federation.Board.CheckSeated] in a refusal, unless the office may only be behind.
func Refusal(err, refusal error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, federation.ErrUnheardOf):
		refusal = api.ErrNotReady
	}
	return fmt.Errorf("%w: %w", refusal, err)
}

var errRival = errors.New("another replacement has been logged in its place")

// checkOwn takes one succession at a time, so that all who signed it hold their seats at this entry.
func (l *Ledger) checkOwn(next *federation.Board) error {
	own, parent := l.Of(l.self.Office), l.m.Offices[l.self.Office].Parent
	switch {
	case next.Office != own.Office:
		return errors.New("the officials are those of another office")
	case !next.Supersedes(own):
		return errRival
	case len(next.Successions) > len(own.Successions)+1:
		return federation.ErrUnheardOf
	case parent < 0:
		return nil
	}
	return next.CheckBackers(l.Of(parent))
}

// Learn is like [Ledger.Succeed], for a board that its office has logged.
func (l *Ledger) Learn(board federation.LoggedBoard) (done bool, _ error) {
	switch had := l.Of(board.Office); {
	case !l.status.Ready:
		return false, api.ErrNotReady
	case had.Follows(board.Board):
		return true, nil
	case !board.Supersedes(had):
		return false, fmt.Errorf("%w: %w", api.ErrRefused, errRival)
	case !slices.Contains(board.Audience(), l.self.Office):
		return false, fmt.Errorf("%w: those officials sign nothing for this office", api.ErrRefused)
	}
	l.propose(board.Board, board.Statement.Append(head(kindLogged)))
	return false, nil
}

func (l *Ledger) propose(board *federation.Board, entry []byte) {
	_ = l.Proposer.OnceFor(entry, string(board.Encode())) // the sender asks again, and reaches the leader too
}

func head(kind byte) []byte { return []byte{EntryMark, kind} }

// split returns kind 0 for what is not of this package.
func split(data []byte) (kind byte, body []byte) {
	if len(data) < 2 || data[0] != EntryMark {
		return 0, nil
	}
	return data[1], data[2:]
}

// In returns the board of an entry or an effect. One of another package has none.
func In(m *federation.Manifest, entry []byte, memo *sig.Memo) (_ federation.LoggedBoard, found bool) {
	switch kind, body := split(entry); kind {
	case kindOwn:
		next, err := m.OpenBoard(body)
		return federation.LoggedBoard{Board: next}, err == nil
	case kindLogged:
		board, err := m.ParseLoggedBoard(body, memo)
		return board, err == nil
	}
	return federation.LoggedBoard{}, false
}

// news returns the board of an entry, if that is the next one of its office.
func (l *Ledger) news(entry []byte) (_ federation.LoggedBoard, isNews bool) {
	board, found := In(l.m, entry, l.Memo)
	if kind, _ := split(entry); kind == kindOwn {
		return board, found && l.checkOwn(board.Board) == nil
	}
	return board, found && board.Supersedes(l.Of(board.Office))
}

// Judge implements replica.Machine.
func (l *Ledger) Judge(e replica.Entry) []byte {
	if _, isNews := l.news(e.Data); !isNews {
		return nil
	}
	return e.Data
}

// Apply implements replica.Machine.
func (l *Ledger) Apply(_ replica.Entry, effect []byte) {
	board, isNews := l.news(effect)
	if !isNews {
		l.Host.Log().Error("cannot read the replacement of an official in the log")
		return
	}
	l.boards[board.Office] = &known{board, l.neighboursIn(board.Audience()), map[federation.ReplicaID]bool{}}
	l.Replaced()
	l.outbox.Send()
}

// Changed implements replica.Machine.
func (l *Ledger) Changed(status replica.Status) {
	wasReady := l.status.Ready
	if l.status = status; !wasReady {
		l.outbox.Send()
	}
}

// Says reports whether a body is the office's own board.
func (l *Ledger) Says(body []byte) bool {
	own := l.boards[l.self.Office]
	return l.status.Ready && own != nil && bytes.Equal(own.Encode(), body)
}
