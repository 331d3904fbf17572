package unlinkability

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

var (
	voters = flag.Int("voters", 1200, "voters in the vote with every defence on")
	seed   = flag.Uint64("seed", 1, "seed of every vote")
)

const (
	office, relayOffice = 0, 1            // the second office's replicas are the first one's relays
	downTime            = 2 * time.Second // of a replica that fails
	arrivalGap          = 20 * time.Millisecond
	fastest, slowest    = 20 * time.Millisecond, 200 * time.Millisecond
)

// A setting describes a vote. Only a control wraps anything.
type setting struct {
	voters  int
	version int       // of the manifest; zero for the latest
	floor   int       // overrides the manifest's, behind its checks
	calm    bool      // no jammer, slow line or failover, but more dropouts and late voters
	steady  bool      // nobody drops out or is late
	memo    *sig.Memo // may be shared by votes that follow one another
	leavers int       // the first so many vanish for good in place of their commit

	wrapRelay func(*vote, host.Host, simulation.Node) simulation.Node
	wrapVoter wrapper
}

// A wrapper is put in front of each visit of each voter.
type wrapper func(*vote, *simulation.Voter, simulation.Session) simulation.Session

// shares returns the chance of dropping out at a step, and of voting late.
func (s setting) shares() (dropout, late float64) {
	switch {
	case s.leavers > 0, s.steady:
		return 0, 0
	case s.calm:
		return 0.05, 0.08 // so that a small control has enough to guess
	}
	return 0.02, 0.04
}

// A vote is a finished simulation, with what each party saw and the truth.
type vote struct {
	*simulation.Simulation
	atOffice, atRelays []world.Event
	outages            map[federation.ReplicaID][]time.Duration // when each began

	owners map[sig.PublicKey]sig.PublicKey // the credential behind each token that was deposited
	late   map[sig.PublicKey]bool          // credentials that vanished after their vector
	// burnt holds each token that was in a run which did not issue it, with its
	// owner. That is more than all opened keys and late vectors tell the office.
	burnt map[sig.PublicKey]sig.PublicKey
}

// defended is the vote with every defence on.
var defended = sync.OnceValue(func() *vote { return hold(setting{voters: *voters}) })

func hold(s setting) *vote {
	v := newVote(s)
	v.invite(s)
	if !s.calm {
		v.planFailovers(time.Duration(s.voters) * arrivalGap)
	}
	return must.Get(v, v.Finish(time.Minute))
}

// newVote sets up a vote to which nobody has come yet.
func newVote(s setting) *vote {
	arrivals := time.Duration(s.voters) * arrivalGap
	spec := federationtest.Flat(s.voters, 40)
	spec.Seed, spec.Version = *seed, s.version
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Question: "Rail?", Closes: federationtest.Opens.Add(arrivals.Round(time.Second) + time.Minute)}}
	f := federationtest.New(spec)
	if s.floor != 0 {
		f.Manifest.Mixing.Floor = s.floor
	}
	v := &vote{owners: map[sig.PublicKey]sig.PublicKey{}, late: map[sig.PublicKey]bool{}, burnt: map[sig.PublicKey]sig.PublicKey{}}
	v.Simulation = simulation.New(simulation.Config{
		Seed: *seed, Federation: f, Memo: s.memo,
		WrapNode: func(id federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
			if id.Office == relayOffice && s.wrapRelay != nil {
				return s.wrapRelay(v, h, node)
			}
			return node
		},
		WrapSession: func(who *simulation.Voter, session simulation.Session) simulation.Session {
			if s.wrapVoter != nil {
				session = s.wrapVoter(v, who, session)
			}
			return v.flaky(who, session, s)
		},
	})
	v.Logs = true
	v.Tap(func(e world.Event) {
		switch e.Machine.Office {
		case office:
			v.atOffice = append(v.atOffice, e)
		case relayOffice:
			v.atRelays = append(v.atRelays, e)
		}
	})
	return v
}

// invite draws everything about a voter independently, so that nothing which
// the office knows of one says whether it will be late.
func (v *vote) invite(s setting) {
	random := rand.New(rand.NewPCG(*seed, 1))
	_, lateShare := s.shares()
	for i, place := range random.Perm(s.voters) {
		plan := simulation.Plan{
			Office: office, Place: place, Choices: voter.Choices{0: random.IntN(2)},
			Arrives:   time.Second + time.Duration(i)*arrivalGap,
			RoundTrip: time.Duration(float64(fastest) * math.Pow(float64(slowest/fastest), random.Float64())),
			Native:    place%2 == 0,
			Silent:    random.IntN(2) == 0,
			Returns:   v.Between(2*time.Second, 10*time.Second),
			Watch:     v.observe(random.Float64() < lateShare),
		}
		if !s.calm && i%400 == 150 {
			plan.Offence = shuffle.WrongVector
		}
		if !s.calm && i%200 == 99 {
			plan.RoundTrip = 1500 * time.Millisecond
		}
		v.AddVoter(plan)
	}
}

// observe keeps the truth about a voter, and makes a late one vanish once.
func (v *vote) observe(late bool) func(*simulation.Voter, voter.Progress) {
	var pending []voter.Token
	return func(who *simulation.Voter, p voter.Progress) {
		credential := who.Credential.Public()
		switch p.Stage {
		case voter.Mixing:
			for _, token := range pending {
				v.burnt[token.Key.Public()] = credential
			}
			if wallet, err := voter.ParseWallet(who.Wallet); err == nil {
				pending = wallet.Tokens
			}
			if v.late[credential] = late; late {
				late = false
				who.Vanish()
			}
		case voter.Deposited:
			v.owners[p.Ballot.Token] = credential
		}
	}
}

// flaky makes a voter drop out in place of a commit or a vector, now and then or for good.
func (v *vote) flaky(who *simulation.Voter, session simulation.Session, s setting) simulation.Session {
	dropout, _ := s.shares()
	return filtered{session, func(effects []voter.Effect) []voter.Effect {
		for i, e := range effects {
			if kind := sentKind(e); kind != protocol.KindCommit && kind != protocol.KindVector {
				continue
			}
			if who.Number < s.leavers {
				who.Done, who.Returns = true, 24*time.Hour
			} else if !v.Chance(dropout) {
				continue
			}
			// What comes before, such as saving the wallet, still happens.
			v.After(0, who.Vanish)
			return effects[:i]
		}
		return effects
	}}
}

// planFailovers stops a relay and the office's leader in turn, with a kill that
// closes their connections or a power cut that does not.
func (v *vote) planFailovers(arrivals time.Duration) {
	const gap = 2 * downTime
	v.outages = map[federation.ReplicaID][]time.Duration{}
	for i := 1; time.Duration(i)*gap < arrivals; i++ {
		v.After(time.Duration(i)*gap, func() {
			m := world.Pick(v.World, v.Offices[relayOffice])
			if i%2 == 0 {
				m = v.Leader(office)
			}
			if m != nil {
				world.Pick(v.World, []func(){m.Kill, m.CutPower})()
				v.outages[m.ID] = append(v.outages[m.ID], v.Now())
				v.After(downTime, m.Start)
			}
		})
	}
}

// relayFailed reports whether a batch's first relay was down at any time from
// its invitations to its last bundle.
func (v *vote) relayFailed(b *batch) bool {
	return slices.ContainsFunc(v.outages[v.Manifest.RelayOrder(office, b.run)[0]], func(at time.Duration) bool {
		return b.members[0].invited-downTime <= at && at <= b.ballots[0].last().at
	})
}

// source returns the office's public record.
func (v *vote) source() simulation.Node { return simulation.NodeOn(v.Offices[office][0]) }

func sentKind(e voter.Effect) protocol.Kind {
	if e.Action != voter.Send {
		return 0
	}
	kind, _ := protocol.Split(e.Data)
	return kind
}

// filtered is a session whose effects pass through a function.
type filtered struct {
	simulation.Session
	filter func([]voter.Effect) []voter.Effect
}

func (f filtered) Start(now time.Duration) []voter.Effect { return f.filter(f.Session.Start(now)) }
func (f filtered) Timer(now time.Duration) []voter.Effect { return f.filter(f.Session.Timer(now)) }

func (f filtered) Connected(now time.Duration, link voter.Link) []voter.Effect {
	return f.filter(f.Session.Connected(now, link))
}

func (f filtered) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	return f.filter(f.Session.Frame(now, link, frame))
}

func (f filtered) Closed(now time.Duration, link voter.Link, cause error) []voter.Effect {
	return f.filter(f.Session.Closed(now, link, cause))
}

// Without these, the other tests could pass on a vote in which nothing went wrong.
func TestTheVoteHasEveryKindOfTrouble(t *testing.T) {
	v := defended()
	o := defendedOffice()
	verdicts := must.Get(v.source().Verdicts())
	terms := map[uint64]bool{}
	var ballots, late, rebuilt, again int
	for _, b := range o.batches {
		terms[b.run.Term()] = true
		ballots, rebuilt, again = ballots+len(b.ballots), rebuilt+len(b.keys), again+int(truth(len(b.ballots[0].arrivals) > 1))
		for _, m := range b.members {
			late += int(truth(v.late[m.credential]))
		}
	}
	t.Logf("%d ballots in %d batches (%d came again from a spare) over %d terms; %d blames, %d rebuilt keys, %d burnt tokens, %d late voters",
		ballots, len(o.batches), again, len(terms), len(verdicts), rebuilt, len(v.burnt), late)
	if slices.Contains([]int{len(terms) - 1, len(verdicts), rebuilt, len(v.burnt), late}, 0) {
		t.Error("some kind of trouble is missing")
	}
}

func TestNoTokenComesApartFromItsBatch(t *testing.T) {
	o := defendedOffice()
	if i := slices.IndexFunc(o.batches, (*batch).split); i >= 0 || o.strays > 0 {
		t.Errorf("batch %d is split, or %d tokens came of runs that were not issued", i, o.strays)
	}
	if !slices.ContainsFunc(withListeners().officeView().batches, (*batch).split) {
		t.Error("no batch is split even without the defence")
	}
}
