package admission

import (
	"hash/maphash"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"referendum/protocol"
)

const (
	// sources is how many counts all addresses share.
	sources = 4096
	// A source is a stranger once mostInVain of its connections have ended without a signed join.
	// Each that shows one makes up for several, since a voter also reads the status and gives dials up.
	mostInVain   = 32
	makesUpFor   = 8
	strangerHalf = 10 * time.Second // in which half of them are forgotten
	// One credential counts for mostVouched connections in that time, or one resident's would pass a whole flood.
	mostVouched = 8
	// From a source with the best name, only one join in so many is checked. The others count neither way.
	checkOneIn = 8
	// An official shows no key in a handshake, so the claim to be one is taken on credit. A source has so many claims
	// that no replica's key has borne out, which comes to 50 a second. Officials keep their connections, and need far fewer.
	mostClaims = 1024
)

// A source stands for many addresses, of which it shows none: it is a few bits of a hash with a secret key.
type source uint16

// strangers tells the sources of a flood from those of voters. Nothing before a handshake shows a credential,
// so it goes by the earlier connections from an address. Any number of voters may share one.
type strangers struct {
	seed maphash.Seed

	mu      sync.Mutex
	inVain  [sources]int16
	claims  [sources]int16
	vouched map[int]int   // by the place on the roll, since the last halving
	aged    time.Duration // when the counts were last halved
}

func newStrangers() *strangers { return &strangers{seed: maphash.MakeSeed(), vouched: map[int]int{}} }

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

func (s *strangers) isTrusted(from source) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.inVain[from] <= -4*mostInVain
}

// vouches reports whether a voter's join may still count for its source.
func (s *strangers) vouches(voter int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.vouched[voter]++
	return s.vouched[voter] <= mostVouched
}

func (s *strangers) has(from source, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.age(now)
	return s.inVain[from] >= mostInVain
}

// believes counts a claim to be a replica or an official, and reports whether its source still has credit.
// One that is not believed counts too, so that a flood gets no new credit while it lasts.
func (s *strangers) believes(from source, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.age(now)
	s.claims[from] = min(s.claims[from]+1, 3*mostClaims)
	return s.claims[from] <= mostClaims
}

// bearOut takes back the count of a claim that a replica's key has proved.
func (s *strangers) bearOut(from source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claims[from] = max(s.claims[from]-1, 0)
}

func (s *strangers) age(now time.Duration) {
	if halvings := (now - s.aged) / strangerHalf; halvings > 0 {
		s.aged = now
		clear(s.vouched)
		for i := range s.inVain {
			s.inVain[i] >>= halvings
			s.claims[i] >>= halvings
		}
	}
}

// claim decides on a connection that says that it is a replica's or an official's. An office above the towns believes all.
func (c *Client) claim() {
	c.Own = !c.limits.takesVoters() || c.limits.strangers.believes(c.source, c.Accepted)
	c.doubted = !c.Own
	c.judged.Store(true) // voters who share its address lose nothing by it
}

// IsStranger reports whether a connection has come to a town from the source of a flood.
func (c *Client) IsStranger() bool {
	return c.doubted || !c.Own && c.limits.takesVoters() && c.limits.strangers.has(c.source, c.Accepted)
}

// NoteJoin counts a connection for its source, if a credential on the roll has signed its join. The roll is public,
// so to name one shows nothing. It returns the join's body if it has found the signature true, so that the door need not.
func (a *Control) NoteJoin(c *Client, frame []byte) (genuine string) {
	if a.Roll == nil {
		return ""
	}
	_, body := protocol.Split(frame)
	join, _ := protocol.ParseJoin(body) // the door refuses one that is not sound
	s := c.limits.strangers
	voter, onRoll := a.Roll.Index(join.Credential)
	if !onRoll || s.isTrusted(c.source) && rand.IntN(checkOneIn) > 0 {
		c.judged.Store(onRoll)
		return ""
	}
	if !a.IsSigned(&join) {
		return ""
	}
	if s.vouches(voter) && !c.judged.Swap(true) {
		s.count(c.source, -makesUpFor)
	}
	return string(body)
}

// judge counts a connection that has had its turn against its source, unless it has shown a signed join.
func (c *Client) judge() {
	if c.passed.Load() && !c.judged.Swap(true) {
		c.limits.strangers.count(c.source, 1)
	}
}
