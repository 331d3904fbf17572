// Package office joins the parts of one replica: its log, its state machine,
// its seals and its relay. It has no socket or clock of its own, so a server and
// the simulator run the same Node.
package office

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/internal/node/pledge"
	"referendum/internal/node/relay"
	"referendum/internal/node/replica"
	"referendum/internal/node/rollup"
	"referendum/protocol"
	"referendum/sig"
)

// Config says which replica to open.
type Config struct {
	Host     host.Host
	Manifest *federation.Manifest
	ID       federation.ReplicaID
	Secrets  federation.Secrets
	Roll     *federation.Roll // nil above the municipal level
	Disk     replica.Disk
}

// A Node is one replica of one office. Its methods are called in host turns,
// and each turn ends with Flush.
type Node struct {
	*rollup.Publisher

	host     host.Host
	manifest *federation.Manifest
	id       federation.ReplicaID
	signer   *federation.Signer
	replica  *replica.Replica
	cosign   *cosign.Collector
	relay    *relay.Relay
	gate     *pledge.Gate // in front of the relay
	presence presence

	// One of these is the state machine.
	municipal *municipal
	parent    *rollup.Parent
}

// Open reads the replica's disk and starts it. It counts as a turn.
func Open(c Config) (*Node, error) {
	var n *Node
	c.Host = replica.Silenced(c.Host, func() bool { return n.replica != nil && n.replica.Superseded() })
	n = &Node{
		host: c.Host, manifest: c.Manifest, id: c.ID,
		signer:   federation.NewSigner(c.Manifest, c.ID, c.Secrets.Key),
		relay:    relay.New(c.Host, c.Manifest, c.ID, &c.Secrets.Key),
		presence: newPresence(c.Host, c.Manifest, c.ID),
	}
	n.gate = pledge.NewGate(c.Host, c.Manifest, c.ID, n.relay.Peer)
	n.cosign = cosign.New(cosign.Config{Host: c.Host, Signer: n.signer, Vouch: n.vouch})
	n.Publisher = rollup.NewPublisher(n.cosign)

	config := replica.Config{Host: c.Host, Signer: n.signer, Disk: c.Disk, Admit: n.admit}
	var err error
	if n.office().Municipal() {
		if n.municipal, err = newMunicipal(n, c); err != nil {
			return nil, err
		}
		config.Machine, config.Examine = n.municipal, n.municipal.box.Examine
	} else {
		n.parent = rollup.NewParent(n.Publisher)
		config.Machine = n.parent
	}
	n.replica, err = replica.Open(config)
	if err != nil {
		return nil, fmt.Errorf("replica %s: %w", c.Manifest.ReplicaName(c.ID), err)
	}
	if !n.replica.Unused() {
		n.relay.Restarted()
	}
	if n.parent != nil {
		n.parent.Attach(n.replica)
	}
	return n, nil
}

func (n *Node) office() *federation.Office { return &n.manifest.Offices[n.id.Office] }

// admit keeps ballots behind any close that is due, however long the office was away.
func (n *Node) admit(entry []byte) bool {
	return n.municipal != nil && n.municipal.coordinator != nil && n.municipal.coordinator.Admits(entry)
}

func (n *Node) vouch(purpose sig.Purpose, body []byte) bool {
	return n.municipal != nil && n.municipal.news.vouch(purpose, body)
}

// Peer takes a message from a replica whose identity its link has proven.
func (n *Node) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	colleague := from.Office == n.id.Office
	switch {
	case kind == host.KindReplica && colleague:
		n.replica.Peer(from.Replica, body)
	case kind == host.KindWitness:
		n.replica.Outside(from, body)
	case kind == host.KindCosign:
		n.cosign.Peer(from, body)
	case kind == host.KindDoor && colleague && n.municipal != nil:
		n.municipal.fromColleague(from.Replica, body)
	case kind == host.KindToOffice && n.municipal != nil:
		n.municipal.fromRelay(from, body)
	case kind == host.KindToRelay:
		n.gate.ToRelay(from, body)
	case kind == host.KindToGate:
		n.gate.Peer(from, body)
	case kind == host.KindPledge && n.municipal != nil && n.municipal.ready:
		n.municipal.pledges.Peer(from, body)
	case kind == host.KindToParent && n.parent != nil:
		n.parent.Peer(from, body)
	case kind == host.KindToChild:
		n.Publisher.Peer(from, body)
	case kind == host.KindPresence:
		n.presence.peer(from, body, colleague || n.relay.TakesDeposits())
	}
}

// LinkDown says that the link to a replica broke, or could not be made.
func (n *Node) LinkDown(peer federation.ReplicaID) {
	n.presence.linkDown(peer)
	n.replica.WitnessDown(peer)
	n.gate.LinkDown(peer)
	n.relay.LinkDown(peer)
	if peer.Office == n.id.Office {
		n.replica.LinkDown(peer.Replica)
	}
	if n.municipal != nil && n.municipal.coordinator != nil {
		n.municipal.coordinator.LinkDown(peer)
	}
}

// JoinTerm returns the term in which a new connection may join at once, or zero.
func (n *Node) JoinTerm() uint64 {
	if n.municipal == nil || !n.municipal.serves() {
		return 0
	}
	return n.municipal.door.Term()
}

// Connected takes a voter's connection.
func (n *Node) Connected(conn host.Conn, opening host.Opening) {
	switch {
	case opening.Leg == protocol.Relayed:
		n.relay.Connected(conn)
	case n.municipal != nil && n.municipal.serves():
		n.municipal.door.Connected(conn, opening)
	default:
		// A replica that has not caught up signs nothing, not even a refusal. One that
		// is aside lets those who have joined finish, since a door needs no disk.
		n.host.Hangup(conn)
	}
}

// Frame takes a voter's frame.
func (n *Node) Frame(conn host.Conn, frame []byte) {
	if n.municipal == nil || !n.municipal.door.Frame(conn, frame) {
		n.relay.Frame(conn, frame)
	}
}

// Disconnected takes the end of a voter's connection.
func (n *Node) Disconnected(conn host.Conn) {
	if n.municipal == nil || !n.municipal.door.Disconnected(conn) {
		n.relay.Disconnected(conn)
	}
}

// Oblivious relays one envelope to an office, and calls done with the reply.
func (n *Node) Oblivious(office int, envelope []byte, done func(reply []byte, err error)) {
	n.relay.Oblivious(office, envelope, done)
}

// Flush ends a turn.
func (n *Node) Flush() {
	if n.municipal == nil {
		n.replica.Flush()
		return
	}
	// Each of the two can give the other something to do.
	for {
		n.municipal.flush()
		n.replica.Flush()
		if !n.municipal.unsettled() {
			return
		}
	}
}

// Replica returns the replica's place in its office. Unlike Status it sends nothing.
func (n *Node) Replica() replica.Status { return n.replica.Status() }

// Err returns the error after which the process must stop, if there is one.
func (n *Node) Err() error { return n.replica.Err() }

// Close stops the replica and closes its files.
func (n *Node) Close() error { return n.replica.Close() }
