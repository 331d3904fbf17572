package sig

import "sync"

// A Memo lets the many voters of one process share work that is the same for
// all: a check of one signature, or the two ends of one key agreement. It holds
// secrets, so it is only for voters who trust each other, as simulated ones do.
//
// It is safe for concurrent use and forgets old results. A nil *Memo remembers
// nothing and does all the work.
type Memo struct {
	results table[memoCell]
	secrets table[Exchange] // by public key
}

type memoCell struct {
	once  sync.Once
	value any
}

// NewMemo returns a Memo that keeps about the last capacity results, and at
// most twice as many. It keeps a quarter as many secrets.
func NewMemo(capacity int) *Memo {
	m := new(Memo)
	m.results.perShard, m.secrets.perShard = capacity/memoShards+1, capacity/4/memoShards+1
	return m
}

// Remember returns compute's result, which key must determine and which callers
// must not change. Callers with the same key wait for one computation.
func Remember[T any](m *Memo, key Digest, compute func() T) T {
	if m == nil {
		return compute()
	}
	cell := m.results.find(key, func() *memoCell { return new(memoCell) })
	cell.once.Do(func() { cell.value = compute() })
	value, _ := cell.value.(T) // a nil error comes back as the zero value
	return value
}

const memoShards = 64

// A table is a map that forgets. Each of its shards keeps two generations, and
// drops the older when the newer is full.
type table[V any] struct {
	perShard int
	shards   [memoShards]struct {
		sync.Mutex
		new, older map[[32]byte]*V
	}
}

// find returns key's value. If it has none, it gets one from create, unless
// create is nil.
func (t *table[V]) find(key [32]byte, create func() *V) *V {
	s := &t.shards[key[0]%memoShards]
	s.Lock()
	defer s.Unlock()
	if v := s.new[key]; v != nil {
		return v
	}
	if v := s.older[key]; v != nil || create == nil {
		return v
	}
	if s.new == nil || len(s.new) >= t.perShard {
		s.older, s.new = s.new, make(map[[32]byte]*V)
	}
	v := create()
	s.new[key] = v
	return v
}

// Verify is k.Verify(d, s), remembered.
func (m *Memo) Verify(k PublicKey, d Digest, s Signature) bool {
	if m == nil {
		return k.Verify(d, s)
	}
	return Remember(m, Hash(d, "memo verify", k[:], s[:]), func() bool { return k.Verify(d, s) })
}
