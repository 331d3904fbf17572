// Package holder is what every replica does for the offices whose keys its own
// office holds: it deals and confirms, records and mixes batches of lodgements,
// records one closing, audits its log, and gives the share. A town with six keepers has all of them
// record, so this package also runs at keepers that hold no key, and does only that there.
//
// A holder repeats nothing, since the office asks until it has what it needs. It stores
// only the batches and closings in its log: the seed of a deal is derived anew, or
// comes under lock with the question.
package holder

import (
	"errors"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/dense"
	"referendum/internal/node/host"
	"referendum/internal/node/proposer"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// EntryMark is the first byte of a holder's entries and effects. A signed closing follows.
const EntryMark = 0x80

// Config is what a Holder needs.
type Config struct {
	Host    host.Host
	Signer  *federation.Signer
	Secrets federation.Secrets
	Memo    *sig.Memo
	Propose func(entry []byte) error
	// Entry returns a function that reads an applied entry from the disk, outside any turn.
	Entry func(index uint64) func() ([]byte, error)
	// Clock returns a time that most of the office's clocks have reached.
	Clock func() time.Time
	// Closes returns when an office's last poll closes, online or paper, with any extension.
	Closes func(office, referendum int) time.Time
	// Embargoed reports whether a poll of a referendum may be open anywhere, since this replica has not seen its all-clear.
	Embargoed func(referendum int) bool
}

// A Holder is one replica's part in holding keys. Its methods run in host turns.
type Holder struct {
	Config
	m       *federation.Manifest
	self    int // the office
	ready   bool
	follows bool // another replica leads

	records  map[subject]*record.Closing // applied state; each is written once
	backlog  proposer.Backlog[subject]
	askers   map[subject][]federation.ReplicaID       // wait for the record
	warrants map[federation.ReplicaID]*record.Warrant // the last of each asker, for its key set
	keySets  map[federation.ReplicaID][]byte          // likewise, from its questions about batches

	histories    map[subject]*history
	lodgers      map[int]*dense.Set[sig.PublicKey] // by office
	batchBacklog proposer.Backlog[sig.Digest]
	tasks        tasks

	inspections map[int]*inspection // by office
	verdicts    map[subject]verdict
	checks      checks
}

type subject struct{ office, referendum int }

// New returns the state before the first entry.
func New(c Config) *Holder {
	return &Holder{
		Config: c, m: c.Signer.Manifest(), self: c.Signer.ID().Office,
		records: map[subject]*record.Closing{}, askers: map[subject][]federation.ReplicaID{},
		warrants: map[federation.ReplicaID]*record.Warrant{}, keySets: map[federation.ReplicaID][]byte{},
		backlog: proposer.Backlog[subject]{Host: c.Host, Self: c.Signer.ID(), Propose: c.Propose},

		histories:    map[subject]*history{},
		lodgers:      map[int]*dense.Set[sig.PublicKey]{},
		batchBacklog: proposer.Backlog[sig.Digest]{Host: c.Host, Self: c.Signer.ID(), Propose: c.Propose},
		tasks:        tasks{c.Host, map[source][]*task{}},

		inspections: map[int]*inspection{}, verdicts: map[subject]verdict{}, checks: checks{host: c.Host},
	}
}

// Peer takes a message of host.KindToHolder.
func (h *Holder) Peer(from federation.ReplicaID, raw []byte) {
	q, err := ParseMessage(raw)
	if err != nil || !slices.Contains(q.Topic.Offices(h.m, from.Office), h.self) || h.m.Version < federation.KeysVersion {
		h.Host.Log().Warn("dropped a stray question to a holder", "from", h.m.ReplicaName(from), "error", err)
		return
	}
	switch q.Topic {
	case Deal:
		h.answer(from, q, h.Signer.Statement(record.PurposeDeal, record.Deal(h.m, from.Office, h.self, h.Secrets)).Append(nil))
	case Confirm:
		err = h.confirm(from, q)
	case Record:
		err = h.record(from, q)
	case BatchRecord:
		err = h.askedForRecord(from, q)
	case LastBatches:
		h.tellLastBatches(from, q)
	case Batch:
		h.takeBatch(from, h.withKeys(from, q.Body))
	case Mix:
		q.Body = h.withKeys(from, q.Body)
		h.askedToMix(from, q)
	case RollPiece, LogPiece:
		if in := h.inspections[from.Office]; in != nil {
			err = in.take(from, q)
		}
	case Share:
		err = h.share(from, q.Body)
	case AnotherShare:
		if last := h.warrants[from]; last != nil {
			err = h.share(from, append(last.AppendHead(nil), q.Body...))
		} else {
			h.answer(from, q, nil)
		}
	}
	if err != nil {
		h.Host.Log().Warn("refused an office whose keys this one holds", "from", h.m.ReplicaName(from), "error", err)
	}
}

func (h *Holder) answer(to federation.ReplicaID, q Message, body []byte) {
	h.Host.Send(to, host.KindFromHolder, Message{q.Topic, q.Referendum, body}.Encode())
}

// confirm says whether a deal that its dealer has signed gives this holder the secrets.
func (h *Holder) confirm(from federation.ReplicaID, q Message) error {
	r := wire.NewReader(q.Body)
	deal := federation.ReadStatement(r)
	if err := r.Done(); err != nil {
		return err
	}
	err := record.ConfirmDeal(h.m, from.Office, deal, h.self, h.Secrets, h.Memo)
	if err == nil || errors.Is(err, record.ErrFalseDeal) {
		h.answer(from, q, h.Signer.Statement(record.PurposeConfirmation, record.Confirmation(h.m, deal, err == nil)).Append(nil))
	}
	return err
}

// record answers with the closing in the log, which may be another than the one shown.
func (h *Holder) record(from federation.ReplicaID, q Message) error {
	closing, err := record.OpenClosing(h.m, q.Body, h.Memo)
	if err != nil || closing.Office != from.Office {
		return err
	}
	signed := federation.Statement{Office: closing.Office, Body: closing.Body(), Signatures: closing.Signatures}
	if err := h.m.CheckFresh(record.PurposeClosing, signed, h.Memo); err != nil {
		return err
	}
	s := subject{closing.Office, closing.Referendum}
	again := slices.Contains(h.askers[s], from)
	if !again {
		h.askers[s] = append(h.askers[s], from)
	}
	if again || !h.follows { // a follower's leader has most likely been asked too
		h.Offer(append([]byte{EntryMark}, q.Body...))
	}
	h.tell(s)
	return nil
}

// tell signs only at a replica that has caught up. One on an old disk, or none,
// could otherwise vouch for a second closing.
func (h *Holder) tell(s subject) {
	if !h.ready || h.records[s] == nil || h.askers[s] == nil {
		return
	}
	hash := h.records[s].Hash(h.m)
	signed := h.Signer.Statement(record.PurposeRecord, hash[:]).Append(nil)
	for _, asker := range h.askers[s] {
		h.answer(asker, Message{Topic: Record, Referendum: s.referendum}, signed)
	}
	delete(h.askers, s)
}

// share takes a warrant. It writes nothing to the log, since the warrant, the all-clear and the replica's own audit
// are proof enough. So a lone replica can give the share, and so can a holder that was in the minority.
func (h *Holder) share(from federation.ReplicaID, warrant []byte) error {
	w, err := record.OpenWarrant(h.m, warrant, h.Memo)
	if err != nil || w.Recovered || w.Closing.Office != from.Office {
		return err
	}
	h.warrants[from] = w
	return h.shareOnceAudited(from, w)
}

// shareOnceAudited is the only place where a share is made.
func (h *Holder) shareOnceAudited(from federation.ReplicaID, w *record.Warrant) error {
	if h.Embargoed(w.Closing.Referendum) {
		return errors.New("it asks for a share, and has not shown that all polls of the district have closed")
	}
	if v := h.verdicts[subject{from.Office, w.Closing.Referendum}]; v.passed != w.Closing.Hash(h.m) {
		if h.Host.Now() >= v.retryAt {
			h.inspection(from.Office).ask(from, w)
		}
		return nil
	}
	share, err := w.Share(h.self, h.Secrets)
	if err == nil {
		h.answer(from, Message{Topic: Share, Referendum: w.Closing.Referendum}, share)
	}
	return err
}

// open returns an entry's closing, if it is the first on its subject.
func (h *Holder) open(entry []byte) (*record.Closing, subject) {
	closing, err := record.OpenClosing(h.m, entry[1:], h.Memo)
	if err != nil {
		return nil, subject{}
	}
	s := subject{closing.Office, closing.Referendum}
	if !h.m.RecordsFor(h.self, s.office) || h.records[s] != nil {
		return nil, s
	}
	return closing, s
}

// Offer takes an entry that begins with one of the marks, and tries to get it into the log.
func (h *Holder) Offer(entry []byte) {
	if entry[0] == BatchMark {
		h.takeBatch(h.Signer.ID(), entry[1:])
	} else if closing, s := h.open(entry); closing != nil && h.due(closing) {
		h.backlog.Offer(s, entry)
	}
}

// due keeps whoever has an office's secrets from reading its running count. It allows for
// the skew that the check before opening does, so that a true closing need not wait.
func (h *Holder) due(closing *record.Closing) bool {
	return !h.Clock().Before(h.Closes(closing.Office, closing.Referendum).Add(-api.MaxSkew))
}

// Withdraw drops a closing that is on its way into the log, since the closing time has moved.
func (h *Holder) Withdraw(office, referendum int) { h.backlog.Settle(subject{office, referendum}) }

// Judge implements replica.Machine. The effect of a closing is its entry, since it is published.
func (h *Holder) Judge(e replica.Entry) []byte {
	if e.Data[0] == BatchMark {
		return h.judgeBatch(e)
	}
	if closing, _ := h.open(e.Data); closing == nil {
		return nil
	}
	return e.Data
}

// Apply implements replica.Machine. It is the only place where a record is written.
func (h *Holder) Apply(e replica.Entry, effect []byte) {
	if effect[0] == BatchMark {
		h.applyBatch(e.Index, effect)
	} else if closing, s := h.open(effect); closing != nil {
		h.records[s] = closing
		h.backlog.Settle(s)
		h.tell(s)
	}
}

// Changed implements replica.Machine.
func (h *Holder) Changed(status replica.Status) {
	h.ready, h.follows = status.Ready, status.Leader != replica.NoLeader && status.Leader != h.Signer.ID().Replica
	h.backlog.Changed(status)
	h.batchBacklog.Changed(status)
}

// Recorded returns the closing that the log has for an office and referendum, or nil.
func (h *Holder) Recorded(office, referendum int) *record.Closing {
	return h.records[subject{office, referendum}]
}
