package sig

import (
	"bytes"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// maxAgreements is the most that a confidant remembers.
const maxAgreements = 64

// A confidant is a key pair whose secret a Memo knows.
type confidant struct {
	secret scalar.Scalar

	mu     sync.Mutex
	agreed []agreement // with confidants whose public keys are higher
}

type agreement struct {
	peer   ExchangeKey
	shared [32]byte
}

// Confide tells the memo a secret, which makes agreements with its public key
// quicker for the others who share the memo. Their results do not change.
func (m *Memo) Confide(e *Exchange) {
	if m != nil {
		m.confidant(e)
	}
}

func (m *Memo) confidant(e *Exchange) *confidant {
	return m.secrets.find(e.Public, func() *confidant { return &confidant{secret: *e.scalar()} })
}

// Agree is e.Agree(peer), remembered for both ends if peer's secret was confided.
func (m *Memo) Agree(e *Exchange, peer ExchangeKey) (shared [32]byte, ok bool) {
	if m == nil {
		return e.Agree(peer)
	}
	theirs := m.secrets.find(peer, nil)
	if theirs == nil {
		return e.Agree(peer)
	}
	if bytes.Compare(e.Public[:], peer[:]) < 0 {
		return m.confidant(e).agree(theirs, peer), true
	}
	return theirs.agree(m.confidant(e), e.Public), true
}

// agree remembers an agreement. If both ends ask at once, both work it out: that
// is rare, and neither waits for a goroutine that may not be running.
func (c *confidant) agree(other *confidant, key ExchangeKey) [32]byte {
	c.mu.Lock()
	agreed := c.agreed // entries never change
	c.mu.Unlock()
	for i := range agreed {
		if agreed[i].peer == key {
			return agreed[i].shared
		}
	}
	shared := agreeOpened(&c.secret, &other.secret)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.agreed) < maxAgreements {
		c.agreed = append(c.agreed, agreement{key, shared})
	}
	return shared
}
