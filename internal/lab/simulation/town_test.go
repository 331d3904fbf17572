package simulation_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// This file has what the scripted tests share: a town, its voters, and what to expect of them.

// townMixing is what a manifest has by default.
var townMixing = federation.Mixing{Batch: 100, Floor: 30, Patience: 10 * time.Second, LastCall: 8 * time.Second, Overtime: 10 * time.Minute}

const (
	townLastCall = 22 * time.Second
	townCloses   = townLastCall + 8*time.Second
)

// newTown returns one municipal office, with one referendum. Its relays are its parent's replicas.
func newTown(t testing.TB, seed uint64, roll int, closes time.Duration) *simulation.Simulation {
	return townWith(t, seed, roll, hours{0, closes})
}

// hours are when a referendum opens and closes.
type hours struct{ opens, closes time.Duration }

func (h hours) referendum(number int) federation.DraftReferendum {
	return federation.DraftReferendum{ID: fmt.Sprint("q", number), Opens: federationtest.Opens.Add(h.opens), Closes: federationtest.Opens.Add(h.closes)}
}

func townWith(t testing.TB, seed uint64, roll int, referenda ...hours) *simulation.Simulation {
	return townMixedBy(t, seed, roll, townMixing, referenda...)
}

func townMixedBy(t testing.TB, seed uint64, roll int, mixing federation.Mixing, referenda ...hours) *simulation.Simulation {
	spec := federationtest.Spec{
		Seed: seed, Replicas: 3, Mixing: mixing,
		Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: roll}, {ID: "P"}},
	}
	for i, h := range referenda {
		spec.Referenda = append(spec.Referenda, h.referendum(i))
	}
	return newSimulation(t, simulation.Config{Seed: seed, Federation: federationtest.New(spec)})
}

// addHonest sends the next n of the roll to vote, between two times.
func addHonest(s *simulation.Simulation, n int, from, to time.Duration) []*simulation.Voter {
	first := len(s.Voters)
	for place := first; place < first+n; place++ {
		plan := honest(s, leaf, place, to-from)
		plan.Arrives += from
		s.AddVoter(plan)
	}
	return s.Voters[first:]
}

// addLastCrowd has 40 voters come just before last call.
func addLastCrowd(s *simulation.Simulation) []*simulation.Voter {
	last := s.Manifest.Referenda[0].Closes.Sub(s.Wall()) - townMixing.LastCall
	return addHonest(s, 40, last-3*time.Second, last-time.Second)
}

// arriving sends one more voter, at a given time and on a given line.
func arriving(s *simulation.Simulation, at, roundTrip time.Duration) *simulation.Voter {
	plan := honest(s, leaf, len(s.Voters), 0)
	plan.Arrives, plan.RoundTrip = at, roundTrip
	return s.AddVoter(plan)
}

// leaveWithTicket has a voter go away once it has a ticket, until a given time.
func leaveWithTicket(s *simulation.Simulation, v *simulation.Voter, until time.Duration) {
	left := false
	v.Watch = func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == voter.Joined && !left {
			left, v.Returns = true, until-s.Now()
			s.After(0, v.Vanish)
		}
	}
}

// An edited session has each of its effects changed. One whose action is made zero is left out.
type edited struct {
	simulation.Session
	edit func(*voter.Effect)
}

func (e edited) Start(now time.Duration) []voter.Effect { return e.apply(e.Session.Start(now)) }
func (e edited) Timer(now time.Duration) []voter.Effect { return e.apply(e.Session.Timer(now)) }

func (e edited) Connected(now time.Duration, link voter.Link) []voter.Effect {
	return e.apply(e.Session.Connected(now, link))
}

func (e edited) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	return e.apply(e.Session.Frame(now, link, frame))
}

func (e edited) Closed(now time.Duration, link voter.Link, cause error) []voter.Effect {
	return e.apply(e.Session.Closed(now, link, cause))
}

func (e edited) apply(effects []voter.Effect) []voter.Effect {
	for i := range effects {
		e.edit(&effects[i])
	}
	return effects
}

// withoutLodgements loses those that a session sends between two times.
func withoutLodgements(s *simulation.Simulation, session simulation.Session, from, to time.Duration) simulation.Session {
	return edited{session, func(e *voter.Effect) {
		if kind, _ := protocol.Split(e.Data); e.Action == voter.Send && kind == protocol.KindLodgements && s.Now() > from && s.Now() < to {
			e.Action = 0
		}
	}}
}

// sideDoor has a session visit some replica first, and the rest in turn from there.
func sideDoor(session simulation.Session, replica int) simulation.Session {
	return edited{session, func(e *voter.Effect) { e.To.Replica = (e.To.Replica + replica) % 3 }}
}

func useDoor(s *simulation.Simulation, replica int) {
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return sideDoor(session, replica)
	}
}

func relaysOf(s *simulation.Simulation) (relays []*world.Machine) {
	for _, id := range s.Manifest.Offices[leaf].Relays {
		relays = append(relays, s.Offices[id.Office][id.Replica])
	}
	return relays
}

// dispatchIn returns what a message between an office and a relay says. For any other, its topic is 0.
func dispatchIn(kind host.Kind, body []byte) (d protocol.Dispatch) {
	if kind == host.KindToRelay || kind == host.KindToOffice {
		d = must.Get(protocol.ParseDispatch(body))
	}
	return d
}

// awaitEvent runs until the end of the step in which some event happens.
func awaitEvent(t testing.TB, s *simulation.Simulation, is func(world.Event) bool) {
	t.Helper()
	seen := false
	s.Tap(func(e world.Event) { seen = seen || is(e) })
	if err := s.Await("an event", time.Minute, func() bool { return seen }); err != nil {
		t.Fatal(err)
	}
}

func awaitDispatch(t *testing.T, s *simulation.Simulation, topic protocol.Topic) {
	t.Helper()
	awaitEvent(t, s, sent(topic))
}

func sent(topic protocol.Topic) func(world.Event) bool {
	return func(e world.Event) bool { return e.Kind == world.Sent && dispatchIn(e.Message, e.Body).Topic == topic }
}

func framed(way world.EventKind, kind protocol.Kind) func(world.Event) bool {
	return func(e world.Event) bool { return e.Kind == way && e.Body[0] == byte(kind) }
}

// A step is a moment in a run.
type step struct {
	name string
	is   func(world.Event) bool
}

func (p step) await(t *testing.T, s *simulation.Simulation) { awaitEvent(t, s, p.is) }

// mixedStep is the first of the steps at which the relay has mixed.
const mixedStep = 5

var steps = []step{
	{"the invitation", framed(world.FrameOut, protocol.KindInvitation)},
	{"the first answer", framed(world.FrameIn, protocol.KindAnswer)},
	{"the request to mix", sent(protocol.TopicMix)},
	{"the pads", sent(protocol.TopicPads)},
	{"the question for the envelopes", sent(protocol.TopicAskEnvelopes)},
	{"the envelopes", sent(protocol.TopicMixed)},
	{"the entry", func(e world.Event) bool {
		return e.Kind == world.Sent && e.Message != host.KindToOffice && bytes.Contains(e.Body, ballotbox.IssueHead(shuffle.RunID{})[:2+7]) && len(e.Body) > 10_000
	}},
}

func finishVote(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	if err := s.Finish(patience); err != nil {
		t.Fatal(err)
	}
}

// expectSaved ends the vote, in which all these voters must have got all their receipts.
func expectSaved(t *testing.T, s *simulation.Simulation, voters []*simulation.Voter) {
	t.Helper()
	finishVote(t, s)
	if left := slices.DeleteFunc(slices.Clone(voters), hasVoted); len(left) > 0 {
		t.Errorf("%d of %d voters have no receipt; the first, with a round trip of %v, was told: %+v",
			len(left), len(voters), left[0].RoundTrip, left[0].Results)
	}
}

func hasVoted(v *simulation.Voter) bool {
	return v.Done && !slices.ContainsFunc(v.Results, func(r voter.Result) bool { return r.State != voter.Saved })
}

func expectRefusal(t *testing.T, v *simulation.Voter, referendum int, want protocol.Code) {
	t.Helper()
	result := v.Results[slices.IndexFunc(v.Results, func(r voter.Result) bool { return r.Referendum == referendum })]
	if refusal, _ := errors.AsType[protocol.Refusal](result.Err); refusal.Code != want || result.State != voter.NotSaved {
		t.Errorf("voter %d was told of referendum %d: %v, %v; want: %v", v.Number, referendum, result.State, result.Err, want)
	}
}

func expectSeal(t *testing.T, s *simulation.Simulation, referendum, ballots, notServed int) {
	t.Helper()
	if expectCounts(t, s, referendum, ballots, notServed); s.Seal(leaf, referendum).CutShort != 0 {
		t.Error("the seal says that the wait was cut short")
	}
}

// expectCutShort is expectSeal for an office that had signs of an outage when it closed. The total must show that.
func expectCutShort(t *testing.T, s *simulation.Simulation, referendum, ballots, notServed int) {
	t.Helper()
	if expectCounts(t, s, referendum, ballots, notServed); s.Seal(parent, referendum).CutShort != 1 {
		t.Error("the seal does not say that the wait was cut short")
	}
}

func expectCounts(t *testing.T, s *simulation.Simulation, referendum, ballots, notServed int) {
	t.Helper()
	ballots += len(s.Fillers)
	if seal := s.Seal(leaf, referendum); seal.Saved() != uint64(ballots) || seal.NotServed != uint64(notServed) || seal.Uncounted != 0 {
		t.Errorf("the seal has %d ballots and %d voters not served, want %d and %d; %d are uncounted", seal.Saved(), seal.NotServed, ballots, notServed, seal.Uncounted)
	}
}

// expectUnserved ends a vote that has served nobody, and must say so to each voter and in its seal.
func expectUnserved(t *testing.T, s *simulation.Simulation, voters []*simulation.Voter, cause protocol.Code) {
	t.Helper()
	finishVote(t, s)
	expectSeal(t, s, 0, 0, len(voters))
	for _, v := range voters {
		if expectRefusal(t, v, 0, cause); t.Failed() {
			return
		}
	}
}

// expectAccountedFor ends a vote in which each of these voters must be counted, listed by the seal, or in the notices.
func expectAccountedFor(t *testing.T, s *simulation.Simulation, voters []*simulation.Voter) {
	t.Helper()
	finishVote(t, s)
	listed, noticed := must.Get(s.NotServed(leaf, 0)), must.Get(s.KeptOut(leaf, 0))
	left := slices.DeleteFunc(slices.Clone(voters), func(v *simulation.Voter) bool {
		return len(v.Results) > 0 && hasVoted(v) || listed[v.Credential.Public()] || noticed[v.Credential.Public()]
	})
	if len(left) > 0 {
		t.Errorf("%d of %d voters are in no count; the first was told: %+v", len(left), len(voters), left[0].Results)
	}
}

// timeWaits notes how long each voter takes from arriving to a receipt.
func timeWaits(s *simulation.Simulation, voters []*simulation.Voter) *[]time.Duration {
	waits := new([]time.Duration)
	for _, v := range voters {
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Receipted || p.Stage == voter.Lodged {
				*waits = append(*waits, s.Now()-v.Arrives)
			}
		}
	}
	return waits
}

// stages counts how often each voter reaches each stage.
type stages map[*simulation.Voter]map[voter.Stage]int

func countStages(voters []*simulation.Voter) stages {
	counts := stages{}
	for _, v := range voters {
		counts[v] = map[voter.Stage]int{}
		v.Watch = func(v *simulation.Voter, p voter.Progress) { counts[v][p.Stage]++ }
	}
	return counts
}

func (c stages) most(stage voter.Stage) (most int) {
	for _, counts := range c {
		most = max(most, counts[stage])
	}
	return most
}
