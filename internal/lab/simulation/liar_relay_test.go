package simulation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
	"referendum/wire"
)

// These are the lies of a run's first relay.

// noFloor is so low that an office saves a deposited ballot which comes alone.
const noFloor = 2

// published counts a referendum's ballots in the sealed log, and returns the choice of the last.
func published(s *simulation.Simulation, referendum int) (ballots, choice int) {
	log := must.Get(simulation.NodeOn(s.Offices[leaf][0]).Log(referendum))
	for _, v := range s.Voters {
		if v.Wallet == nil {
			continue
		}
		for _, token := range must.Get(voter.ParseWallet(v.Wallet)).Tokens {
			if proof, found := log.Prove(token.Run, token.Key.Public()); found {
				ballots, choice = ballots+1, proof.Ballot.Choice
			}
		}
	}
	return ballots, choice
}

// expectingLies keeps the simulation from hearing of a withheld ballot, which it takes for a fault.
type expectingLies struct{ simulation.Session }

func (e expectingLies) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	return slices.DeleteFunc(e.Session.Frame(now, link, frame), func(e voter.Effect) bool {
		return e.Action == voter.Report && e.Progress.Stage == voter.Withheld
	})
}

// A pickyRelay confirms every deposit, and keeps only those of its victims.
type pickyRelay struct {
	simulation.Node
	fromVictim *bool // the frame in hand
	// stuffing takes the place of another voter's envelope.
	stuffing func() []protocol.Parcel
}

func (r pickyRelay) Frame(conn host.Conn, frame []byte) {
	if kind, body := protocol.Split(frame); kind == protocol.KindDeposit && !*r.fromVictim {
		deposit := must.Get(protocol.ParseDeposit(body))
		label := ohttp.LabelOf(deposit.Envelopes[0].Body)
		r.Node.Frame(conn, protocol.Deposit{Place: deposit.Place, Pass: deposit.Pass, Envelopes: r.stuffing()}.Frame())
		frame = protocol.Parcel{Body: label[:]}.Frame(protocol.KindClaim)
	}
	r.Node.Frame(conn, frame)
}

// A pickyVote is a batch of 40 whose relay keeps the deposits of the first few.
type pickyVote struct {
	*simulation.Simulation
	run      shuffle.RunID
	envelope []byte // of a victim
	stuffing func(*pickyVote) []byte
}

func newPickyVote(t *testing.T, victims int, stuffing func(*pickyVote) []byte) *pickyVote {
	p, fromVictim := &pickyVote{Simulation: newTown(t, 1, 40, 2*time.Minute), stuffing: stuffing}, false
	addHonest(p.Simulation, 40, time.Second, 2*time.Second)
	p.Tap(func(e world.Event) {
		fromVictim = e.Address < victims
		switch kind, body := protocol.Split(e.Body); {
		case e.Kind != world.FrameIn:
		case kind == protocol.KindWatch:
			p.run = must.Get(protocol.ParseWatch(body)).Run
		case kind == protocol.KindDeposit && fromVictim:
			p.envelope = must.Get(protocol.ParseDeposit(body)).Envelopes[0].Body
		}
	})
	p.WrapNode = func(_ federation.ReplicaID, _ host.Host, node simulation.Node) simulation.Node {
		return pickyRelay{node, &fromVictim, p.stuff}
	}
	p.WrapSession = func(_ *simulation.Voter, s simulation.Session) simulation.Session { return expectingLies{s} }
	return p
}

func (p *pickyVote) stuff() []protocol.Parcel {
	if envelope := p.stuffing(p); envelope != nil {
		return []protocol.Parcel{{Body: envelope}}
	}
	return nil
}

func nothing(*pickyVote) []byte { return nil }

func TestARelayCannotReadAChoiceByKeepingOneDeposit(t *testing.T) {
	t.Parallel()
	made := 0
	for name, stuffing := range map[string]func(*pickyVote) []byte{
		"alone":        nothing,
		"among copies": func(p *pickyVote) []byte { return p.envelope },
		"among made-up blanks": func(p *pickyVote) []byte {
			made++
			blank := ohttp.Request{Method: "POST", Path: protocol.PathBlank, Body: protocol.ProofQuery{Run: p.run, Token: [32]byte{byte(made)}}.Encode()}
			envelope, _, err := ohttp.Seal(p.Manifest.Offices[leaf].Gateway, blank, protocol.RequestPadding)
			return must.Get(envelope, err)
		},
	} {
		for floor, want := range map[int]int{townMixing.Floor: 0, noFloor: 1} {
			p := newPickyVote(t, 1, stuffing)
			p.Manifest.Mixing.Floor = floor
			p.Run(130 * time.Second)
			if ballots, _ := published(p.Simulation, 0); ballots != want || p.Err() != nil {
				t.Errorf("%s, with a floor of %d: the sealed log has %d ballots; %v", name, floor, ballots, p.Err())
			}
		}
	}
}

// The relay puts the envelopes of an earlier batch in the place of all but the last voter's.
func TestARelayCannotMakeACrowdOfAnotherBatch(t *testing.T) {
	t.Parallel()
	for floor, want := range map[int]int{townMixing.Floor: 40, noFloor: 41} {
		s, kept := newTown(t, 1, 200, 2*time.Minute), false
		s.Manifest.Mixing.Floor, s.Manifest.Mixing.Batch = floor, 40
		addHonest(s, 40, time.Second, 2*time.Second)
		addHonest(s, 40, 30*time.Second, 31*time.Second)
		var earlier [][]protocol.Parcel
		s.Tap(func(e world.Event) {
			kept = e.Address < 40 || e.Address == 79
			if kind, body := protocol.Split(e.Body); e.Kind == world.FrameIn && kind == protocol.KindDeposit && e.Address < 40 {
				earlier = append(earlier, must.Get(protocol.ParseDeposit(slices.Clone(body))).Envelopes)
			}
		})
		replay := func() (next []protocol.Parcel) {
			next, earlier = earlier[0], earlier[1:]
			return next
		}
		s.WrapNode = func(_ federation.ReplicaID, _ host.Host, node simulation.Node) simulation.Node {
			return pickyRelay{node, &kept, replay}
		}
		s.WrapSession = func(_ *simulation.Voter, s simulation.Session) simulation.Session { return expectingLies{s} }
		s.Run(130 * time.Second)
		if ballots, _ := published(s, 0); ballots != want || s.Err() != nil {
			t.Errorf("with a floor of %d, the sealed log has %d ballots; %v", floor, ballots, s.Err())
		}
	}
}

func TestARelayMustKeepHalfAFloorOfDeposits(t *testing.T) {
	t.Parallel()
	half := townMixing.Floor / 2
	for victims, want := range map[int]int{half - 1: 0, half: half} {
		p := newPickyVote(t, victims, nothing)
		p.Run(130 * time.Second)
		if ballots, _ := published(p.Simulation, 0); ballots != want {
			t.Errorf("of %d deposits, the sealed log has %d", victims, ballots)
		}
	}
}

// visitTwice has a batch vote, and all who are told that their ballots are withheld
// come back. It returns how many did, and how many ballots the office then seals.
// Each of those must have its receipt, and every other voter must know that it has none.
func visitTwice(t *testing.T, s *simulation.Simulation) (withheld, sealed int) {
	t.Helper()
	s.Run(60 * time.Second)
	for _, v := range slices.Clone(s.Voters) {
		if v.Done && errors.Is(v.Results[0].Err, voter.ErrWithheld) {
			withheld++
			s.AddVoter(v.Plan).Wallet = v.Wallet
		}
	}
	s.Run(90 * time.Second)
	if i := slices.IndexFunc(s.Voters, func(v *simulation.Voter) bool { return !v.Done }); i >= 0 || s.Err() != nil {
		t.Fatalf("voter %d has no answer; %v", i, s.Err())
	}
	saved, sealed := 0, int(s.Seal(leaf, 0).Ballots())
	for _, v := range s.Voters {
		if result := v.Results[0]; result.State == voter.Saved {
			saved++
		} else if result.State != voter.NotKnown || !errors.Is(result.Err, voter.ErrWithheld) {
			t.Errorf("voter %d was told %+v", v.Number, result)
		}
	}
	if saved != sealed {
		t.Errorf("%d receipts for %d ballots", saved, sealed)
	}
	return withheld, sealed
}

// A garblingRelay changes the deposits of all but its victims, and leaves their labels.
type garblingRelay struct {
	simulation.Node
	fromVictim *bool
}

func (r garblingRelay) Frame(conn host.Conn, frame []byte) {
	if kind, _ := protocol.Split(frame); kind == protocol.KindDeposit && !*r.fromVictim {
		frame = slices.Clone(frame)
		frame[len(frame)-1]++
	}
	r.Node.Frame(conn, frame)
}

func newGarbledVote(t *testing.T, victims int) *simulation.Simulation {
	s, fromVictim := newPickyVote(t, victims, nothing).Simulation, false
	s.Tap(func(e world.Event) { fromVictim = e.Address < victims })
	s.WrapNode = func(_ federation.ReplicaID, _ host.Host, node simulation.Node) simulation.Node {
		return garblingRelay{node, &fromVictim}
	}
	return s
}

// If the relay has left no crowd, a second visit must not put one ballot in the log either.
func TestWithheldBallotsAreSavedOnTheNextVisitIfACrowdIs(t *testing.T) {
	t.Parallel()
	for kept, want := range map[int][2]int{1: {40, 0}, townMixing.Floor / 2: {25, 40}} {
		for name, s := range map[string]*simulation.Simulation{"dropped": newPickyVote(t, kept, nothing).Simulation, "garbled": newGarbledVote(t, kept)} {
			if withheld, sealed := visitTwice(t, s); [2]int{withheld, sealed} != want {
				t.Errorf("all but %d %s: %d withheld and %d sealed, want %v", kept, name, withheld, sealed, want)
			}
		}
	}
}

// spoilSpare has the first relay that is asked for a spare answer with what junk
// returns. It then drops the deposits.
func spoilSpare(s *simulation.Simulation, junk func(relay federation.ReplicaID, request protocol.Dispatch) []byte) {
	lied := false
	s.WrapSession = func(_ *simulation.Voter, s simulation.Session) simulation.Session { return expectingLies{s} }
	s.WrapNode = func(id federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		return peerFilter{node, func(from federation.ReplicaID, d protocol.Dispatch) bool {
			if d.Topic != protocol.TopicPack || lied {
				return true
			}
			lied = true
			h.Send(from, host.KindToOffice, protocol.Dispatch{Topic: protocol.TopicPacked, Run: d.Run, Items: packed(junk(id, d))}.Encode())
			return false
		}}
	}
}

// A peerFilter passes on to a relay only the dispatches that pass says.
type peerFilter struct {
	simulation.Node
	pass func(from federation.ReplicaID, d protocol.Dispatch) bool
}

func (f peerFilter) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if d, err := protocol.ParseDispatch(body); err != nil || kind != host.KindToRelay || f.pass(from, d) {
		f.Node.Peer(from, kind, body)
	}
}

func TestARelaysUnsignedSpareCostsOnlyARerun(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 40, 2*time.Minute)
	voters := addHonest(s, 40, time.Second, 2*time.Second)
	spoilSpare(s, func(federation.ReplicaID, protocol.Dispatch) []byte { return make([]byte, 1000) })
	expectSaved(t, s, voters)
}

func TestVotersAreToldOfAnUnreadableSpare(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 40, 2*time.Minute)
	addHonest(s, 40, time.Second, 2*time.Second)
	spoilSpare(s, func(relay federation.ReplicaID, d protocol.Dispatch) []byte {
		members := shuffle.ReadPlaces(wire.NewReader(d.Items[0]))
		return protocol.SignSpare(s.Manifest, &s.Federation.Secrets[relay.Office][relay.Replica].Key, d.Run, members, []byte("junk"))
	})
	if withheld, sealed := visitTwice(t, s); withheld != 40 || sealed != 0 {
		t.Errorf("%d were told, and %d sealed", withheld, sealed)
	}
}

// A laneKeeper passes on the first referendum, and says that the second is withheld.
type laneKeeper struct {
	simulation.Node
	h     host.Host
	first *host.Host
}

func (r laneKeeper) Frame(conn host.Conn, frame []byte) {
	if kind, body := protocol.Split(frame); kind == protocol.KindDeposit {
		d := must.Get(protocol.ParseDeposit(body))
		label := ohttp.LabelOf(d.Envelopes[1].Body)
		d.Envelopes, *r.first = d.Envelopes[:1], r.h
		r.Node.Frame(conn, d.Frame())
		frame = protocol.Parcel{ID: 1, Body: label[:]}.Frame(protocol.KindClaim)
	}
	r.Node.Frame(conn, frame)
}

func TestARelayCannotMakeACrowdOfTheBlanksThatItKnows(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSimulation(t, simulation.Config{Seed: seed, Federation: newFederation(seed, 3, 24, 0, 1, 3*time.Minute, 3*time.Minute)})
		voters := slices.Clone(addHonest(s, 24, time.Second, 2*time.Second))
		for _, v := range voters[15:] { // 15 of 24 choose in the second referendum
			delete(v.Choices, 1)
		}
		var relay host.Host
		var run shuffle.RunID
		kept, cameBack := map[int][]byte{}, map[int]bool{} // by address; all that the relay itself sees
		s.Tap(func(e world.Event) {
			switch kind, body := protocol.Split(slices.Clone(e.Body)); {
			case e.Kind != world.FrameIn:
			case kind == protocol.KindWatch:
				run = must.Get(protocol.ParseWatch(body)).Run
			case kind == protocol.KindDeposit:
				kept[e.Address] = must.Get(protocol.ParseDeposit(body)).Envelopes[1].Body
			case kind == protocol.KindEnvelope && e.Machine == s.Manifest.RelayOrder(leaf, run)[0]:
				cameBack[s.Voters[e.Address].Place] = true // the same device
			}
		})
		s.WrapNode = func(_ federation.ReplicaID, h host.Host, n simulation.Node) simulation.Node {
			return laneKeeper{n, h, &relay}
		}
		s.WrapSession = func(_ *simulation.Voter, s simulation.Session) simulation.Session { return expectingLies{s} }
		s.Run(30 * time.Second)
		for _, v := range voters {
			if slices.ContainsFunc(v.Results, func(r voter.Result) bool { return errors.Is(r.Err, voter.ErrWithheld) }) {
				s.AddVoter(v.Plan).Wallet = v.Wallet
			}
		}
		s.Run(60 * time.Second)
		items := [][]byte{kept[0]}
		for address := range 24 {
			if !cameBack[address] {
				items = append(items, kept[address])
			}
		}
		relay.After(0, func() {
			relay.Send(federation.ReplicaID{Office: leaf}, host.KindToOffice, protocol.Dispatch{Topic: protocol.TopicBundle, Run: run, Bundle: 1 << 40, Items: items}.Encode())
		})
		s.Run(100 * time.Second)
		if sealed := s.Seal(leaf, 1).Ballots(); sealed == 1 || len(items) < s.Manifest.Mixing.Floor/2 || s.Err() != nil {
			t.Errorf("seed %d: of a bundle of %d, %d ballots are sealed; %v", seed, len(items), sealed, s.Err())
		}
	}
}
