package rollup

import (
	"bytes"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/sig"
)

// A Log is what a Parent needs of its replica.
type Log interface {
	Propose(data []byte) error
	Clock() (time.Time, bool)
	LastAgreed() time.Time
	HasUnapplied() bool
}

// A Parent is the state machine of an office with children. The first seal or
// declaration that the log commits for a slot stays there, no timeout fills a
// slot, and the office seals when a referendum's slots are all full.
type Parent struct {
	// Closes returns the latest closing time of a child and all beneath it. At first it goes by the manifest.
	Closes func(child, referendum int) time.Time
	// AtWork reports whether a declaration's office is in its overtime, and tries to find out. At first none is.
	AtWork func(*record.Declaration) (atWork, known bool)
	// MayBeOpen returns the towns whose extensions could make a declaration premature, and tries to find out. At first it knows of none.
	MayBeOpen func(*record.Declaration) []int
	// WithClearance returns what to propose for the entry of a declaration. At first that is the entry itself.
	WithClearance func(_ *record.Declaration, entry []byte) []byte
	// CheckSeated says whether those who signed a declaration still hold their seats. At first all do.
	CheckSeated func(*record.Document) error
	// Stamp is that of package boards. At first no declaration needs a stamp.
	Stamp func(_ *record.Document, then func()) (_ record.Document, ready bool)
	// Withdrawn returns the towns whose withdrawals the applied log has. At first there are none.
	Withdrawn func(referendum int) []int

	publisher *Publisher
	host      host.Host
	m         *federation.Manifest
	self      federation.ReplicaID
	log       Log
	status    replica.Status
	// A seal is met on arrival, when judged and when applied. The memo has its
	// signatures checked once.
	memo *sig.Memo

	sheets    map[int]*sheet // by referendum
	busy      []*slot        // those with proposals, and some that had
	resending bool
}

// NewParent returns the empty state machine of the publisher's replica. It
// tells the publisher when the replica is ready.
func NewParent(publisher *Publisher) *Parent {
	const rememberedSeals = 512
	return &Parent{
		publisher: publisher, host: publisher.host, m: publisher.m, self: publisher.self,
		status: replica.Status{Leader: replica.NoLeader}, memo: sig.NewMemo(rememberedSeals),
		Closes:        func(_, referendum int) time.Time { return publisher.m.Referenda[referendum].Closes },
		AtWork:        func(*record.Declaration) (bool, bool) { return false, true },
		MayBeOpen:     func(*record.Declaration) []int { return nil },
		WithClearance: func(_ *record.Declaration, entry []byte) []byte { return entry },
		CheckSeated:   func(*record.Document) error { return nil },
		Stamp:         func(d *record.Document, _ func()) (record.Document, bool) { return *d, true },
		Withdrawn:     func(int) []int { return nil },
		sheets:        newSheets(publisher.office()),
	}
}

// Attach gives the machine its replica, once that is open and before the first
// message or declaration.
func (p *Parent) Attach(log Log) { p.log = log }

// open checks an encoded filling and finds its slot, which is nil if the
// filling is empty. The filling has its own copy of the bytes.
func (p *Parent) open(encoded []byte) (record.Filling, *slot, error) {
	f, err := openFilling(p.m, bytes.Clone(encoded), p.memo)
	if err != nil || f.Empty() {
		return f, nil, err
	}
	s, err := p.slot(f)
	return f, s, err
}

// DeclarationIn returns the failure that an entry records, or nil.
func (p *Parent) DeclarationIn(entry []byte) *record.Declaration {
	if len(entry) == 0 || !record.FillsWithFailure(entry[1:]) { // so that no seal is opened for this
		return nil
	}
	f, _ := openFilling(p.m, entry, p.memo) // an entry that does not open records nothing
	return f.Declaration
}

func (p *Parent) slot(f record.Filling) (*slot, error) {
	referendum, child := subject(f)
	i, isChild := p.publisher.office().Slot(child)
	if !isChild || p.sheets[referendum] == nil {
		return nil, errNoSlot
	}
	return &p.sheets[referendum].slots[i], nil
}

// Judge implements replica.Machine. The effect of an entry that changes a slot
// is the entry itself, signatures and all, since the office publishes them.
func (p *Parent) Judge(e replica.Entry) []byte {
	if f, s, _ := p.open(e.Data); s == nil || !s.takes(f) {
		return nil
	}
	return e.Data
}

// Apply implements replica.Machine.
func (p *Parent) Apply(_ replica.Entry, effect []byte) {
	f, s, _ := p.open(effect)
	if s == nil {
		return
	}
	filled := s.put(f)
	s.sheet.keepsWithdrawals = s.sheet.keepsWithdrawals || isKeepingWithdrawals(f, effect)
	referendum, child := subject(f)
	log := p.host.Log().With("referendum", p.m.Referenda[referendum].ID, "child", p.m.Offices[child].ID)
	switch {
	case !filled:
		log.Warn("kept a late or conflicting seal as evidence")
	case f.Declaration != nil:
		log.Warn("recorded a child as failed", "reason", f.Declaration.Reason)
	}
	if filled && s.sheet.empty == 0 {
		var withdrawn []int
		if s.sheet.keepsWithdrawals || record.NamesTowns(p.m) {
			withdrawn = p.Withdrawn(referendum)
		}
		seal, err := record.Combine(p.m, referendum, p.self.Office, s.sheet.fillings(), withdrawn...)
		if err != nil {
			log.Error("cannot add up the slots", "error", err)
			return
		}
		p.publisher.Publish(seal)
	}
	p.settle(s)
}

// Changed implements replica.Machine.
func (p *Parent) Changed(status replica.Status) {
	if status.Ready && !p.status.Ready {
		p.planReminders()
	}
	if p.status = status; status.Ready {
		p.publisher.Ready()
	}
	p.Resend()
}

// WaitsFor returns the ids of the children whose slots are empty.
func (p *Parent) WaitsFor(referendum int) []string {
	var ids []string
	for i, child := range p.publisher.office().Children {
		if p.sheets[referendum].slots[i].filling.Empty() {
			ids = append(ids, p.m.Offices[child].ID)
		}
	}
	return ids
}

// Failed reports whether an office is a child that has been recorded as failed.
func (p *Parent) Failed(office, referendum int) bool {
	i, isChild := p.publisher.office().Slot(office)
	return isChild && p.sheets[referendum] != nil && p.sheets[referendum].slots[i].filling.Declaration != nil
}

// Fillings implements public.Source.
func (p *Parent) Fillings(referendum int) ([]record.Filling, error) {
	if !p.status.Ready {
		return nil, api.ErrNotReady
	}
	return p.sheets[referendum].fillings(), nil
}

// Conflicts implements public.Source.
func (p *Parent) Conflicts(referendum int) ([]federation.Statement, error) {
	if !p.status.Ready {
		return nil, api.ErrNotReady
	}
	var statements []federation.Statement
	for _, s := range p.sheets[referendum].slots {
		for _, seal := range s.conflicts {
			statements = append(statements, seal.Statement)
		}
	}
	return statements, nil
}
