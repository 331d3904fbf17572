package publictest

import (
	"slices"
	"sync"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/server/public"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// An Office is a public.Source made of plain data, shared by all the replicas of
// one office. A test changes it through Change.
type Office struct {
	sync.Mutex
	Roll        *federation.Roll
	Referenda   map[int]*Published
	Transcripts map[shuffle.RunID][]byte
	Evidence    map[shuffle.RunID][]byte
	Tokens      map[sig.PublicKey][]int // the referenda, by credential
	KeySet      *record.KeySet
	Records     []*record.Closing // of the offices whose keys it holds
	Replaced    []federation.LoggedBoard
	Extended    *record.Order
	Pool        Pool
	Judged      []record.Outcome
	Standing    []api.ReferendumStatus // for its status
	Applied     uint64                 // likewise
	// OnDeclare receives what is submitted to a parent.
	OnOrder   func(*record.Order) (done bool, err error)
	OnNotify  func(record.Announcement) (done bool, err error)
	OnDeclare func(declaration []byte) error

	listeners []func()
}

// Published is what an office has of one referendum.
type Published struct {
	Seal       *record.SignedSeal // nil until it is sealed
	Checkpoint []byte
	Log        *record.SealedLog
	Opening    *record.Opening
	Fillings   []record.Filling
	Conflicts  []federation.Statement
	KeptOut    []record.KeptOut
	LateOrders []*record.Order
	Split      *federation.Split // at first that of the paper keys
	Signed     []federation.Statement
	Book       *record.Book
	PaperTotal *record.PaperTotal
}

func (o *Office) status() api.Status {
	o.Lock()
	defer o.Unlock()
	return api.Status{Ready: true, Clock: time.Now(), Time: time.Now(), Referenda: o.Standing, Applied: o.Applied}
}

// OnSeal implements public.Source.
func (o *Office) OnSeal(notify func()) { o.listeners = append(o.listeners, notify) }

// Seal implements public.Source.
func (o *Office) Seal(referendum int) (federation.Statement, error) {
	if seal := o.Referenda[referendum].Seal; seal != nil {
		return seal.Statement, nil
	}
	return federation.Statement{}, api.ErrNotSealed
}

// Checkpoint implements public.Source.
func (o *Office) Checkpoint(referendum int) ([]byte, error) {
	_, err := o.Seal(referendum)
	return o.Referenda[referendum].Checkpoint, err
}

// Log implements public.Source.
func (o *Office) Log(referendum int) (*record.SealedLog, error) {
	return o.Referenda[referendum].Log, nil
}

// Keys implements public.Source.
func (o *Office) Keys() ([]byte, error) {
	if o.KeySet == nil {
		return nil, api.ErrNotFound
	}
	return o.KeySet.Encode(), nil
}

// Closing implements public.Source.
func (o *Office) Closing(referendum int) (*record.Closing, error) {
	if opening := o.Referenda[referendum].Opening; opening != nil {
		return opening.Closing, nil
	}
	return nil, api.ErrNotSealed
}

// Opening implements public.Source.
func (o *Office) Opening(referendum int) (*record.Opening, error) {
	if opening := o.Referenda[referendum].Opening; opening != nil {
		return opening, nil
	}
	return nil, api.ErrNotFound
}

// Recover implements public.Source. Nothing ever waits for a share here.
func (o *Office) Recover(int, []byte) error { return api.ErrNotSealed }

// Held implements public.Source.
func (o *Office) Held(office, referendum int) (*record.Closing, error) {
	for _, closing := range o.Records {
		if closing.Office == office && closing.Referendum == referendum {
			return closing, nil
		}
	}
	return nil, api.ErrNotFound
}

// Transcript implements public.Source.
func (o *Office) Transcript(run shuffle.RunID) (public.Read, error) { return find(o.Transcripts, run) }

// Voted implements public.Source.
func (o *Office) Voted(credential sig.PublicKey) ([]int, error) {
	referenda, onRoll := o.Tokens[credential]
	if !onRoll {
		return nil, api.ErrNotFound
	}
	return referenda, nil
}

// Order implements public.Source.
func (o *Office) Order(order *record.Order) (bool, error) { return o.OnOrder(order) }

// Notify implements public.Source. Without OnNotify, every announcement is in the log at once.
func (o *Office) Notify(n record.Announcement) (bool, error) {
	if o.OnNotify == nil {
		return true, nil
	}
	return o.OnNotify(n)
}

// Extension implements public.Source.
func (o *Office) Extension(_, _ int) (*record.Order, error) {
	if o.Extended == nil {
		return nil, api.ErrNotFound
	}
	return o.Extended, nil
}

// Cancellation implements public.Source. Nothing is ever cancelled here.
func (o *Office) Cancellation(sig.PublicKey) (*record.Order, error) { return nil, api.ErrNotFound }

// Verdicts implements public.Source.
func (o *Office) Verdicts() ([]record.Outcome, error) { return o.Judged, nil }

// KeptOut implements public.Source.
func (o *Office) KeptOut(referendum int) ([]record.KeptOut, error) {
	return o.Referenda[referendum].KeptOut, nil
}

// Blame implements public.Source.
func (o *Office) Blame(run shuffle.RunID) (public.Read, error) { return find(o.Evidence, run) }

// Fillings implements public.Source. It returns a copy, since the handler encodes that after it has let go of the lock.
func (o *Office) Fillings(referendum int) ([]record.Filling, error) {
	return slices.Clone(o.Referenda[referendum].Fillings), nil
}

// Conflicts implements public.Source.
func (o *Office) Conflicts(referendum int) ([]federation.Statement, error) {
	return o.Referenda[referendum].Conflicts, nil
}

// Signed implements public.Source.
func (o *Office) Signed(referendum int) []federation.Statement { return o.Referenda[referendum].Signed }

// Declare implements public.Source.
func (o *Office) Declare(declaration []byte) error { return o.OnDeclare(declaration) }

func find(in map[shuffle.RunID][]byte, run shuffle.RunID) (public.Read, error) {
	body, found := in[run]
	if !found {
		return nil, api.ErrNotFound
	}
	return func() ([]byte, error) { return body, nil }, nil
}

// Change runs change while no replica looks at the office.
func (o *Office) Change(change func()) {
	o.Lock()
	defer o.Unlock()
	change()
}
