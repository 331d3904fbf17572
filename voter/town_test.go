package voter_test

import (
	"bytes"
	"slices"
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

const (
	home  = 0
	batch = 30

	rail, park, later = 0, 1, 2 // the referenda; the last opens after the others close
	yes, no           = 0, 1

	closes    = 10 * time.Minute
	roundTrip = 50 * time.Millisecond
)

var lanvale = lanvaleUnder(federation.Version)

func lanvaleUnder(version int) *federationtest.Federation {
	return federationtest.New(lanvaleSpec(version))
}

func lanvaleSpec(version int) federationtest.Spec {
	spec := federationtest.Flat(400, 1, 1, 1)
	spec.Version = version
	spec.Mixing = federation.Mixing{Batch: batch, Floor: federation.MinFloor, Patience: 10 * time.Second, LastCall: time.Minute}
	opens := federationtest.Opens
	spec.Referenda = []federation.DraftReferendum{
		{ID: "rail", Question: "Rail?", Opens: opens, Closes: opens.Add(closes)},
		{ID: "park", Question: "Park?", Opens: opens, Closes: opens.Add(closes)},
		{ID: "later", Question: "Later?", Opens: opens.Add(2 * closes), Closes: opens.Add(3 * closes)},
	}
	return spec
}

// A town is real offices and voters in simulated time. Every effect of every
// voter in it is held against the client's defences.
type town struct {
	*simulation.Simulation
	t    *testing.T
	used int // credentials
	// tamper may change each frame that a voter gets, and cut may end a voter's
	// visit before an effect.
	tamper func(*simulation.Voter, []byte) []byte
	cut    func(*simulation.Voter, voter.Effect) bool
	seen   map[*simulation.Voter][]voter.Progress

	// drawn holds every token, pad key and deposit's key that any voter has used.
	drawn map[[32]byte]bool
}

// newTown returns one whose pools have reached the floor, so that a crowd shuffles. Its test must have a run.
func newTown(t *testing.T) *town {
	w := newVillage(t)
	w.FillPool(home, 0, 0)
	w.Run(time.Second)
	for _, v := range w.Fillers {
		v.Quit() // or it would keep coming back for the question that opens later
	}
	t.Cleanup(func() {
		if !w.HadRun() {
			t.Error("no voter has answered a run")
		}
	})
	return w
}

// newVillage returns one in which nobody has voted.
func newVillage(t *testing.T) *town { return newVillageOf(t, lanvale) }

func newVillageOf(t *testing.T, vote *federationtest.Federation) *town {
	w := &town{t: t, seen: map[*simulation.Voter][]voter.Progress{}, drawn: map[[32]byte]bool{}}
	w.Simulation = simulation.New(simulation.Config{Seed: 1, Federation: vote, WrapSession: func(v *simulation.Voter, s simulation.Session) simulation.Session {
		return &watched{Session: s, town: w, voter: v}
	}})
	w.Run(2 * time.Second)
	return w
}

// vanish is the progress by which a cut reaches the simulation's voter.
const vanish voter.Stage = 255

// add adds a resident who has not come yet, with a plan that change may alter.
func (w *town) add(change func(*simulation.Plan)) *simulation.Voter {
	plan := simulation.Plan{Office: home, Place: w.used, RoundTrip: roundTrip, Returns: time.Second, Choices: voter.Choices{rail: yes, park: no}}
	w.used++
	if change != nil {
		change(&plan)
	}
	watch := plan.Watch
	plan.Watch = func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == vanish {
			v.Vanish()
			return
		}
		w.seen[v] = append(w.seen[v], p)
		if watch != nil {
			watch(v, p)
		}
	}
	return w.AddVoter(plan)
}

// again brings a voter back with their wallet.
func (w *town) again(v *simulation.Voter, choices voter.Choices) *simulation.Voter {
	back := w.add(func(p *simulation.Plan) { p.Place, p.Choices = v.Place, choices })
	back.Wallet = v.Wallet
	return back
}

func (w *town) fill() {
	waiting := 0
	for _, v := range w.Voters {
		if !v.Done {
			waiting++
		}
	}
	for range batch - waiting {
		w.add(nil)
	}
}

// serve tops up the queue with neighbours until the given voters are done, and
// returns how long that took.
func (w *town) serve(voters ...*simulation.Voter) time.Duration {
	w.t.Helper()
	start := w.Now()
	done := func() bool { return !slices.ContainsFunc(voters, func(v *simulation.Voter) bool { return !v.Done }) }
	for w.fill(); !w.RunUntil(5*time.Second, done); w.add(nil) {
		if w.fill(); w.Now()-start > 2*time.Minute {
			w.t.Fatal("the voters are still waiting: ", w.Err())
		}
	}
	if err := w.Err(); err != nil {
		w.t.Fatal(err)
	}
	return w.Now() - start
}

// onAnswer calls then just after a relay has sent a dispatch of some topic.
func (w *town) onAnswer(topic protocol.Topic, then func()) {
	w.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindToOffice && must.Get(protocol.ParseDispatch(e.Body)).Topic == topic {
			w.After(0, then)
		}
	})
}

func sends(e voter.Effect, kind protocol.Kind) bool {
	return e.Action == voter.Send && protocol.Kind(e.Data[0]) == kind
}

func (w *town) wantSaved(voters ...*simulation.Voter) {
	w.t.Helper()
	for _, v := range voters {
		for referendum := range v.Choices {
			if result := resultOf(v, referendum); result.State != voter.Saved || must.Get(result.Receipt.Choice(w.Manifest)) != result.Choice {
				w.t.Errorf("voter %d: %+v", v.Number, result)
			}
		}
	}
}

func resultOf(v *simulation.Voter, referendum int) voter.Result {
	return v.Results[slices.IndexFunc(v.Results, func(r voter.Result) bool { return r.Referendum == referendum })]
}

func (w *town) count(v *simulation.Voter, stage voter.Stage) (n int) {
	for _, p := range w.seen[v] {
		if p.Stage == stage {
			n++
		}
	}
	return n
}

type watched struct {
	simulation.Session
	town      *town
	voter     *simulation.Voter
	saved     []byte
	deposited []sig.PublicKey // the tokens of the answer that is about to go
}

func (s *watched) Start(now time.Duration) []voter.Effect {
	s.saved = s.voter.Wallet
	return s.pass(s.Session.Start(now))
}

func (s *watched) Connected(now time.Duration, link voter.Link) []voter.Effect {
	return s.pass(s.Session.Connected(now, link))
}

func (s *watched) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	if s.town.tamper != nil {
		frame = s.town.tamper(s.voter, frame)
	}
	return s.pass(s.Session.Frame(now, link, frame))
}

func (s *watched) Closed(now time.Duration, link voter.Link, cause error) []voter.Effect {
	return s.pass(s.Session.Closed(now, link, cause))
}

func (s *watched) Timer(now time.Duration) []voter.Effect { return s.pass(s.Session.Timer(now)) }

func (s *watched) pass(effects []voter.Effect) []voter.Effect {
	for i, e := range effects {
		if s.town.cut != nil && s.town.cut(s.voter, e) {
			return append(effects[:i], voter.Effect{Action: voter.Report, Progress: &voter.Progress{Stage: vanish}})
		}
		switch e.Action {
		case voter.Save:
			s.saved = e.Data
		case voter.Dial:
			s.require(e.To.Office == home, "connects to another office")
			s.checkSend(e)
		case voter.Send:
			s.checkSend(e)
		case voter.Report:
			if e.Progress.Stage == voter.Deposited {
				s.requireFresh(e.Progress.Ballot.Token, "a token")
				s.deposited = append(s.deposited, e.Progress.Ballot.Token)
			}
		}
	}
	if s.Done() { // a driver's timer may cross with the last frame
		s.require(len(s.Session.Timer(s.town.Now()+time.Minute)) == 0, "acts after its visit")
	}
	return effects
}

// wallet is what would be on the disk after a crash at this moment.
func (s *watched) wallet() *voter.Wallet {
	if len(s.saved) == 0 {
		return new(voter.Wallet)
	}
	return must.Get(voter.ParseWallet(s.saved))
}

func (s *watched) require(holds bool, fault string) {
	if !holds {
		s.town.t.Errorf("voter %d %s", s.voter.Number, fault)
	}
}

func (s *watched) requireFresh(key [32]byte, what string) {
	s.require(!s.town.drawn[key], "uses "+what+" twice")
	s.town.drawn[key] = true
}

func (s *watched) checkSend(e voter.Effect) {
	w := s.wallet()
	tokens := slices.Concat(w.Tokens, w.Others)
	for _, t := range tokens {
		s.require(!bytes.Contains(e.Data, t.Token[:]) && (t.Secret == nil || !bytes.Contains(e.Data, t.Secret.Seed[:])), "shows a token or its secret")
	}
	switch kind, body := protocol.Split(e.Data); kind {
	case protocol.KindJoin:
		run, unsettled := w.Unsettled()
		join := must.Get(protocol.ParseJoin(body))
		s.require(!unsettled || join.Unsure && join.Term == run.Term(), "does not ask how its run ended")
	case protocol.KindLodgements:
		for _, sent := range must.Get(protocol.ParseLodgements(body)).Each {
			i := slices.IndexFunc(w.Lodgements, func(g voter.Lodgement) bool { return g.Stub == sent.Deposit.Stub() })
			s.require(i >= 0, "lodges before saving its lodgement")
			s.require(i < 0 || !s.town.drawn[w.Lodgements[i].Secret.Token()], "lodges the token of a run")
		}
	case protocol.KindAnswer:
		sent := must.Get(protocol.ParseAnswer(body))
		for _, token := range s.deposited {
			noted := func(t voter.Token) bool { return t.Token == token && t.Run != shuffle.RunID{} }
			s.require(slices.ContainsFunc(w.Tokens, noted), "answers before saving its tokens and their run")
		}
		s.require(len(s.deposited) > 0, "answers with no ballot")
		if s.deposited = nil; sent.Next != nil {
			s.requireFresh(sent.Next.Pad, "a pad key")
			s.requireFresh(sent.Next.Promise, "a promise")
		}
		s.requireFresh([32]byte(sent.Body[32+2+4:]), "a commitment")
		s.requireFresh([32]byte(must.Get(shuffle.ParseAnswer(sent.Body)).Deposit), "a deposit's key")
	}
}
