package voter

import (
	"fmt"
	"time"

	"referendum/federation"
	"referendum/protocol"
)

// overdue is by how much a dial may outlast a slow one before it counts as hanging.
const overdue = 250 * time.Millisecond

// An early is a connection to a relay that the office has named before the
// invitation, so that its handshakes are over when the run starts. It changes only
// when a voter dials. Which relay it uses is still fixed by the run id.
type early struct {
	line
	relay federation.ReplicaID
	open  bool
	reach time.Duration // how long it took to open
}

func (e *early) has(link Link) bool { return e != nil && e.link == link }

func (s *Session) takeRelay(body []byte) error {
	named, err := protocol.ParseRelay(body)
	if err != nil || s.step != awaitInvitation {
		return err
	}
	relays := s.config.office().Relays
	if named.Index >= len(relays) {
		return fmt.Errorf("the office has no relay %d", named.Index)
	}
	s.dialEarly(relays[named.Index])
	return nil
}

func (s *Session) dialEarly(relay federation.ReplicaID) {
	s.dropEarly()
	s.early = &early{line: line{link: s.out.dial(protocol.Relayed, relay), dialled: s.now}, relay: relay}
}

func (s *Session) dropEarly() {
	if s.early != nil {
		s.out.close(s.early.link)
		s.early = nil
	}
}

// keepRelay makes the relayed leg's connection the early one of the next run.
func (s *Session) keepRelay() {
	l := &s.relayed
	s.early = &early{line: line{link: l.chosen.link, dialled: l.chosen.dialled}, relay: l.servers[l.chosen.server], open: true, reach: s.reach}
	l.lines = nil
	l.close()
}

// useEarly puts the early connection in place of the relayed leg's first dial.
func (s *Session) useEarly() {
	e, l := s.early, &s.relayed
	if e == nil {
		return
	}
	// A dial that hangs tries again ever more rarely, so a fresh one does better.
	if age := s.now - e.dialled; e.relay != l.servers[0] || age > protocol.EarlyLife || !e.open && age > s.reach*3/2+overdue {
		s.dropEarly()
		return
	}
	s.early, l.next = nil, l.after(0)
	l.add(&e.line, s.now)
	if e.open {
		s.relayConnected(&e.line, e.reach)
	}
}
