package unlinkability

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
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
	office = 0
	// The first referendum has three options, and the second nine.
	rail, name = 0, 1

	downTime         = 2 * time.Second // of a replica that fails
	arrivalGap       = 20 * time.Millisecond
	fastest, slowest = 20 * time.Millisecond, 200 * time.Millisecond
)

// A setting describes a vote. Only a control wraps anything.
type setting struct {
	voters   int
	seed     uint64        // added to the flag's
	closes   time.Duration // default: a minute after the last voter comes
	floor    int           // overrides the manifest's
	calm     bool          // no jammer, slow line or failover
	steady   bool          // nobody drops out or leaves
	unfilled bool          // no floor of other residents lodges first

	spec       func(*federationtest.Spec)
	plan       func(*vote, int, *simulation.Plan) // may change the plan of each voter, by its turn
	wrapOffice func(*vote, simulation.Node) simulation.Node
	wrapVoter  func(*vote, *simulation.Voter, simulation.Session) simulation.Session
}

// A vote is a simulation, with what each party saw and the truth.
type vote struct {
	*simulation.Simulation
	atOffice, atRelays []world.Event
	// runSecrets holds the secret of each run key. Only the relays have them.
	runSecrets map[sig.ExchangeKey]*sig.Exchange

	owners map[sig.PublicKey]sig.PublicKey // the credential behind each token
	left   map[sig.PublicKey]bool          // credentials that left after their answer
	// burnt holds each token that was in a run which did not issue it, with its
	// owner. That is more than all blames and late answers tell the office.
	burnt map[sig.PublicKey]sig.PublicKey

	officeView func() *officeView // once the vote is over
}

// defended is the vote with every defence on.
var defended = sync.OnceValue(func() *vote { return hold(setting{voters: *voters}) })

func hold(s setting) *vote {
	v := newVote(s)
	if !s.calm {
		v.planFailovers(time.Duration(s.voters) * arrivalGap)
	}
	return v.finish()
}

func (v *vote) finish() *vote { return must.Get(v, v.Finish(3*time.Minute)) }

// newVote sets up a vote whose voters are yet to come.
func newVote(s setting) *vote {
	if s.closes == 0 {
		s.closes = (time.Duration(s.voters) * arrivalGap).Round(time.Second) + time.Minute
	}
	spec := federationtest.Flat(s.voters, 40, 40)
	spec.Seed, spec.Mixing = *seed+s.seed, federation.DefaultMixing()
	spec.Mixing.Overtime, spec.Mixing.Floor = time.Minute, cmp.Or(s.floor, spec.Mixing.Floor)
	if !s.unfilled {
		spec.Offices[office].Voters += spec.Mixing.Floor
	}
	town, closes := spec.Offices[office].ID, federationtest.Opens.Add(s.closes)
	spec.Referenda = []federation.DraftReferendum{
		{ID: "rail", Question: "Rail?", District: town, Closes: closes},
		{ID: "name", Question: "Its name?", District: town, Closes: closes, Options: strings.Split("abcdefghi", "")},
	}
	if s.spec != nil {
		s.spec(&spec)
	}
	v := &vote{
		runSecrets: map[sig.ExchangeKey]*sig.Exchange{},
		owners:     map[sig.PublicKey]sig.PublicKey{}, left: map[sig.PublicKey]bool{}, burnt: map[sig.PublicKey]sig.PublicKey{},
	}
	v.officeView = sync.OnceValue(v.readOffice)
	v.Simulation = simulation.New(simulation.Config{
		Seed: spec.Seed, Federation: federationtest.New(spec),
		WrapNode: func(id federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
			switch {
			case v.isRelay(id):
				return hoarder{node, h, v}
			case id.Office == office && s.wrapOffice != nil:
				return s.wrapOffice(v, node)
			}
			return node
		},
		WrapSession: func(who *simulation.Voter, session simulation.Session) simulation.Session {
			if s.wrapVoter != nil {
				return s.wrapVoter(v, who, session)
			}
			return session
		},
	})
	v.Logs = true
	v.Tap(func(e world.Event) {
		if e.Machine.Office == office {
			v.atOffice = append(v.atOffice, e)
		} else if v.isRelay(e.Machine) {
			v.atRelays = append(v.atRelays, e)
		}
	})
	if !s.unfilled {
		v.FillPool(office, 0, time.Second)
	}
	v.invite(s)
	return v
}

func (v *vote) isRelay(id federation.ReplicaID) bool {
	return slices.Contains(v.Manifest.Offices[office].Relays, id)
}

// A hoarder is a relay that keeps the secrets which it should erase. It reads them
// from a copy of its source of randomness, just before it draws them.
type hoarder struct {
	simulation.Node
	host host.Host
	vote *vote
}

func (r hoarder) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if d, _ := protocol.ParseDispatch(body); from.Office == office && kind == host.KindToRelay && d.Topic == protocol.TopicAskKey {
		same := *r.host.Rand().(*rand.ChaCha8)
		key := sig.NewExchange(sig.Random(&same))
		r.vote.runSecrets[key.Public] = &key
	}
	r.Node.Peer(from, kind, body)
}

// invite draws everything about a voter independently of all else.
func (v *vote) invite(s setting) {
	random := rand.New(rand.NewPCG(v.Seed, 1))
	for i, place := range random.Perm(s.voters) {
		plan := simulation.Plan{
			Office: office, Place: place, Choices: voter.Choices{rail: random.IntN(2), name: random.IntN(9)},
			Arrives:   time.Second + time.Duration(i)*arrivalGap,
			RoundTrip: time.Duration(float64(fastest) * math.Pow(float64(slowest/fastest), random.Float64())),
			Silent:    random.IntN(2) == 0,
			Returns:   v.Between(2*time.Second, 10*time.Second),
			Watch:     v.observe(!s.steady && random.Float64() < 0.08),
		}
		if !s.steady {
			plan.Dropout = 0.02
		}
		if !s.calm && i%200 == 50 {
			plan.Offence = []shuffle.Offence{shuffle.WrongVector, shuffle.WrongCommitment, cheat.SpoiltDeposit}[i/200%3]
		}
		if !s.calm && i%200 == 99 {
			plan.RoundTrip = 1500 * time.Millisecond
		}
		if s.plan != nil {
			s.plan(v, i, &plan)
		}
		v.AddVoter(plan)
	}
}

// observe keeps the truth about a voter, and makes one that leaves do so once.
func (v *vote) observe(leaves bool) func(*simulation.Voter, voter.Progress) {
	var pending []sig.PublicKey
	return func(who *simulation.Voter, p voter.Progress) {
		credential := who.Credential.Public()
		switch p.Stage {
		case voter.Deposited:
			v.owners[p.Ballot.Token], pending = credential, append(pending, p.Ballot.Token)
		case voter.LeftOut, voter.Voided:
			for _, token := range pending {
				v.burnt[token] = credential
			}
		case voter.Issued:
			pending = nil
		case voter.Mixing:
			if leaves {
				v.left[credential], leaves = true, false
				who.Vanish()
			}
		}
	}
}

// planFailovers stops a relay and the office's leader in turn, with a kill that
// closes their connections or a power cut that does not.
func (v *vote) planFailovers(arrivals time.Duration) {
	const gap = 2 * downTime
	for i := 1; time.Duration(i)*gap < arrivals; i++ {
		v.After(time.Duration(i)*gap, func() {
			m := v.machine(world.Pick(v.World, v.Manifest.Offices[office].Relays))
			if i%2 == 0 {
				m = v.Leader(office)
			}
			if m != nil {
				world.Pick(v.World, []func(){m.Kill, m.CutPower})()
				v.After(downTime, m.Start)
			}
		})
	}
}

func (v *vote) machine(id federation.ReplicaID) *world.Machine {
	return v.Offices[id.Office][id.Replica]
}

// source returns the office's public record.
func (v *vote) source() simulation.Node { return simulation.NodeOn(v.Offices[office][0]) }

// Without these, the other tests could pass on a vote in which nothing went wrong.
func TestTheVoteHasEveryKindOfTrouble(t *testing.T) {
	v := defended()
	o, terms := v.officeView(), map[uint64]bool{}
	var ballots, missing, left int
	for _, b := range o.issued() {
		terms[b.run.Term()] = true
		ballots, missing = ballots+len(b.ballots), missing+b.size-len(b.members)
		for _, m := range b.members {
			left += int(truth(v.left[m.credential]))
		}
	}
	blames, voids := len(must.Get(v.source().Verdicts())), o.voids
	t.Logf("%d ballots in %d batches over %d terms; %d blames, %d voids, %d empty places, %d burnt tokens, %d ballots of voters who left",
		ballots, len(o.batches), len(terms), blames, voids, missing, len(v.burnt), left)
	if slices.Contains([]int{len(terms) - 1, blames, voids, missing, len(v.burnt), left}, 0) {
		t.Error("some kind of trouble is missing")
	}
	if sealed := v.Seal(office, rail).Joint() + v.Seal(office, name).Joint(); uint64(ballots) != sealed {
		t.Errorf("the analyses see %d ballots, and the seals have %d", ballots, sealed)
	}
}
