package relay

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/host"
	"referendum/internal/must"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

const (
	ms   = time.Millisecond
	hold = 600 * ms
)

// Office 0 is the one under test.
var testFederation = sync.OnceValue(func() *federationtest.Federation {
	return federationtest.New(federationtest.Flat(40, 40, 40, 40))
})

// A sent is a message that the office got.
type sent struct {
	at      time.Duration
	replica int
	protocol.Dispatch
}

type timer struct {
	at time.Duration
	fn func()
}

// A script is the host of one relay, and records all that the relay does.
type script struct {
	host.Host
	*Relay
	t    testing.TB
	f    *federationtest.Federation
	id   shuffle.RunID
	rand *rand.ChaCha8

	now    time.Duration
	zero   time.Time // on the wall clock
	timers []timer
	sent   []sent
	frames map[host.Conn][][]byte
	hungUp map[host.Conn]bool
	conns  host.Conn
}

// newScript makes the relay at the given place in the order of a run.
func newScript(t testing.TB, id shuffle.RunID, place int, seed byte) *script {
	s := &script{
		t: t, f: testFederation(), id: id, rand: rand.NewChaCha8([32]byte{seed}),
		frames: map[host.Conn][][]byte{}, hungUp: map[host.Conn]bool{},
	}
	s.Relay = New(s, s.f.Manifest, s.f.Manifest.RelayOrder(0, id)[place])
	return s
}

func firstRelay(t testing.TB) *script { return newScript(t, shuffle.RunID{1}, 0, 0) }

func (s *script) Now() time.Duration          { return s.now }
func (s *script) Wall() time.Time             { return s.zero.Add(s.now) }
func (s *script) Rand() io.Reader             { return s.rand }
func (s *script) Log() *slog.Logger           { return slog.New(slog.DiscardHandler) }
func (s *script) Arriving(time.Duration) bool { return false }

func (s *script) Hangup(c host.Conn) { s.hungUp[c] = true }

func (s *script) Reply(c host.Conn, frame []byte) { s.frames[c] = append(s.frames[c], frame) }

func (s *script) After(d time.Duration, fn func()) func() {
	s.timers = append(s.timers, timer{s.now + d, fn})
	slices.SortStableFunc(s.timers, func(a, b timer) int { return cmp.Compare(a.at, b.at) })
	return nil // the relay stops no timer
}

func (s *script) Send(to federation.ReplicaID, _ host.Kind, body []byte) {
	s.sent = append(s.sent, sent{s.now, to.Replica, must.Get(protocol.ParseDispatch(body))})
}

// until lets time pass.
func (s *script) until(at time.Duration) {
	for len(s.timers) > 0 && s.timers[0].at <= at {
		next := s.timers[0]
		s.now, s.timers = next.at, s.timers[1:]
		next.fn()
	}
	s.now = at
}

func (s *script) connect() host.Conn {
	s.conns++
	s.Connected(s.conns)
	return s.conns
}

func (s *script) watcher() host.Conn { return s.member(0, 0) }

// member is a watcher that knows how its batch is faring.
func (s *script) member(since, spread time.Duration) host.Conn {
	return s.tries(since, spread, 0)
}

func envelopeOf(conn host.Conn, id uint8) []byte { return fmt.Appendf(nil, "%04d/%d", conn, id) }

func (s *script) cast(conn host.Conn, id uint8) {
	s.Frame(conn, protocol.Parcel{ID: id, Body: envelopeOf(conn, id)}.Frame(protocol.KindEnvelope))
}

func (s *script) from(replica int, d protocol.Dispatch) {
	s.Peer(federation.ReplicaID{Replica: replica}, d.Encode())
}

func (s *script) signed(kind record.Kind) []byte {
	outcome := record.Outcome{Run: s.id, Kind: kind, Hold: hold, Members: shuffle.AllPlaces(30)}
	return s.f.Majority(0, record.PurposeOutcome, outcome.Encode()).Append(nil)
}

func (s *script) push(replica int, topic protocol.Topic, item []byte) {
	s.from(replica, protocol.Dispatch{Topic: topic, Run: s.id, Items: [][]byte{item}})
}

func (s *script) announce(kind record.Kind) { s.push(0, protocol.TopicOutcome, s.signed(kind)) }

// answer replies to each envelope of a bundle with the envelope itself.
func (s *script) answer(bundle sent) {
	bundle.Topic = protocol.TopicReplies
	s.from(bundle.replica, bundle.Dispatch)
}

// got returns what the office has been sent on one topic.
func (s *script) got(topic protocol.Topic) []sent {
	return slices.DeleteFunc(slices.Clone(s.sent), func(m sent) bool { return m.Topic != topic })
}

// expect compares the time, replica and number of items of each message on a topic.
func (s *script) expect(topic protocol.Topic, want ...string) {
	s.t.Helper()
	var got []string
	for _, m := range s.got(topic) {
		got = append(got, fmt.Sprintf("%v to %d: %d", m.at, m.replica, len(m.Items)))
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("the office got %q, want %q", got, want)
	}
}

// told returns the bodies of the frames of one kind that a voter got.
func (s *script) told(conn host.Conn, kind protocol.Kind) (bodies [][]byte) {
	for _, frame := range s.frames[conn] {
		if k, body := protocol.Split(frame); k == kind {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

// expectIdle lets everybody leave, and checks that nothing is left behind.
func (s *script) expectIdle() {
	s.t.Helper()
	for conn := range s.conns {
		s.Disconnected(conn + 1)
	}
	s.until(s.now + record.FallbackHolds*record.MaxHold + giveUp + remember)
	if len(s.timers) > 1 || len(s.listening)+len(s.watchers)+len(s.runs)+len(s.bundles) > 0 || s.parcels != 0 {
		s.t.Errorf("left: %d timers, %d watchers, %d runs, %d bundles, %d parcels",
			len(s.timers), len(s.watchers), len(s.runs), len(s.bundles), s.parcels)
	}
}
