package admission

import (
	"hash/maphash"
	"net"
	"sync"
	"time"

	"referendum/sig"
)

const (
	// sources is how many counts all addresses share.
	sources = 4096
	// A source is a stranger once mostInVain of its connections have ended without a credential.
	// Each that shows one makes up for several, since a voter also reads the status and gives dials up.
	mostInVain   = 32
	makesUpFor   = 8
	strangerHalf = 10 * time.Second // in which half of them are forgotten
)

// A source stands for many addresses, of which it shows none: it is a few bits of a hash with a secret key.
type source uint16

// strangers tells the sources of a flood from those of voters. Nothing before a handshake shows a credential,
// so it goes by the earlier connections from an address. Any number of voters may share one.
type strangers struct {
	seed maphash.Seed

	mu     sync.Mutex
	inVain [sources]int16
	aged   time.Duration // when the counts were last halved
}

func newStrangers() *strangers { return &strangers{seed: maphash.MakeSeed()} }

// sourceOf goes by the first 48 bits of an IPv6 address, since one site may have all the rest.
func (s *strangers) sourceOf(conn net.Conn) source {
	from, _ := conn.RemoteAddr().(*net.TCPAddr)
	address := from.AddrPort().Addr().Unmap()
	site, _ := address.Prefix(min(address.BitLen(), 48)) // that length is always valid
	return source(maphash.Comparable(s.seed, site.Addr().As16()) % sources)
}

// count adds to the connections that a source has made in vain. The bounds let it soon lose its name, good or bad.
func (s *strangers) count(from source, connections int16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inVain[from] = min(max(s.inVain[from]+connections, -8*mostInVain), 8*mostInVain)
}

func (s *strangers) has(from source, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if halvings := (now - s.aged) / strangerHalf; halvings > 0 {
		s.aged = now
		for i := range s.inVain {
			s.inVain[i] >>= halvings
		}
	}
	return s.inVain[from] >= mostInVain
}

// IsStranger reports whether a connection has come to a town from the source of a flood.
func (c *Client) IsStranger() bool {
	return !c.Own && c.limits.takesVoters() && c.limits.strangers.has(c.source, c.Accepted)
}

// NoteCredential counts a connection for its source, if the credential that it has named is on the roll.
func (a *Control) NoteCredential(c *Client, credential sig.PublicKey) {
	if a.Roll == nil || c.judged.Load() {
		return
	}
	if _, onRoll := a.Roll.Index(credential); onRoll && !c.judged.Swap(true) {
		c.limits.strangers.count(c.source, -makesUpFor)
	}
}

// judge counts a connection that has had its turn against its source, unless it has shown a credential.
func (c *Client) judge() {
	if c.passed.Load() && !c.Own && !c.judged.Swap(true) {
		c.limits.strangers.count(c.source, 1)
	}
}
