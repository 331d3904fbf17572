package relay

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
	"referendum/wire"
)

// town has three offices, so that two of them share relays, and the lowest floor.
var town = sync.OnceValue(func() *federationtest.Federation {
	spec := federationtest.Flat(40, 40, 40)
	spec.Mixing = federation.DefaultMixing()
	spec.Mixing.Floor = federation.MinFloor
	return federationtest.New(spec)
})

// A script is the host of one of office 0's relays. Time passes and work ends only
// when the test says so.
type script struct {
	host.Host // nil: a relay has no voters
	t         *testing.T
	relay     *Relay
	rand      *rand.ChaCha8
	now       time.Duration
	timers    []*timer
	work      []func()
	sent      []letter
}

type timer struct {
	at time.Duration
	fn func()
}

type letter struct {
	to federation.ReplicaID
	protocol.Dispatch
}

func newScript(t *testing.T, position int) *script {
	s, id := &script{t: t, rand: rand.NewChaCha8([32]byte{})}, town().Manifest.Offices[0].Relays[position]
	s.relay = New(s, town().Signer(id.Office, id.Replica))
	return s
}

func (s *script) Now() time.Duration        { return s.now }
func (s *script) Rand() io.Reader           { return s.rand }
func (s *script) Log() *slog.Logger         { return slog.New(slog.DiscardHandler) }
func (s *script) Compute(work, done func()) { s.work = append(s.work, work, done) }

func (s *script) After(d time.Duration, fn func()) (stop func()) {
	t := &timer{s.now + d, fn}
	s.timers = append(s.timers, t)
	return func() { t.fn = func() {} }
}

func (s *script) Send(to federation.ReplicaID, _ host.Kind, body []byte) {
	s.sent = append(s.sent, letter{to, must.Get(protocol.ParseDispatch(body))})
}

// wait lets time pass.
func (s *script) wait(d time.Duration) {
	for end := s.now + d; ; {
		slices.SortStableFunc(s.timers, func(a, b *timer) int { return int(a.at - b.at) })
		if len(s.timers) == 0 || s.timers[0].at > end {
			s.now = end
			return
		}
		t := s.timers[0]
		s.now, s.timers = t.at, s.timers[1:]
		t.fn()
	}
}

func replicaOf(replica int) federation.ReplicaID { return federation.ReplicaID{Replica: replica} }

// begin delivers a dispatch from a replica of office 0, and leaves its work undone.
func (s *script) begin(from int, topic protocol.Topic, run shuffle.RunID, body []byte) {
	s.relay.Peer(replicaOf(from), protocol.Dispatch{Topic: topic, Run: run, Body: body}.Encode())
}

// say is begin, and then finishes all work.
func (s *script) say(from int, topic protocol.Topic, run shuffle.RunID, body []byte) {
	s.begin(from, topic, run, body)
	for ; len(s.work) > 0; s.work = s.work[1:] {
		s.work[0]()
	}
}

// expect takes the oldest dispatch that the relay has sent, and returns its body.
func (s *script) expect(to int, topic protocol.Topic) []byte {
	s.t.Helper()
	if len(s.sent) == 0 {
		s.t.Fatalf("the relay sent nothing, want topic %d to replica %d", topic, to)
	}
	got := s.sent[0]
	if s.sent = s.sent[1:]; got.to != replicaOf(to) || got.Topic != topic {
		s.t.Fatalf("the relay sent topic %d to %v, want topic %d to replica %d", got.Topic, got.to, topic, to)
	}
	return got.Body
}

func (s *script) expectNothing() {
	s.t.Helper()
	if len(s.sent) > 0 {
		s.t.Fatalf("the relay sent topic %d to %v", s.sent[0].Topic, s.sent[0].to)
	}
}

// keys asks for a run key as replica 0.
func (s *script) keys() shuffle.RunKey {
	s.t.Helper()
	s.say(0, protocol.TopicAskKey, shuffle.RunID{}, nil)
	return shuffle.ReadRunKey(wire.NewReader(s.expect(0, protocol.TopicKey)))
}

// batch seats the first voters of the roll, with the relay's keys.
func batch(keys shuffle.RunKey, size int) *shuffletest.Batch {
	return shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: shuffletest.First(size), Term: 1, Key: &keys})
}

// summed plays a batch as far as its request to mix.
func summed(b *shuffletest.Batch) *shuffletest.Batch {
	must.Do(b.Answer())
	return b
}

// mix sends a batch's request as replica 0, and returns the answer.
func (s *script) mix(b *shuffletest.Batch, answer protocol.Topic) []byte {
	s.t.Helper()
	s.say(0, protocol.TopicMix, b.Invite().Run, b.Request)
	return s.expect(0, answer)
}

// finish asks for a batch's envelopes or openings as some replica, and returns the answer.
func (s *script) finish(from int, b *shuffletest.Batch, question, answer protocol.Topic, sums sig.Digest) []byte {
	s.t.Helper()
	body := b.Invite().Key.Mix[:]
	if question == protocol.TopicAskEnvelopes {
		body = slices.Concat(body, sums[:])
	}
	s.say(from, question, b.Invite().Run, body)
	return s.expect(from, answer)
}
