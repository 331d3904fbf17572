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
	"referendum/internal/server/ohttp"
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
	spec := federationtest.Flat(400, 1, 1, 1)
	spec.Version = version
	spec.Mixing = federation.Mixing{Batch: batch, Floor: federation.MinFloor, Patience: 10 * time.Second, LastCall: time.Minute}
	opens := federationtest.Opens
	spec.Referenda = []federation.DraftReferendum{
		{ID: "rail", Question: "Rail?", Opens: opens, Closes: opens.Add(closes)},
		{ID: "park", Question: "Park?", Opens: opens, Closes: opens.Add(closes)},
		{ID: "later", Question: "Later?", Opens: opens.Add(2 * closes), Closes: opens.Add(3 * closes)},
	}
	return federationtest.New(spec)
}

// A town is real offices and voters in simulated time. Every effect of every
// voter in it is held against the client's defences.
type town struct {
	*simulation.Simulation
	t    *testing.T
	used int // credentials
	// relayFault excuses voters from starting at the first relay.
	relayFault bool
	// relayLies keeps the simulation from hearing of a withheld ballot, which it takes for a fault.
	relayLies bool
	// tamper may change each frame that a voter gets, and cut may end a voter's
	// visit before an effect.
	tamper func(*simulation.Voter, []byte) []byte
	cut    func(*simulation.Voter, voter.Effect) bool
	seen   map[*simulation.Voter][]voter.Progress

	envelopeKeys map[string]bool
	deposits     map[sig.PublicKey]bool // the tokens whose ballots have been deposited
}

func newTown(t *testing.T) *town { return townOf(t, lanvale) }

func townOf(t *testing.T, f *federationtest.Federation) *town {
	w := &town{t: t, seen: map[*simulation.Voter][]voter.Progress{}, envelopeKeys: map[string]bool{}, deposits: map[sig.PublicKey]bool{}}
	w.Simulation = simulation.New(simulation.Config{Seed: 1, Federation: f, WrapSession: func(v *simulation.Voter, s simulation.Session) simulation.Session {
		return &watched{Session: s, town: w, voter: v, legs: map[voter.Link]voter.Effect{}}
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

// onBundle calls then just after a relay has sent a run's ballots.
func (w *town) onBundle(then func(shuffle.RunID)) {
	w.Tap(func(e world.Event) {
		if e.Kind != world.Sent || e.Message != host.KindToOffice {
			return
		}
		if d := must.Get(protocol.ParseDispatch(e.Body)); d.Topic == protocol.TopicBundle {
			w.After(0, func() { then(d.Run) })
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
			if result := resultOf(v, referendum); result.State != voter.Saved || result.Receipt.Cast.Choice != result.Choice {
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

// stages lists what a voter has been through.
func (w *town) stages(v *simulation.Voter) (stages []voter.Stage) {
	for _, p := range w.seen[v] {
		stages = append(stages, p.Stage)
	}
	return stages
}

type watched struct {
	simulation.Session
	town  *town
	voter *simulation.Voter
	legs  map[voter.Link]voter.Effect // the dials of the open links
	saved []byte
	cast  bool          // it has tokens, or has sent a ballot
	run   shuffle.RunID // last watched

	invited time.Duration
	deposit []byte     // for that run
	held    voter.Link // on which the relay has confirmed it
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
	if kind, _ := protocol.Split(frame); kind == protocol.KindHeld {
		s.held = link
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
		case voter.Close:
			delete(s.legs, e.Link)
		case voter.Dial:
			s.legs[e.Link] = e
			s.checkDial(e)
		case voter.Send:
			s.checkSend(e)
		case voter.Report:
			s.checkReport(e.Progress)
		}
	}
	if s.Done() { // a driver's timer may cross with the last frame
		s.require(len(s.Session.Timer(s.town.Now()+time.Minute)) == 0, "acts after its visit")
	}
	if s.cast {
		for _, dial := range s.legs {
			s.require(dial.Leg != protocol.Named, "stays connected by name with its tokens (leak 4)")
		}
	}
	return slices.DeleteFunc(effects, func(e voter.Effect) bool {
		return s.town.relayLies && e.Action == voter.Report && e.Progress.Stage == voter.Withheld
	})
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

func (s *watched) checkDial(e voter.Effect) {
	s.require((e.To.Office == home) == (e.Leg == protocol.Named), "takes the wrong leg to its office (leak 1)")
	if e.Leg == protocol.Named {
		s.require(len(s.wallet().Member) == 0 && !s.cast, "comes by name without knowing that it was left out (leak 5)")
	}
}

func (s *watched) checkReport(p *voter.Progress) {
	switch p.Stage {
	case voter.Invited:
		s.invited = s.town.Now()
	case voter.Issued:
		s.cast = true
	case voter.Deposited:
		s.town.deposits[p.Ballot.Token] = true
	case voter.Withheld:
		for _, t := range s.wallet().Tokens {
			delete(s.town.deposits, t.Key.Public())
		}
	case voter.Cast:
		s.require(!s.town.deposits[p.Ballot.Token], "sends a ballot that it has deposited")
	}
}

func (s *watched) checkSend(e voter.Effect) {
	unissued := func(t voter.Token) bool { return !t.Issued }
	kind, body := protocol.Split(e.Data)
	if s.legs[e.Link].Leg == protocol.Named && kind != protocol.KindVector {
		s.require(len(s.wallet().Member) == 0, "speaks by name without knowing how its run ended (leak 4)")
	}
	switch kind {
	case protocol.KindWatch:
		run := must.Get(protocol.ParseWatch(body)).Run
		if s.held = 0; run != s.run {
			s.run, s.deposit = run, nil
			s.require(s.town.relayFault || s.atFirstRelay(e), "picks a relay of its own (leak 2)")
		}
	case protocol.KindDeposit:
		s.checkDeposit(e)
	case protocol.KindVector:
		w := s.wallet()
		s.require(len(w.Member) > 0 && slices.ContainsFunc(w.Tokens, unissued), "sends a vector before saving its tokens")
		_, open := s.legs[s.held]
		s.require(open, "sends a vector before the relay holds its ballots")
	case protocol.KindShares:
		s.require(e.Link == s.held, "gives shares to a relay that does not hold its ballots")
	case protocol.KindOpening:
		s.require(e.Link == s.held, "opens its keys to a relay that does not hold its ballots")
		s.require(!slices.ContainsFunc(s.wallet().Tokens, unissued), "opens its keys before burning its tokens (leak 6)")
	case protocol.KindEnvelope:
		s.cast = true
		s.checkEnvelope(body[1:])
		s.require(len(s.wallet().Member) == 0, "casts while it could still be made to open its keys (leak 6)")
	}
}

func (s *watched) atFirstRelay(e voter.Effect) bool {
	return s.legs[e.Link].To == s.town.Manifest.RelayOrder(home, s.run)[0]
}

func (s *watched) checkDeposit(e voter.Effect) {
	s.require(s.atFirstRelay(e), "deposits at a relay of its own (leak 2)")
	d := must.Get(protocol.ParseDeposit(e.Data[1:]))
	s.require(d.Since == (s.town.Now()-s.invited).Truncate(time.Millisecond), "misstates the time since its invitation")
	if d.Since = 0; s.deposit != nil {
		s.require(bytes.Equal(s.deposit, d.Frame()), "makes two deposits for one run")
		return
	}
	s.deposit = d.Frame()
	for _, p := range d.Envelopes {
		s.checkEnvelope(p.Body)
	}
}

func (s *watched) checkEnvelope(sealed []byte) {
	key := string(sealed[:ohttp.EnvelopeOverhead-16]) // all before the ciphertext
	s.require(!s.town.envelopeKeys[key], "seals two envelopes under one key (leak 1)")
	s.town.envelopeKeys[key] = true
	s.require(len(sealed) == protocol.EnvelopeSize, "sends an envelope of a telling size (leak 1)")
}
