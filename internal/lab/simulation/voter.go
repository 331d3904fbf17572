package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"referendum/internal/lab/cheat"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// A Session is one visit of a voter: a *voter.Session, or a wrapper of one.
type Session interface {
	Start(now time.Duration) []voter.Effect
	Connected(now time.Duration, link voter.Link) []voter.Effect
	Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect
	Closed(now time.Duration, link voter.Link, cause error) []voter.Effect
	Timer(now time.Duration) []voter.Effect
	StopWaiting(now time.Duration) []voter.Effect
	Done() bool
	Results() []voter.Result
}

// A Plan says who a voter is, and how they behave. Two plans for one place on
// the roll are one voter with two devices.
type Plan struct {
	Office, Place int
	Choices       voter.Choices
	Later         voter.Choices // are added on another visit, Returns after the first has its answers
	Arrives       time.Duration // from now
	RoundTrip     time.Duration
	ClockAhead    time.Duration          // how far the device's time of day is ahead
	Household     func() voter.Household // is set for a web page
	Device        *world.Device          // is set if it may stand still

	Lodge      bool          // lodges at once
	Tires      time.Duration // if set, stops waiting so long after a visit began
	LeavesHeld bool          // does not stay for the receipt of a ballot that is held
	AsksLater  bool          // leaves too, as the page's voters do, and asks for that receipt once the office has sealed

	// Dropout is the chance that the device dies in place of its answer or its lodgements.
	// As in a rehearsal it has three such chances in its first run, and two in a rerun.
	// Crash is the chance of that before any other step.
	Dropout, Crash float64
	Silent         bool          // a dead device leaves its connections open
	Returns        time.Duration // after this long, with only its wallet

	Offence    shuffle.Offence // committed in every run, if set
	FairRuns   int             // but for this many, which come first
	DoubleCast bool            // copies the wallet, and asks for other choices with the copy
	// Watch, if set, sees the voter's progress. It may call Vanish.
	Watch func(*Voter, voter.Progress)
}

// A Voter is one device, which visits until it has a final answer.
type Voter struct {
	Plan
	Number     int // its place in Simulation.Voters, and its address in the tap
	Credential sig.PrivateKey
	Wallet     []byte          // as last saved
	Cast       []record.Ballot // in all its runs and lodgements
	Done       bool
	Results    []voter.Result // once Done

	sim      *Simulation
	visit    *visit // nil while it is away
	last     voter.Progress
	answered bool
	said     []byte // all that it has sent
}

type visit struct {
	Session
	links     map[voter.Link]*world.Link
	stopTimer func()
	cheat     *cheat.Cheat
}

// AddVoter adds a voter who arrives as planned.
func (s *Simulation) AddVoter(plan Plan) *Voter {
	s.Voters = append(s.Voters, s.newVoter(plan, len(s.Voters)))
	return s.Voters[len(s.Voters)-1]
}

// FillPool has the last floor of an office's electorate lodge in all its lanes, between two times from now.
// Voters who come later can then have runs.
func (s *Simulation) FillPool(office int, from, to time.Duration) {
	floor := s.Manifest.Mixing.Floor
	s.AddFillers(office, int(s.Manifest.Offices[office].Electorate)-floor, floor, from, to)
}

// AddFillers has n residents, from some place on the roll, lodge in all lanes between two times from now.
func (s *Simulation) AddFillers(office, firstPlace, n int, from, to time.Duration) {
	const firstNumber, roundTrip = 1 << 24, 20 * time.Millisecond
	choices := voter.Choices{}
	for _, referendum := range s.Manifest.Offices[office].Referenda {
		choices[referendum] = voter.NoAnswer // which leaves the counts of the options to the others
	}
	for i := range n {
		plan := Plan{
			Office: office, Place: firstPlace + i, Choices: choices, Lodge: true,
			Arrives: from + (to-from)*time.Duration(i)/time.Duration(n), RoundTrip: roundTrip,
		}
		s.Fillers = append(s.Fillers, s.newVoter(plan, firstNumber+len(s.Fillers)))
	}
}

func (s *Simulation) newVoter(plan Plan, number int) *Voter {
	v := &Voter{Plan: plan, Number: number, Credential: s.Federation.Credentials[plan.Office][plan.Place].Key(), sim: s}
	s.After(plan.Arrives, v.arrive)
	return v
}

func (v *Voter) arrive() { v.Device.Do(v.begin) }

func (v *Voter) begin() {
	if v.awaitsKeys() {
		return
	}
	s := v.sim
	session, err := voter.NewSession(voter.Config{
		Manifest: s.Manifest, Office: v.Office, Key: v.Credential, Choices: v.Choices, Rand: s.NewRand(), Memo: s.Memo,
		Keys: s.Keys(v.Office), Household: v.Household, Lodge: v.Lodge, Stay: !v.LeavesHeld && !v.AsksLater, Began: s.Wall().Add(v.ClockAhead),
	}, v.Wallet)
	if err != nil {
		s.violate(ErrStuck, "voter %d cannot start: %v", v.Number, err)
		return
	}
	this := &visit{Session: session, links: map[voter.Link]*world.Link{}, stopTimer: func() {}}
	if s.WrapSession != nil && !slices.Contains(s.Fillers, v) {
		this.Session = s.WrapSession(v, session)
	}
	if v.Offence != 0 {
		this.cheat = cheat.New(s.Manifest, v.Office, v.Credential, v.Offence)
	}
	v.visit = this
	if v.Tires > 0 {
		s.After(v.Tires, func() {
			if v.visit == this {
				v.carryOut(this, this.StopWaiting(s.Now()))
			}
		})
	}
	if s.Billboard != nil {
		v.followBillboard(this, session)
	}
	v.carryOut(this, this.Start(s.Now()))
}

// followBillboard looks at the waiting room now, and as often as the session wants for the rest of the visit.
func (v *Voter) followBillboard(this *visit, session *voter.Session) {
	s := v.sim
	if v.visit == this {
		v.carryOut(this, session.Look(s.Now(), 0, s.Billboard(v)))
		s.After(session.LookEvery(), func() { v.Device.Do(func() { v.followBillboard(this, session) }) })
	}
}

// IsAway reports whether the voter is on no visit.
func (v *Voter) IsAway() bool { return v.visit == nil }

// Vanish kills the device, which returns as planned.
func (v *Voter) Vanish() {
	if v.visit != nil {
		v.leave(v.Silent)
		v.sim.After(v.Returns, v.arrive)
	}
}

// Reload has the device say goodbye, and return as planned.
func (v *Voter) Reload() {
	if v.visit != nil {
		for _, id := range slices.Sorted(maps.Keys(v.visit.links)) {
			v.visit.links[id].Goodbye()
		}
	}
	v.Vanish()
}

// Quit closes the device for good, with no final answer.
func (v *Voter) Quit() {
	if v.visit != nil {
		v.leave(false)
	}
	v.Done = true
}

func (v *Voter) leave(silently bool) {
	v.visit.stopTimer()
	for _, id := range slices.Sorted(maps.Keys(v.visit.links)) {
		if l := v.visit.links[id]; silently {
			l.Abandon()
		} else {
			l.Close()
		}
	}
	v.visit = nil
}

func (v *Voter) carryOut(this *visit, effects []voter.Effect) {
	for _, e := range effects {
		if v.diesBefore(e) {
			v.Vanish()
		}
		if v.visit != this {
			return
		}
		v.do(this, e)
	}
	if v.visit != this || !this.Done() {
		return
	}
	v.leave(false)
	switch results := this.Results(); {
	case slices.ContainsFunc(results, asksAgain):
	case v.Later != nil:
		v.Choices = maps.Clone(v.Choices)
		maps.Copy(v.Choices, v.Later)
		v.Later = nil
	case v.AsksLater && slices.ContainsFunc(results, isHeld):
		v.awaitSeals(slices.DeleteFunc(results, func(r voter.Result) bool { return !isHeld(r) }))
		return
	default:
		v.Done, v.Results = true, results
		return
	}
	v.sim.After(time.Second+v.Returns, v.arrive)
}

func isHeld(result voter.Result) bool { return result.State == voter.Held }

// awaitSeals has the voter come back when its visit can no longer bear on the close of those questions.
func (v *Voter) awaitSeals(held []voter.Result) {
	v.sim.After(time.Second, func() {
		switch {
		case v.Done:
		case slices.ContainsFunc(held, func(r voter.Result) bool { return v.sim.Seal(v.Office, r.Referendum) == nil }):
			v.awaitSeals(held)
		default:
			v.arrive()
		}
	})
}

// asksAgain reports whether the client has left it to its user whether to go on, because
// voting is yet to open. The user then comes back.
func asksAgain(result voter.Result) bool {
	refusal, _ := errors.AsType[protocol.Refusal](result.Err)
	return refusal.Code == protocol.NotOpen
}

func sendsBallots(e voter.Effect) bool {
	kind, _ := protocol.Split(e.Data)
	return e.Action == voter.Send && (kind == protocol.KindAnswer || kind == protocol.KindLodgements)
}

func (v *Voter) diesBefore(e voter.Effect) bool {
	if sendsBallots(e) {
		chances := 2
		if !v.answered {
			chances++
		}
		v.answered = true
		for range chances {
			if v.sim.Chance(v.Dropout) {
				return true
			}
		}
		return false
	}
	return v.sim.Chance(v.Crash)
}

func (v *Voter) do(this *visit, e voter.Effect) {
	s := v.sim
	switch e.Action {
	case voter.Dial:
		v.dial(this, e)
	case voter.Send:
		v.send(this, this.links[e.Link], e.Data)
		if v.DoubleCast && sendsBallots(e) {
			v.addTwin()
		}
	case voter.Close:
		if this.Done() {
			this.links[e.Link].Goodbye()
		} else { // it has given the connection up, so its goodbye may not get through
			this.links[e.Link].Close()
		}
	case voter.Save:
		v.Wallet = e.Data
	case voter.SetTimer:
		this.stopTimer()
		this.stopTimer = s.After(e.At-s.Now(), func() {
			v.Device.Do(func() { v.carryOut(this, this.Timer(s.Now())) })
		})
	case voter.Report:
		v.report(*e.Progress)
	}
}

func (v *Voter) dial(this *visit, e voter.Effect) {
	s := v.sim
	this.links[e.Link] = s.Dial(e.To, e.Data, world.Client{
		Address: v.Number, RoundTrip: v.RoundTrip, Device: v.Device,
		Connected: func() { v.carryOut(this, this.Connected(s.Now(), e.Link)) },
		Closed:    func(err error) { v.carryOut(this, this.Closed(s.Now(), e.Link, err)) },
		Frame: func(frame []byte) {
			v.carryOut(this, this.Frame(s.Now(), e.Link, frame))
		},
	})
}

func (v *Voter) send(this *visit, l *world.Link, frame []byte) {
	if this.cheat != nil && v.FairRuns == 0 {
		frame = this.cheat.Outgoing(frame)
	}
	if frame != nil {
		v.said = append(v.said, frame...)
		l.Send(frame)
	}
}

// addTwin has a copy of the wallet ask for other choices.
func (v *Voter) addTwin() {
	v.DoubleCast = false
	twin := v.Plan
	twin.Arrives, twin.Choices = 0, voter.Choices{}
	for referendum, choice := range v.Choices {
		twin.Choices[referendum] = (max(choice, 0) + 1) % len(v.sim.Manifest.Referenda[referendum].Options)
	}
	v.sim.AddVoter(twin).Wallet = v.Wallet
}

func (v *Voter) report(p voter.Progress) {
	v.last = p
	v.sim.checkProgress(v, p)
	if p.Stage == voter.Mixing && v.FairRuns > 0 {
		v.FairRuns--
	}
	if v.sim.Watch != nil {
		v.sim.Watch(v, p)
	}
	if v.Watch != nil {
		v.Watch(v, p)
	}
}

// HadRun reports whether any voter has answered a run.
func (s *Simulation) HadRun() bool {
	return slices.ContainsFunc(s.Voters, func(v *Voter) bool {
		return slices.ContainsFunc(v.Cast, func(b record.Ballot) bool { return b.Encrypted != "" })
	})
}
