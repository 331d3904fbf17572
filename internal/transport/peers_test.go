package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

type arrival struct {
	from federation.ReplicaID
	Message
}

// A testPeer is a replica's links and all that they have reported.
type testPeer struct {
	*Peers
	arrivals chan arrival
	downs    chan error
	slow     atomic.Int32
}

func (p *testPeer) Receive(from federation.ReplicaID, messages []Message) {
	for _, m := range messages {
		p.arrivals <- arrival{from, m}
	}
}

func (p *testPeer) LinkDown(_ federation.ReplicaID, cause error) { p.downs <- cause }

func (p *testPeer) Slow(federation.ReplicaID) { p.slow.Add(1) }

func (p *testPeer) Queued(time.Duration) {}

func (p *testPeer) send(to federation.ReplicaID, body []byte) {
	_ = p.Queue(to, Message{host.KindReplica, body}).Flush()
}

func (n *network) dialler(identity *Identity, pulse time.Duration) *testPeer {
	p := &testPeer{arrivals: make(chan arrival, 10_000), downs: make(chan error, 10_000)}
	p.Peers = newPeers(identity, nil, p, pulse)
	n.t.Cleanup(p.Close)
	return p
}

func (n *network) peer(id federation.ReplicaID) *testPeer {
	identity := n.identity(id, nil)
	p := n.dialler(identity, time.Hour)
	n.serve(id, identity, p.Serve)
	return p
}

func TestALinkCarriesMessagesInOrderBothWays(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	a, b := n.peer(first), n.peer(second)
	sizes := []int{0, 1, 4091, 4096, 70_000, 12 << 20, 3}
	for _, size := range sizes {
		a.send(second, randomBytes(size))
	}
	for _, size := range sizes {
		if got := await(t, b.arrivals); got.from != first || got.Kind != host.KindReplica || !bytes.Equal(got.Body, randomBytes(size)) {
			t.Fatalf("sent %d bytes, got %d from %v", size, len(got.Body), got.from)
		}
	}
	b.send(first, []byte("back"))
	if got := await(t, a.arrivals); got.from != second || string(got.Body) != "back" {
		t.Errorf("got %v", got)
	}
	if a.Connections() != 1 || len(a.downs)+len(b.downs) > 0 {
		t.Errorf("%d connections and %d losses", a.Connections(), len(a.downs)+len(b.downs))
	}
}

func TestNothingIsLostWhenBothEndsDialAtOnce(t *testing.T) {
	for range 20 {
		n := newNetwork(t, federationtest.Flat(40))
		a, b := n.peer(first), n.peer(second)
		for range 50 {
			a.send(second, nil)
			b.send(first, nil)
		}
		for range 50 {
			await(t, a.arrivals)
			await(t, b.arrivals)
		}
		if len(a.downs)+len(b.downs) > 0 {
			t.Fatal("a link was reported down")
		}
	}
}

func TestARefusedDialIsReportedAndTriedAgain(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	a, identity := n.peer(first), n.identity(second, nil)
	b := n.dialler(identity, time.Hour)
	var up atomic.Bool
	n.serve(second, identity, func(c *tls.Conn) {
		if up.Load() {
			b.Serve(c)
		}
	})
	for range 3 {
		a.send(second, []byte("lost"))
		_ = await(t, a.downs)
	}
	up.Store(true)
	a.send(second, []byte("kept"))
	if got := await(t, b.arrivals); string(got.Body) != "kept" {
		t.Errorf("got %q", got.Body)
	}
}

func TestARestartedPeerIsReportedBeforeItsNextMessage(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	a := n.peer(first)
	for life := range 3 {
		// The earlier lives never close their connections, as after a power cut.
		n.dialler(n.identity(second, nil), time.Hour).send(first, nil)
		if await(t, a.arrivals); len(a.downs) != life || a.Connections() != 1 {
			t.Errorf("in life %d: %d losses and %d connections", life, len(a.downs), a.Connections())
		}
	}
}

// The first machine must lose its connection, or it would go on writing to a peer
// whose answers all go to the second.
func TestACallFromATwinEndsTheConnectionThatWasDialled(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	a, b := n.peer(first), n.peer(second)
	a.send(second, nil)
	await(t, b.arrivals)

	n.dialler(n.identity(second, nil), time.Hour).send(first, nil)
	if await(t, a.arrivals); len(a.downs) != 1 || a.Connections() != 1 {
		t.Fatalf("%d losses and %d connections", len(a.downs), a.Connections())
	}
	_ = await(t, b.downs)
	b.send(first, nil)
	await(t, a.arrivals)
	a.send(second, []byte("answer"))
	if got := await(t, b.arrivals); string(got.Body) != "answer" {
		t.Errorf("got %q", got.Body)
	}
}

func TestACallFromASuccessorEndsTheBulkConnectionToo(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	a, b := n.peer(first), n.peer(second)
	_ = a.Queue(second, Message{Kind: host.KindLog}).Flush()
	await(t, b.arrivals)

	n.dialler(n.identity(second, nil), time.Hour).send(first, nil)
	if err := await(t, a.downs); !errors.Is(err, errReplaced) {
		t.Errorf("got %v", err)
	}
}

func TestASilentPeerIsTakenForDead(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	n.serve(second, n.identity(second, nil), func(c *tls.Conn) { _, _ = io.Copy(io.Discard, c) })
	a := n.dialler(n.identity(first, nil), time.Millisecond)
	a.send(second, nil)
	if err := await(t, a.downs); !errors.Is(err, errSilent) {
		t.Errorf("got %v", err)
	}
}

func TestAPeerWithNothingToSayIsNot(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	a, b := n.peer(first), n.peer(second)
	a.send(second, nil)
	await(t, b.arrivals)
	sender := a.conns()[0]
	b.conns()[0].pulse()
	for deadline := time.Now().Add(time.Minute); sender.expected.Load() != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no sign of life came")
		}
	}
	for range 3 * timing.LinkPatience {
		sender.pulse()
	}
	a.send(second, []byte("still there"))
	if await(t, b.arrivals); len(a.downs)+len(a.arrivals) > 0 {
		t.Errorf("%d losses and %d messages", len(a.downs), len(a.arrivals))
	}
}

func TestAPeerThatDoesNotReadFillsOnlyItsBacklog(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	parent := federation.ReplicaID{Office: 1}
	n.serve(parent, n.identity(parent, nil), func(*tls.Conn) { <-t.Context().Done() })
	a := n.peer(first)
	body := make([]byte, 2<<20)
	for size := len(body); len(a.downs) == 0; size = max(size-1, 1<<20) { // a copy of one that is on its way would be left out
		a.send(parent, body[:size])
	}
	if err := <-a.downs; !errors.Is(err, ErrBacklog) {
		t.Errorf("got %v", err)
	}
}

func TestRaftOvertakesABacklog(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	a, b := n.peer(first), n.peer(second)
	a.send(second, nil)
	await(t, b.arrivals)
	for i := range 3 {
		a.Queue(second, Message{host.KindDoor, randomBytes(1<<20 + i)})
	}
	a.send(second, []byte("heartbeat"))
	if got := await(t, b.arrivals); got.Kind != host.KindReplica {
		t.Errorf("a message of kind %d came first", got.Kind)
	}
	for i := range 3 {
		if got := await(t, b.arrivals); !bytes.Equal(got.Body, randomBytes(1<<20+i)) {
			t.Errorf("message %d is damaged or out of order", i)
		}
	}
}

// stuckOnEntries is a receiver that takes no entry until it is told to.
type stuckOnEntries struct {
	*testPeer
	free chan struct{}
}

func (s stuckOnEntries) Receive(from federation.ReplicaID, messages []Message) {
	if messages[0].Kind == host.KindLog {
		<-s.free
	}
	s.testPeer.Receive(from, messages)
}

func TestNothingWaitsBehindEntries(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	a, identity := n.peer(first), n.identity(second, nil)
	b := stuckOnEntries{&testPeer{arrivals: make(chan arrival, 100), downs: make(chan error, 100)}, make(chan struct{})}
	b.Peers = newPeers(identity, nil, b, time.Hour)
	t.Cleanup(b.Close)
	n.serve(second, identity, b.Serve)
	for i := range 20 { // more than the kernel holds
		_ = a.Queue(second, Message{host.KindLog, randomBytes(1<<20 + i)}).Flush()
	}
	for _, kind := range []host.Kind{host.KindReplica, host.KindCosign, host.KindDoor} {
		_ = a.Queue(second, Message{kind, nil}).Flush()
		if got := await(t, b.arrivals); got.Kind != kind {
			t.Errorf("a message of kind %d came in place of %d", got.Kind, kind)
		}
	}
	close(b.free)
	for i := range 20 {
		if got := await(t, b.arrivals); !bytes.Equal(got.Body, randomBytes(1<<20+i)) {
			t.Errorf("entry %d is damaged or out of order", i)
		}
	}
	if a.Connections() != 2 || len(a.downs)+len(b.downs) > 0 {
		t.Errorf("%d connections and %d losses", a.Connections(), len(a.downs)+len(b.downs))
	}
}

func TestTheLargestEntryReachesAKeeperOnAConnectionOfItsOwn(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40, 40, 40, 40, 40))
	parent := federation.ReplicaID{Office: n.Manifest.Top}
	town, keeper := n.peer(first), n.peer(parent)
	for i, m := range []Message{{host.KindKeeper, []byte("a note")}, {host.KindCopy, make([]byte, 26<<20)}} {
		_ = town.Queue(parent, m).Flush()
		if got := await(t, keeper.arrivals); len(got.Body) != len(m.Body) || town.Connections() != i+1 {
			t.Errorf("%d of %d bytes have come, and there are %d connections", len(got.Body), len(m.Body), town.Connections())
		}
	}
}

func TestOnlyRelatedReplicasOfTheSameManifestLink(t *testing.T) {
	n := newNetwork(t, federationtest.Tree(40, 3, 9))
	leaf, neighbour := federation.ReplicaID{Office: n.Office("O-0-1")}, federation.ReplicaID{Office: n.Office("O-0-0")}
	server := n.peer(neighbour)
	if n.peer(leaf).Queue(neighbour, Message{}) != nil {
		t.Error("a town has a link to a neighbour that does nothing for it")
	}

	parent := federation.ReplicaID{Office: n.Office("O-0")}
	unrelated, stranger, outdated := n.identity(parent, nil), n.identity(parent, nil), n.identity(parent, nil)
	unrelated.certificate = n.identity(leaf, nil).certificate
	stranger.key = n.Organiser
	stranger.certificate = stranger.selfSigned()
	outdated.peerProtocol += "0"
	older := n.identity(parent, nil)
	older.peerProtocol = fmt.Sprintf("referendum-peer/1/%x", n.Manifest.Hash)
	for name, identity := range map[string]*Identity{"unrelated": unrelated, "stranger": stranger, "another manifest": outdated, "release 0.9.0": older} {
		caller := n.dialler(identity, time.Hour)
		caller.send(neighbour, nil)
		cause := await(t, caller.downs)
		if len(server.arrivals) > 0 {
			t.Errorf("%s: the message was taken", name)
		}
		if RefusedProtocol(cause) != (identity == outdated || identity == older) {
			t.Errorf("%s: the cause is %v", name, cause)
		}
	}
}

func TestRelaysOfOneOfficeAreRelated(t *testing.T) {
	n := newNetwork(t, federationtest.Tree(40, 3, 3))
	for _, office := range n.Manifest.Offices {
		for i, first := range office.Relays {
			for _, second := range office.Relays[:i] {
				if !n.identity(first, nil).related(second) {
					t.Errorf("%v cannot poll %v", first, second)
				}
			}
		}
	}
}

func FuzzPeerMessages(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 2, 'h', 'i', 0, 0, 0, 0, 0})
	f.Add([]byte{1, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		var again []byte
		for source := bufio.NewReader(bytes.NewReader(input)); ; {
			var isAnswer bool
			m, err := readMessage(source, 100, func(_ Message, marked bool) func() {
				isAnswer = marked
				return nil
			})
			if err != nil {
				break
			}
			head := messageHead(m, isAnswer)
			again = append(append(again, head[:]...), m.Body...)
		}
		if !bytes.HasPrefix(input, again) {
			t.Errorf("%x was read as %x", input, again)
		}
	})
}
