package finisher

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

var (
	town  = federationtest.New(federationtest.Flat(40))
	batch = shuffletest.NewBatch(shuffletest.Config{Federation: town, Voters: shuffletest.First(30), Term: 1})
	mixed = must.Get(batch.Play(nil, nil))
	run   = batch.Roster.Run
	key   = batch.Key(mixed.Spare)
)

// An office is a leader's Finisher, with followers who share its ballot box, and a
// log that applies an entry at once. The test plays the relays.
type office struct {
	*Finisher
	*world.World
	t         *testing.T
	cosigners []*cosign.Collector
	index     uint64
	cutOff    bool // the leader, from its followers
	refuses   bool // the log, every entry
	asked     map[protocol.Topic][]int
	last      protocol.Dispatch
	ends      []End
}

type replicaHost struct {
	host.Host
	o  *office
	id federation.ReplicaID
}

func (h replicaHost) Now() time.Duration                      { return h.o.Now() }
func (h replicaHost) After(d time.Duration, fn func()) func() { return h.o.After(d, fn) }
func (h replicaHost) Log() *slog.Logger                       { return slog.New(slog.DiscardHandler) }
func (h replicaHost) Compute(work, done func())               { h.o.After(0, func() { work(); done() }) }

func (h replicaHost) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	if o := h.o; kind == host.KindToRelay {
		o.last = must.Get(protocol.ParseDispatch(body))
		o.asked[o.last.Topic] = append(o.asked[o.last.Topic], slices.Index(o.office.Relays, to))
	} else if !o.cutOff {
		o.After(time.Millisecond, func() { o.cosigners[to.Replica].Peer(h.id, body) })
	}
}

// newOffice begins a term on a log that has some entries.
func newOffice(t *testing.T, entries ...[]byte) *office {
	o := &office{t: t, World: world.New(1, federationtest.Opens), asked: map[protocol.Topic][]int{}}
	box := ballotbox.New(town.Manifest, 0, town.Rolls[0], town.Secrets[0][0].Gateway)
	box.UseKeys(recordtest.KeySet(town, 0))
	for i := range town.Secrets[0] {
		o.cosigners = append(o.cosigners, cosign.New(cosign.Config{
			Host: replicaHost{o: o, id: federation.ReplicaID{Replica: i}}, Signer: town.Signer(0, i),
			Vouch: box.Says,
		}))
	}
	apply := func(data []byte) ballotbox.Event {
		o.index++
		e := replica.Entry{Index: o.index, Term: 1, Data: data}
		return box.Apply(e, box.Judge(e))
	}
	for _, data := range entries {
		apply(data)
	}
	o.Finisher = New(Config{
		Host: replicaHost{o: o}, Signer: town.Signer(0, 0), Box: box, Cosign: o.cosigners[0],
		Ended: func(_ shuffle.RunID, end End) { o.ends = append(o.ends, end) },
		Propose: func(data []byte) error {
			if o.refuses {
				return errors.New("the log is busy")
			}
			o.After(time.Millisecond, func() {
				for _, id := range apply(data).Runs {
					o.Applied(id)
				}
			})
			return nil
		},
	})
	return o
}

// newHeld inherits a held run, which a voter follows.
func newHeld(t *testing.T) *office {
	o := newOffice(t, ballotbox.HoldEntry(mixed.Spare, mixed.Transcript))
	o.Follow(run)
	return o
}

func (o *office) answer(topic protocol.Topic, body []byte) {
	o.Relayed(protocol.Dispatch{Topic: topic, Run: run, Body: body})
	o.Run(5 * time.Second)
}

func (o *office) expect(stage ballotbox.Stage, ends int) {
	o.t.Helper()
	if got := o.Box.Run(run).Stage; got != stage || len(o.ends) != ends {
		o.t.Fatalf("the run is at stage %d and has ended %d times, want %d and %d", got, len(o.ends), stage, ends)
	}
}

func asRelay(position int, purpose sig.Purpose, body []byte) shuffle.RelaySignature {
	id := town.Manifest.Offices[0].Relays[position]
	return shuffle.SignAsRelay(town.Signer(id.Office, id.Replica), 0, purpose, body)
}

func TestANewLeaderFinishesAHeldRun(t *testing.T) {
	o := newHeld(t)
	o.Run(10 * time.Millisecond)
	if asked := o.asked[protocol.TopicReveal]; !slices.Equal(asked, []int{mixed.Spare.By.Relay}) {
		t.Errorf("the relays %v were asked first, want the one that mixed the run", asked)
	}
	o.answer(protocol.TopicKey, key[:])
	o.expect(ballotbox.Issued, 1)
	forMembers, forOthers := must.Get(protocol.ParseMixed(o.ends[0].ForMembers[1:])), must.Get(protocol.ParseMixed(o.ends[0].ForOthers[1:]))
	if forOthers.Receipts != nil || len(forMembers.Receipts.Signatures) != o.office.Majority() {
		t.Errorf("members get %+v, and others %+v", forMembers.Receipts, forOthers.Receipts)
	}

	// A member who asks later needs no follower.
	o.cutOff = true
	o.Follow(run)
	if o.expect(ballotbox.Issued, 2); !bytes.Equal(o.ends[1].ForMembers, o.ends[0].ForMembers) {
		t.Error("the second answer differs")
	}
}

func TestNoKeyIsAskedForUntilAMajorityHoldsTheRun(t *testing.T) {
	o := newOffice(t)
	o.cutOff = true
	must.Do(o.Propose(ballotbox.HoldEntry(mixed.Spare, mixed.Transcript)))
	if o.Run(time.Minute); len(o.asked) > 0 {
		t.Fatalf("relays were asked: %v", o.asked)
	}
	o.cutOff = false
	o.Run(time.Minute)
	if asked := slices.Compact(slices.Sorted(slices.Values(o.asked[protocol.TopicReveal]))); len(asked) != len(o.office.Relays) {
		t.Errorf("only the relays %v were asked, and none has answered", asked)
	}
}

func TestAFalseKeyIsPassedOverAndATrueOneIsProposedUntilTheLogTakesIt(t *testing.T) {
	o := newHeld(t)
	o.answer(protocol.TopicKey, make([]byte, len(key)))
	o.answer(protocol.TopicKey, key[1:])
	o.expect(ballotbox.Held, 0)
	o.refuses = true
	o.answer(protocol.TopicKey, key[:])
	o.expect(ballotbox.Held, 0)
	o.refuses = false
	o.Run(5 * time.Second)
	o.expect(ballotbox.Issued, 1)
}

func TestOnlyTwoOtherRelaysVoidAHeldRun(t *testing.T) {
	o := newHeld(t)
	word := func(position int) []byte {
		return asRelay(position, protocol.PurposeUnopened, mixed.Spare.Name()).Append(nil)
	}
	for _, body := range [][]byte{word(0), word(1), word(1), asRelay(2, protocol.PurposeUnopened, []byte("another run")).Append(nil), nil} {
		o.answer(protocol.TopicUnopened, body)
		o.expect(ballotbox.Held, 0)
	}
	o.answer(protocol.TopicUnopened, word(2))
	o.expect(ballotbox.Void, 0)
}

func TestAVoidIsToldOnlyWithARelaysSignature(t *testing.T) {
	o := newOffice(t, ballotbox.VoidEntry(run))
	o.Follow(run)
	o.Run(time.Second)
	void := must.Get(protocol.OpenVoid(town.Manifest, 0, run, o.last.Body, nil))
	o.answer(protocol.TopicCountersigned, void.Append(nil))
	void.By = new(asRelay(1, protocol.PurposeUnopened, void.Statement.Body))
	o.answer(protocol.TopicCountersigned, void.Append(nil))
	o.expect(ballotbox.Void, 0)
	void.By = new(asRelay(1, protocol.PurposeCountersign, void.Statement.Body))
	o.answer(protocol.TopicCountersigned, void.Append(nil))
	if o.expect(ballotbox.Void, 1); !bytes.Equal(o.ends[0].ForOthers, void.Frame()) {
		t.Error("voters are told something else")
	}
}

func TestAfterTheCloseAVoidNeedsNoRelay(t *testing.T) {
	o := newOffice(t, ballotbox.VoidEntry(run), (&ballotbox.Close{Closes: federationtest.Closes, At: federationtest.Closes}).Entry())
	o.Follow(run)
	o.Run(time.Second)
	if o.expect(ballotbox.Void, 1); len(o.asked) > 0 {
		t.Errorf("relays were asked: %v", o.asked)
	}
}
