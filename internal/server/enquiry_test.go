package server

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/admission"
	"referendum/internal/transport"
	"referendum/protocol"
	"referendum/sig"
)

var onRoll = sig.PublicKey{1}

func (p *parrot) Voted(credential sig.PublicKey) ([]int, error) {
	if credential != onRoll {
		return nil, api.ErrNotFound
	}
	return []int{0}, nil
}

func (*parrot) Keys() ([]byte, error) { return nil, api.ErrNotReady }

func (r *running) enquire(credential sig.PublicKey) (*transport.WebSocket, protocol.Briefing) {
	t := r.cluster.t
	socket := must.Get(transport.Dial(t.Context(), nil, r.replica, protocol.Enquiry{Credential: credential}.Frame()))
	t.Cleanup(func() { _ = socket.Close() })
	_, body := protocol.Split(must.Get(socket.Receive()))
	return socket, must.Get(protocol.ParseBriefing(body))
}

func joins(socket *transport.WebSocket) bool {
	_ = socket.Send([]byte(knock))
	answer, _ := socket.Receive()
	return string(answer) == greeting
}

func TestTheNodeMeetsAnEnquirerOnlyAtItsJoin(t *testing.T) {
	r := newCluster(t).start(0, 0)
	closes := time.UnixMilli(1_900_000_000_000).UTC()
	r.turn(func() { r.status.Referenda = []api.ReferendumStatus{{Phase: api.Open, Closes: closes}} })
	if _, b := r.enquire(sig.PublicKey{2}); b.OnRoll {
		t.Error("a stranger is on the roll")
	}
	var dialled, briefed, joining time.Duration
	r.turn(func() { dialled = r.host.Now() })
	socket, b := r.enquire(onRoll)
	if !b.OnRoll || !b.Clock.Equal(parrotTime) || b.Voted != 1 || b.Open != 1 || !b.Closes[0].Equal(closes) || b.Manifest != r.cluster.Manifest.Hash {
		t.Errorf("got %+v", b)
	}
	r.turn(func() { briefed = r.host.Now() })
	time.Sleep(2 * (briefed - dialled)) // the voter chooses
	r.turn(func() {
		if joining = r.host.Now(); len(r.openings) > 0 {
			t.Error("the node was told of a voter who has not joined")
		}
	})
	if !joins(socket) {
		t.Fatal("the join was not answered")
	}
	r.turn(func() {
		if roundTrip := joining - r.openings[0].Accepted; roundTrip > briefed-dialled {
			t.Errorf("the node takes %v for the round trip of a dial that took %v", roundTrip, briefed-dialled)
		}
	})
}

// A program that has its voter's choices joins a round trip after its briefing. A page may take minutes.
func TestAnEnquirerIsArrivingUntilItsJoinIsDue(t *testing.T) {
	r := newCluster(t).start(0, 0)
	r.enquire(onRoll)
	turns := r.host.(*turns)
	eventually(t, "it is counted", func() bool { return turns.admission.Limits.Enquirers.Open.Load() == 1 })
	briefed := turns.admission.Limits.IdleClients(func(c *admission.Client) bool { return c.JoinBy.Load() > int64(c.Accepted) })
	if len(briefed) != 1 {
		t.Fatalf("%d connections have a join due", len(briefed))
	}
	eventually(t, "it is taken to be choosing", func() bool { return !turns.Arriving(turns.Now()) })
	if briefed[0].JoinBy.Add(int64(time.Hour)); !turns.Arriving(turns.Now()) || turns.Arriving(briefed[0].Accepted-1) {
		t.Error("on a slow line it should be arriving, from when it was accepted")
	}
}

func TestEnquirersAreLimitedAndGiveWayToVoters(t *testing.T) {
	const connections, kept, voters = 32, 24, 22
	r := newCluster(t).start(0, connections)
	limits := r.host.(*turns).admission.Limits
	var waiting []*transport.WebSocket
	for i := range kept {
		socket, _ := r.enquire(onRoll)
		waiting = append(waiting, socket)
		eventually(t, "it is counted", func() bool { return limits.Enquirers.Open.Load() == int64(i+1) })
	}
	extra, _ := r.enquire(onRoll)
	if _, err := extra.Receive(); err == nil {
		t.Error("a connection beyond the limit was kept")
	}
	for range voters - 1 {
		if _, first := r.dial(); string(first) != greeting {
			t.Fatalf("a voter was answered %q", first)
		}
	}
	if joins(waiting[0]) || !joins(waiting[kept-1]) {
		t.Error("the oldest enquirers should have made room, and only they")
	}
}

func TestAFloodOfEnquiriesEndsItsConnection(t *testing.T) {
	socket, _ := newCluster(t).start(0, 0).enquire(onRoll)
	for range 100 {
		_ = socket.Send(protocol.Enquiry{}.Frame())
		if _, err := socket.Receive(); err != nil {
			return
		}
	}
	t.Error("all were answered")
}

// A lagging connection takes a while over each write.
type lagging struct{ net.Conn }

const lag = 100 * time.Millisecond

func (c lagging) Write(b []byte) (int, error) {
	time.Sleep(lag)
	return c.Conn.Write(b)
}

func TestAVoterWhoWantsLongKeysIsAnsweredFirstAndAwaitedLonger(t *testing.T) {
	spec := federationtest.Flat(40)
	var options []string
	for i := range federation.MaxOptions {
		options = append(options, fmt.Sprint("o", i))
	}
	for i := range federation.MaxLanes {
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: fmt.Sprint("q", i), Options: options})
	}
	r := newClusterOf(t, spec).start(0, 0)
	r.enquire(onRoll) // the replica is serving
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return lagging{conn}, err
	}
	var socket *transport.WebSocket
	var err error
	var answered time.Duration
	r.turn(func() { // which holds the briefing up
		socket, err = transport.Dial(ctx, dial, r.replica, protocol.Enquiry{Credential: onRoll, WantsKeys: true}.Frame())
		answered = r.host.Now()
	})
	if err != nil {
		t.Fatal("the HTTP answer waits for the keys:", err)
	}
	defer socket.Close()
	eventually(t, "its join is due after five round trips", func() bool {
		return len(r.host.(*turns).admission.Limits.IdleClients(func(c *admission.Client) bool { return c.JoinBy.Load() >= int64(answered+5*lag) })) > 0
	})
}
