package relay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

const (
	ms = time.Millisecond
	// ring is the number of places in a run.
	ring = 36
)

var everyone = shuffle.AllPlaces(ring)

// without returns the ring less some places.
func without(places ...int) shuffle.Places {
	b := everyone.Append(nil)
	for _, place := range places {
		b[2+place/8] &^= 1 << (place % 8)
	}
	return shuffle.ReadPlaces(wire.NewReader(b))
}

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
	id   shuffle.RunID // of the run that the script is about
	rand *rand.ChaCha8

	now    time.Duration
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
	s.start(s.f.Manifest.RelayOrder(0, id)[place])
	return s
}

// start puts a new process in place of any that ran before.
func (s *script) start(self federation.ReplicaID) {
	s.Relay, s.timers = New(s, s.f.Manifest, self, &s.f.Secrets[self.Office][self.Replica].Key), nil
}

func firstRelay(t testing.TB) *script  { return newScript(t, shuffle.RunID{1}, 0, 0) }
func secondRelay(t testing.TB) *script { return newScript(t, shuffle.RunID{1}, 1, 0) }

func numbered(n int) (id shuffle.RunID) {
	binary.BigEndian.PutUint32(id[20:], uint32(n))
	return id
}

func (s *script) Now() time.Duration { return s.now }
func (s *script) Rand() io.Reader    { return s.rand }
func (s *script) Log() *slog.Logger  { return slog.New(slog.DiscardHandler) }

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

func (s *script) watch(conn host.Conn) { s.Frame(conn, protocol.Watch{Run: s.id}.Frame()) }

func (s *script) watcher() host.Conn {
	conn := s.connect()
	s.watch(conn)
	return conn
}

// envelopeOf returns an envelope whose label names its sender and lane.
func envelopeOf(sender, lane int) []byte {
	return fmt.Appendf(nil, "%-*s", protocol.EnvelopeSize, fmt.Sprintf("envelope %d/%d", sender, lane))
}

func passOf(place int) protocol.Pass { return protocol.Pass{byte(place), 1} }

func depositOf(place, lanes int) protocol.Deposit {
	d := protocol.Deposit{Place: place, Pass: passOf(place)}
	for lane := range lanes {
		d.Envelopes = append(d.Envelopes, protocol.Parcel{ID: uint8(lane), Body: envelopeOf(place, lane)})
	}
	return d
}

func (s *script) deposit(d protocol.Deposit) host.Conn {
	conn := s.watcher()
	s.Frame(conn, d.Frame())
	return conn
}

// fill begins the run, and has every place deposit. It returns their connections.
func (s *script) fill(lanes int) (voters []host.Conn) {
	s.open(ring)
	for place := range ring {
		voters = append(voters, s.deposit(depositOf(place, lanes)))
	}
	return voters
}

func claimOf(place, lane int) []byte {
	label := ohttp.LabelOf(envelopeOf(place, lane))
	return protocol.Parcel{ID: uint8(lane), Body: label[:]}.Frame(protocol.KindClaim)
}

// claimant is a member who has come back for the reply in its first lane.
func (s *script) claimant(place int) host.Conn {
	conn := s.watcher()
	s.Frame(conn, claimOf(place, 0))
	return conn
}

// cast sends an envelope that was not deposited.
func (s *script) cast(conn host.Conn, lane int) {
	s.Frame(conn, protocol.Parcel{ID: uint8(lane), Body: envelopeOf(int(conn), lane)}.Frame(protocol.KindEnvelope))
}

func (s *script) from(replica int, d protocol.Dispatch) {
	s.Peer(federation.ReplicaID{Replica: replica}, d.Encode())
}

func (s *script) push(replica int, topic protocol.Topic, items ...[]byte) {
	s.from(replica, protocol.Dispatch{Topic: topic, Run: s.id, Items: items})
}

// open begins the run.
func (s *script) open(places int) {
	passes := make([][]byte, places)
	for place := range passes {
		pass := passOf(place)
		passes[place] = pass[:]
	}
	s.push(0, protocol.TopicBegin, passes...)
}

// spare asks for a spare, and returns it or nil.
func (s *script) spare(members shuffle.Places) []byte {
	before := len(s.sent)
	if s.push(0, protocol.TopicPack, members.Append(nil)); len(s.sent) == before || len(s.last().Items) == 0 {
		return nil
	}
	return s.last().Items[0]
}

func (s *script) signed(kind record.Kind, members shuffle.Places) []byte {
	outcome := record.Outcome{Run: s.id, Kind: kind, Members: members}
	return s.f.Majority(0, record.PurposeOutcome, outcome.Encode()).Append(nil)
}

func (s *script) announce(kind record.Kind) {
	s.push(0, protocol.TopicOutcome, s.signed(kind, everyone))
}

func (s *script) announceIssue(members shuffle.Places) {
	s.push(0, protocol.TopicOutcome, s.signed(record.Issued, members))
}

// issue ends the run as an honest office does, and returns the spare.
func (s *script) issue(members shuffle.Places) []byte {
	spare := s.spare(members)
	s.announceIssue(members)
	return spare
}

func (s *script) last() sent { return s.sent[len(s.sent)-1] }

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

// expectTold compares the kinds of frame that a voter got, signs of life aside,
// and then "hangup" if the relay has hung up.
func (s *script) expectTold(conn host.Conn, want string) {
	s.t.Helper()
	names := map[protocol.Kind]string{
		protocol.KindHeld: "held", protocol.KindStatus: "status", protocol.KindOutcome: "outcome",
		protocol.KindReply: "reply", protocol.KindWithheld: "withheld",
	}
	var got []string
	for _, frame := range s.frames[conn] {
		if kind, _ := protocol.Split(frame); kind != protocol.KindWaiting {
			got = append(got, names[kind])
		}
	}
	if s.hungUp[conn] {
		got = append(got, "hangup")
	}
	if got := strings.Join(got, " "); got != want {
		s.t.Errorf("voter %d got %q, want %q", conn, got, want)
	}
}

// expectReplies checks that a voter got the replies to a sender's envelopes, and no others.
func (s *script) expectReplies(conn host.Conn, sender, lanes int) {
	s.t.Helper()
	var want [][]byte
	for lane := range lanes {
		want = append(want, append([]byte{byte(lane)}, envelopeOf(sender, lane)...))
	}
	if got := s.told(conn, protocol.KindReply); !sameSet(got, want) {
		s.t.Errorf("voter %d got %.16q, want %.16q", conn, got, want)
	}
}

// expectBundle checks that the office's latest message is the members' envelopes, and no others.
func (s *script) expectBundle(members shuffle.Places, lanes int) {
	s.t.Helper()
	var want [][]byte
	for place := range members.All() {
		for lane := range lanes {
			want = append(want, envelopeOf(place, lane))
		}
	}
	if got := s.last(); got.Topic != protocol.TopicBundle || !sameSet(got.Items, want) {
		s.t.Fatalf("the office got topic %d with %.15q", got.Topic, got.Items)
	}
}

func sameSet(a, b [][]byte) bool {
	sorted := func(items [][]byte) [][]byte { return slices.SortedFunc(slices.Values(items), bytes.Compare) }
	return slices.EqualFunc(sorted(a), sorted(b), bytes.Equal)
}

// expectIdle lets everybody leave, and checks that nothing is left behind.
func (s *script) expectIdle() {
	s.t.Helper()
	for conn := range s.conns {
		s.Disconnected(conn + 1)
	}
	s.until(s.now + 2*giveUp + remember)
	if len(s.timers)+len(s.watchers)+len(s.runs)+len(s.bundles) > 0 || s.parcels != 0 || s.kept != 0 {
		s.t.Errorf("left: %d timers, %d watchers, %d runs, %d bundles, %d parcels, %d kept",
			len(s.timers), len(s.watchers), len(s.runs), len(s.bundles), s.parcels, s.kept)
	}
}
