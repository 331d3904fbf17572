package relay

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

func TestAFullRelayRefusesAndRecovers(t *testing.T) {
	s := firstRelay(t)
	busy := 0
	for range 3 * maxParcels {
		s.Oblivious(0, []byte("query"), func(_ []byte, err error) {
			if errors.Is(err, ErrBusy) {
				busy++
			}
		})
	}
	conn := s.watcher()
	if s.cast(conn, 0); busy != 2*maxParcels || !s.hungUp[conn] {
		t.Errorf("%d queries were refused; the voter was hung up on: %v", busy, s.hungUp[conn])
	}
	s.expectIdle()
}

func TestEnvelopesForARunThatIsNotIssuedMakeWayForOthers(t *testing.T) {
	s := firstRelay(t)
	member := s.fill(1)[0]
	var cheat host.Conn
	for i := range maxParcels {
		if i%maxUnanswered == 0 {
			cheat = s.watcher()
		}
		s.Frame(cheat, protocol.Parcel{Body: []byte("junk")}.Frame(protocol.KindEnvelope))
	}
	s.Oblivious(0, []byte("query"), func(_ []byte, err error) {
		if errors.Is(err, ErrBusy) {
			t.Error("junk kept a proof query out")
		}
	})
	s.expectTold(cheat, "hangup")
	s.expectTold(member, "held")
	s.issue(everyone)
	s.expectBundle(everyone, 1)
	s.expectIdle()
}

func TestDepositsPushOutOldRepliesButNeverOtherDeposits(t *testing.T) {
	const lanes = federation.MaxLanes
	s := firstRelay(t)
	oldest := s.fill(lanes)[0]
	for n := 0; s.kept < maxKept; n++ {
		s.id = numbered(n)
		s.fill(lanes)
	}
	if s.expectTold(s.conns, "hangup"); s.kept != maxKept {
		t.Errorf("it keeps %d envelopes", s.kept)
	}
	newest, last := s.id, depositOf(ring-1, lanes)
	s.id = shuffle.RunID{1}
	s.issue(everyone)
	s.id = newest
	s.expectTold(s.deposit(last), "hangup") // the oldest run's bundle is still out
	for _, bundle := range s.got(protocol.TopicBundle) {
		s.answer(bundle)
	}
	s.expectReplies(oldest, 0, lanes)
	s.expectTold(s.deposit(last), "held")
	s.expectIdle()
}

func TestMadeUpRunsDoNotKeepARealOneOut(t *testing.T) {
	for _, envelopes := range []int{0, maxUnanswered} {
		s, made := firstRelay(t), 0
		envelope := protocol.Parcel{Body: []byte("junk")}.Frame(protocol.KindEnvelope)
		junk := func(runs int) {
			for range runs {
				conn := s.connect()
				made++
				s.Frame(conn, protocol.Watch{Run: numbered(made)}.Frame())
				for range envelopes {
					s.Frame(conn, envelope)
				}
			}
		}
		junk(maxRuns)
		s.cast(s.watcher(), 0) // before the outcome, as after a failover
		junk(100)
		s.announce(record.Issued)
		s.id = shuffle.RunID{2}
		s.fill(1)
		junk(maxRuns)
		s.id = shuffle.RunID{1}
		s.cast(s.watcher(), 0)
		if len(s.runs) > maxRuns || s.parcels > maxParcels {
			t.Errorf("the relay keeps %d runs and %d envelopes", len(s.runs), s.parcels)
		}
		s.until(tick)
		s.id = shuffle.RunID{2}
		s.issue(everyone)
		s.expect(protocol.TopicBundle, "250ms to 0: 2", "250ms to 0: 36")
		s.expectIdle()
	}
}

func TestARunThatHasBegunIsNeverPushedOut(t *testing.T) {
	s := firstRelay(t)
	for n := range maxRuns + 1 {
		s.id = numbered(n)
		s.open(1)
	}
	s.expectTold(s.watcher(), "hangup")
	s.id = numbered(0)
	s.expectTold(s.deposit(depositOf(0, 1)), "held")
	s.expectIdle()
}

func TestMadeUpRunsNeitherFloodTheOfficeNorStarveARealOne(t *testing.T) {
	s := firstRelay(t)
	const junk = 10 * maxAsks
	for n := range junk {
		s.Frame(s.connect(), protocol.Watch{Run: numbered(n)}.Frame())
	}
	s.watcher()
	s.until(11 * tick)
	asks := s.got(protocol.TopicAsk)
	if len(asks) != 11*maxAsks || asks[junk].Run != s.id {
		t.Errorf("%d asks, and the one after the junk is about %v", len(asks), asks[junk].Run)
	}
}

func TestAsksForSparesAreFewer(t *testing.T) {
	s := secondRelay(t)
	for n := range maxAsks {
		s.id = numbered(n)
		s.announce(record.Issued)
		s.claimant(0)
	}
	s.until(spareCost * tick)
	for n, ask := range s.sent {
		if ask.Topic != protocol.TopicAskSpare || ask.Run != numbered(n) || ask.at != time.Duration(1+n/(maxAsks/spareCost))*tick {
			t.Fatalf("message %d is %+v", n, ask)
		}
	}
	if len(s.sent) != maxAsks {
		t.Errorf("it asked for %d spares", len(s.sent))
	}
}

// FuzzRelay reads its input as a list of steps, each a byte that says what
// happens and then a length and that many bytes.
func FuzzRelay(f *testing.F) {
	step := func(what byte, body []byte) []byte { return append([]byte{what, byte(len(body))}, body...) }
	watch, envelope := protocol.Watch{Run: shuffle.RunID{1}}.Frame(), []byte{byte(protocol.KindEnvelope), 0, 1}
	f.Add(slices.Concat(step(0, watch), step(0, envelope), step(3, []byte{1}), step(4, make([]byte, 9)), step(5, nil)))
	f.Add(slices.Concat(step(1, watch), step(3, []byte{3}), step(2, protocol.Dispatch{Topic: protocol.TopicRetry}.Encode())))
	f.Add([]byte{6, 0, 7, 1, 0, 7, 0, 8, 0, 3, 1, 0, 9, 1, 0, 10, 0})
	f.Add([]byte{9, 0, 3, 1, 0, 11, 0, 10, 0})
	f.Add(slices.Concat(step(6, nil), step(0, watch), step(0, depositOf(0, 0).Frame()), step(0, claimOf(1, 0)), step(8, nil), step(3, []byte{1})))
	spare := spareOf(f, everyone)
	f.Fuzz(func(t *testing.T, input []byte) {
		s := firstRelay(t)
		s.connect()
		s.connect()
		for len(input) >= 2 {
			what, body := input[0]%12, input[2:min(len(input), 2+int(input[1]))]
			input = input[2+len(body):]
			switch n := len(body); what {
			case 0, 1:
				s.Frame(host.Conn(what+1), body)
			case 2:
				s.Peer(federation.ReplicaID{}, body)
			case 3:
				s.announce(record.Kind(n))
			case 4:
				s.until(s.now + time.Duration(n)*100*ms)
			case 5:
				s.LinkDown(federation.ReplicaID{Replica: n % 3})
			case 6:
				s.open(ring)
			case 7:
				s.deposit(depositOf(n, n%3))
			case 8:
				s.spare(everyone)
			case 9:
				s.claimant(n)
			case 10:
				if bundles := s.got(protocol.TopicBundle); len(bundles) > 0 {
					s.answer(bundles[n%len(bundles)])
				}
			case 11:
				s.push(0, protocol.TopicSpare, spare)
			}
		}
		s.expectIdle()
	})
}
