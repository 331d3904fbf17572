package simulation_test

// This file has the waiting room. The simulator has no links to fill, so its processes say that they are strained.

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/room"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

// A hall is a town with a waiting room.
type hall struct {
	*simulation.Simulation
	billboard   room.Billboard
	strainedFor time.Duration // from the opening
	pulses      time.Duration // if set, the doors are also strained for the first second of each such span
	dead        bool          // the billboard takes no sheets
	wide        bool          // the links are not the limit
	wideFrom    time.Duration // but are until then
	posts       int
	owed        time.Time                           // until then some sheet may hold a punctual voter
	waited      map[*simulation.Voter]time.Duration // when each last awaited her turn
	refused     map[*simulation.Voter]bool
}

type hallDoor struct {
	*hall
	host host.Host
}

func (d hallDoor) Strained() bool {
	return d.Now() < d.strainedFor || d.pulses > 0 && d.Now()%d.pulses < sec
}

func (d hallDoor) Narrow() bool  { return !d.wide || d.Now() < d.wideFrom }
func (hallDoor) Expect(_, _ int) {}

func (d hallDoor) Post(sheet []byte, posted func()) {
	s, lastCall := protocol.FindSheet(d.Manifest, leaf, sheet, nil), d.Manifest.Mixing.LastCallBefore(d.Manifest.Referenda[0].Closes)
	if s.Lag > 0 && s.At.Add(-s.Lag).Before(lastCall) && s.At.Add(s.Life).After(d.owed) {
		d.owed = s.At.Add(s.Life)
	}
	if d.posts++; !d.dead && d.billboard.Pin(sheet, d.Wall()) {
		d.host.After(20*time.Millisecond, posted)
	}
}

func newHall(t *testing.T, lastCall, overtime time.Duration) *hall {
	mixing := federation.Mixing{Batch: 30, Floor: 30, Patience: 10 * sec, LastCall: lastCall, Overtime: overtime}
	h := &hall{Simulation: townMixedBy(t, 1, 2000, mixing, hours{0, townLastCall + lastCall}), waited: map[*simulation.Voter]time.Duration{}, refused: map[*simulation.Voter]bool{}}
	h.billboard.Manifest = h.Manifest
	for _, m := range h.Offices[leaf] {
		m.Room = func(own host.Host) host.Room { return hallDoor{h, own} }
	}
	h.Billboard = func(*simulation.Voter) []byte { return h.billboard.File(h.Wall()) }
	h.Watch = func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == voter.AwaitingTurn {
			h.waited[v] = h.Now()
		}
		if refusal, _ := errors.AsType[protocol.Refusal](p.Err); refusal.Code == protocol.Overloaded {
			h.refused[v] = true
		}
	}
	return h
}

// rush fills the office shortly before last call. It returns those who come in the last two seconds, most of whom have yet to be called at the closing time.
func (h *hall) rush() []*simulation.Voter {
	h.strainedFor = townLastCall
	h.FillPool(leaf, sec, 2*sec)
	addHonest(h.Simulation, 500, townLastCall-8*sec, townLastCall-2*sec)
	return addHonest(h.Simulation, 100, townLastCall-2*sec, townLastCall)
}

func (h *hall) lastWait() (last time.Duration) {
	for _, at := range h.waited {
		last = max(last, at)
	}
	return last
}

func TestNoFaultOfTheBillboardCostsAVote(t *testing.T) {
	t.Parallel()
	const lastCall = 2 * sec
	freeze := func(h *hall) {
		file := h.billboard.File(h.Wall())
		h.Billboard = func(*simulation.Voter) []byte { return file }
	}
	for name, fault := range map[string]func(*hall){
		"none":            func(*hall) {},
		"it dies":         func(h *hall) { h.dead, h.Billboard = true, func(*simulation.Voter) []byte { return nil } },
		"a cache freezes": freeze,
		"it hides sheets": func(h *hall) { h.Billboard = func(*simulation.Voter) []byte { return nil } },
		"the leader dies": func(h *hall) { h.Leader(leaf).Kill() },
		"both do":         func(h *hall) { freeze(h); h.Leader(leaf).Kill() },
		"all restart":     func(h *hall) { freeze(h); failOffice(h.Simulation, "kill", h.Now(), h.Now()+sec) },
	} {
		for _, at := range []time.Duration{townLastCall - 5*sec, townLastCall} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				h := newHall(t, lastCall, 10*time.Minute)
				h.rush()
				h.After(at, func() { fault(h) })
				h.Pass(at + timing.MostBackOff) // which no sheet outlives
				expectSaved(t, h.Simulation, h.Voters)
				expectSeal(t, h.Simulation, 0, len(h.Voters), 0)
				if closed := h.Seal(leaf, 0).Closed; closed.Before(h.owed.Add(timing.Reach)) {
					t.Errorf("it closed at %v, and a sheet held voters until %v", closed, h.owed)
				}
				if at == townLastCall && h.lastWait() < townLastCall+lastCall {
					t.Errorf("nobody waited for her turn after %v", h.lastWait())
				}
			})
		}
	}
}

func TestANewLeaderGoesOnFromTheLastSheet(t *testing.T) {
	t.Parallel()
	h := newHall(t, 8*sec, 10*time.Minute)
	h.rush()
	h.Pass(townLastCall)
	before := protocol.FindSheet(h.Manifest, leaf, h.billboard.File(h.Wall()), nil)
	h.Leader(leaf).Kill()
	h.Pass(sec)
	if after := protocol.FindSheet(h.Manifest, leaf, h.billboard.File(h.Wall()), nil); after.Leader == before.Leader || after.Lag == 0 || after.Lag > before.Lag+sec {
		t.Errorf("%+v was followed by %+v", before, after)
	}
}

// A leader posts none of its own sheets. If it forgot them, it would call its whole queue at once.
func TestALeaderThatIsElectedAgainGoesOnFromItsLastSheet(t *testing.T) {
	t.Parallel()
	h := newHall(t, 5*time.Minute, 10*time.Minute)
	h.strainedFor = time.Minute
	h.FillPool(leaf, sec, 2*sec)
	addHonest(h.Simulation, 1900, 4*sec, 10*sec)
	h.Pass(10 * sec)
	leader := h.Leader(leaf)
	followers := slices.DeleteFunc(slices.Clone(h.Offices[leaf]), func(m *world.Machine) bool { return m == leader })
	followers[0].Kill()
	h.After(5*sec, followers[1].Isolate()) // its log is then the shorter one
	h.Pass(4 * sec)
	before := protocol.FindSheet(h.Manifest, leaf, h.billboard.File(h.Wall()), nil)
	if h.Leader(leaf) != nil {
		t.Fatal("the office still has a leader")
	}
	after := before
	for after.At.Equal(before.At) && h.Now() < 30*sec {
		h.Pass(room.Tick)
		after = protocol.FindSheet(h.Manifest, leaf, h.billboard.File(h.Wall()), nil)
	}
	if h.Leader(leaf) != leader {
		t.Fatal("another replica leads")
	}
	if want := before.LagAt(after.At.Sub(before.At)); after.At.Equal(before.At) || (after.Lag-want).Abs() > sec {
		t.Errorf("%+v was followed by %+v, whose lag should be %v", before, after, want)
	}
}

func TestASealSaysThatVotersMayBeLeftInTheWaitingRoom(t *testing.T) {
	t.Parallel()
	h := newHall(t, sec, sec)
	last := h.rush()
	finishVote(t, h.Simulation)
	if !slices.ContainsFunc(last, func(v *simulation.Voter) bool { return !hasVoted(v) }) {
		t.Fatal("all were called in time")
	}
	if h.Seal(leaf, 0).Uncounted == 0 {
		t.Error("the seal does not say that voters may have been kept out")
	}
}

func TestWhoSkipsTheWaitingRoomIsSentBackUnlessManyDo(t *testing.T) {
	t.Parallel()
	for _, skippers := range []int{5, 300} {
		h := newHall(t, time.Minute, 10*time.Minute)
		h.strainedFor = townLastCall
		h.FillPool(leaf, sec, 2*sec)
		addHonest(h.Simulation, 900, 4*sec, 10*sec)
		skipping, billboard := addHonest(h.Simulation, skippers, 9*sec, 10*sec), h.Billboard
		h.Billboard = func(v *simulation.Voter) []byte {
			if slices.Contains(skipping, v) {
				return nil
			}
			return billboard(v)
		}
		expectSaved(t, h.Simulation, h.Voters)
		for v := range h.refused {
			if !slices.Contains(skipping, v) {
				t.Fatalf("voter %d was refused in her turn", v.Number)
			}
		}
		if refused := len(h.refused); refused == 0 || refused > max(5, skippers/3) {
			t.Errorf("%d of %d were sent back", refused, skippers)
		}
	}
}

// The billboard and the liars call nobody, and the leader knows nothing of it, so it does not stay open.
func TestLiarsCannotKeepVotersInTheWaitingRoom(t *testing.T) {
	t.Parallel()
	const lastCall = 5 * time.Minute
	for liars, want := range map[int]time.Duration{1: 0, 2: townLastCall + lastCall - 2*time.Minute} {
		h := newHall(t, lastCall, 10*time.Minute)
		h.Billboard = func(*simulation.Voter) []byte {
			sheet := protocol.Sheet{At: h.Wall().Truncate(time.Minute), Lag: time.Hour, Life: time.Hour}
			signed := h.Federation.Signer(leaf, 0).Statement(protocol.PurposeSheet, sheet.Body())
			if liars == 2 {
				signed.Signatures = append(signed.Signatures, h.Federation.Signer(leaf, 1).Statement(protocol.PurposeSheet, sheet.Body()).Signatures...)
			}
			return signed.Append(nil)
		}
		addHonest(h.Simulation, 40, townLastCall-sec, townLastCall)
		expectSaved(t, h.Simulation, h.Voters)
		if last := h.lastWait(); last > want || last < want-3*sec {
			t.Errorf("%d held voters until %v, want %v", liars, last, want)
		}
	}
}

func TestAWaitingRoomCostsACalmOfficeNothing(t *testing.T) {
	t.Parallel()
	play := func(hasRoom bool) (turns, posts int) {
		h := newHall(t, 8*sec, 10*time.Minute)
		for _, m := range h.Offices[leaf] {
			if !hasRoom {
				m.Room = nil
			}
		}
		check := h.AfterTurn
		h.AfterTurn = func(m *world.Machine) { turns++; check(m) }
		addHonest(h.Simulation, 400, 10*sec, 20*sec)
		expectSaved(t, h.Simulation, h.Voters)
		return turns, h.posts
	}
	without, _ := play(false)
	if with, posts := play(true); with != without || posts != 0 {
		t.Errorf("it took %d turns in place of %d, and posted %d sheets", with, without, posts)
	}
}

func TestTheWordOfOneDoorOpensNoWaitingRoom(t *testing.T) {
	t.Parallel()
	for doors, opens := range map[int]bool{1: false, 2: true} {
		h := newHall(t, 8*sec, 10*time.Minute)
		h.FillPool(leaf, sec, 2*sec)
		for _, m := range h.Offices[leaf][1 : 1+doors] {
			m.Overload.Drops = 0.5
		}
		useDoor(h.Simulation, 1)
		addHonest(h.Simulation, 200, 4*sec, 10*sec)
		if h.Pass(10 * sec); h.posts > 0 != opens {
			t.Errorf("after the word of %d doors, %d sheets were posted", doors, h.posts)
		}
	}
}

// The simulated office could serve any number. It opens no room unless its links were full too, and then goes by that for 10 s more.
func TestAnOfficeThatWasFullForAMomentSoonServesAllItsVoters(t *testing.T) {
	t.Parallel()
	for wideFrom, limit := range map[time.Duration]time.Duration{0: 0, 5 * sec: 15*sec + protocol.TurnSpread/2} {
		h := newHall(t, time.Minute, 10*time.Minute)
		h.wide, h.wideFrom, h.strainedFor = true, wideFrom, 5*sec
		h.FillPool(leaf, sec, 2*sec)
		for _, v := range addHonest(h.Simulation, 1900, 4*sec, 14*sec) {
			v.RoundTrip *= 3
		}
		if expectSaved(t, h.Simulation, h.Voters); (h.lastWait() == 0) != (limit == 0) || h.lastWait() > limit {
			t.Errorf("with links that were full for %v, voters waited for their turn until %v", wideFrom, h.lastWait())
		}
	}
}

// A flood needs no credentials to strain the doors. If it fills the links too, it may cost
// a calm office's voters the spread of their turns, but no queue may grow. Otherwise nobody waits.
func TestAFloodInPulsesKeepsNoWaitingRoomShut(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{sec, 3 * sec, 12 * sec, 28 * sec} {
		for _, wide := range []bool{false, true} {
			t.Run(fmt.Sprint(every, wide), func(t *testing.T) {
				t.Parallel()
				h := newHall(t, 5*time.Minute, 10*time.Minute)
				h.pulses, h.wide = every, wide
				h.FillPool(leaf, sec, 2*sec)
				first, watch := map[*simulation.Voter]time.Duration{}, h.Watch
				h.Watch = func(v *simulation.Voter, p voter.Progress) {
					if watch(v, p); first[v] == 0 {
						first[v] = h.Now()
					}
				}
				addHonest(h.Simulation, 1200, 4*sec, 64*sec)
				expectSaved(t, h.Simulation, h.Voters)
				var longest time.Duration
				for v, until := range h.waited {
					longest = max(longest, until-first[v])
				}
				t.Logf("%d waited, for at most %v", len(h.waited), longest)
				if (len(h.waited) == 0) != wide || longest > 2*protocol.TurnSpread {
					t.Errorf("%d voters awaited their turn, for up to %v", len(h.waited), longest)
				}
			})
		}
	}
}
