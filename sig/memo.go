package sig

import "sync"

// A Memo lets the many voters of one process share work that is the same for
// all: a check of one signature, or the two ends of one key agreement. It holds
// secrets, so it is only for voters who trust each other, as simulated ones do.
//
// It is safe for concurrent use and forgets old results. A nil *Memo remembers
// nothing and does all the work.
type Memo struct{ shards [memoShards]memoShard }

const memoShards = 64

// A shard keeps two generations, and drops the older when the newer is full.
type memoShard struct {
	sync.Mutex
	capacity   int
	new, older map[Digest]*memoCell
}

type memoCell struct {
	once  sync.Once
	value any
}

// NewMemo returns a Memo that keeps about the last capacity results, and at
// most twice as many.
func NewMemo(capacity int) *Memo {
	m := new(Memo)
	for i := range m.shards {
		m.shards[i].capacity = capacity/memoShards + 1
	}
	return m
}

// Remember returns compute's result, which key must determine and which callers
// must not change. Callers with the same key wait for one computation.
func Remember[T any](m *Memo, key Digest, compute func() T) T {
	if m == nil {
		return compute()
	}
	cell := m.shards[key[0]%memoShards].cell(key)
	cell.once.Do(func() { cell.value = compute() })
	value, _ := cell.value.(T) // a nil error comes back as the zero value
	return value
}

func (s *memoShard) cell(key Digest) *memoCell {
	s.Lock()
	defer s.Unlock()
	if c := s.new[key]; c != nil {
		return c
	}
	if c := s.older[key]; c != nil {
		return c
	}
	if s.new == nil || len(s.new) >= s.capacity {
		s.older, s.new = s.new, make(map[Digest]*memoCell)
	}
	c := new(memoCell)
	s.new[key] = c
	return c
}

// Verify is k.Verify(d, s), remembered.
func (m *Memo) Verify(k PublicKey, d Digest, s Signature) bool {
	if m == nil {
		return k.Verify(d, s)
	}
	return Remember(m, Hash(d, "memo verify", k[:], s[:]), func() bool { return k.Verify(d, s) })
}
