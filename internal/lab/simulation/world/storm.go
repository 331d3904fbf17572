package world

import (
	"slices"
	"time"

	"referendum/internal/node/host"
	"referendum/internal/node/replica"
)

// A Storm strikes offices with random faults until it is ended. It keeps to the
// one rule of the trust model: at any time, only a minority of an office's
// replicas has lost data or has a wrong clock. Whatever stops is started again.
type Storm struct {
	// Overlap lets one office be restored while others are short of data.
	Overlap bool

	world   *World
	offices [][]*Machine
	status  func(Program) replica.Status
	faults  []fault       // this storm's own mix
	span    time.Duration // a fault lasts up to this long

	over    bool
	endings []func()
	images  map[*Machine][]Image
	cold    map[*Machine]Image   // the last that was made after an orderly stop
	damaged map[*Machine]Program // has lost data, and what ran then, which cannot repair it
	twinned map[*Machine]bool
	dead    map[*Machine]bool // until the storm has ended and Revive is called

	restored []*Machine // the office that was put on old or empty disks, if any
}

// A fault strikes a machine of an office.
type fault func(s *Storm, m *Machine, office []*Machine)

var allFaults = []fault{
	(*Storm).kill, (*Storm).cutPower, (*Storm).pause, (*Storm).isolate, (*Storm).cutOneWay, (*Storm).split,
	(*Storm).slow, (*Storm).skew, (*Storm).breakLink, (*Storm).restartOffice, (*Storm).mishap, (*Storm).mishap,
	(*Storm).wipe, (*Storm).wipe, (*Storm).backUp, (*Storm).rewind, (*Storm).rewind, (*Storm).flip,
	(*Storm).depose, (*Storm).ambush, (*Storm).hang,
}

// NewStorm starts a storm that strikes about once in every gap. Each storm draws
// its own weather and mix of faults, since a bug that needs three faults of one
// kind hides in an even mix of all. status says what a program's replica reports.
func (w *World) NewStorm(offices [][]*Machine, gap time.Duration, status func(Program) replica.Status) *Storm {
	s := &Storm{
		world: w, offices: offices, status: status,
		span:   Pick(w, []time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 4 * time.Second}),
		images: map[*Machine][]Image{}, cold: map[*Machine]Image{}, damaged: map[*Machine]Program{},
		twinned: map[*Machine]bool{}, dead: map[*Machine]bool{},
	}
	for range 2 + w.Rand.IntN(10) {
		s.faults = append(s.faults, Pick(w, allFaults))
	}
	w.Weather = s.drawWeather()
	for _, m := range slices.Concat(offices...) {
		s.backUp(m, nil)
		earlier := m.Stopped
		m.Stopped = func(err error) {
			if earlier != nil {
				earlier(err)
			}
			w.After(w.Between(0, s.span), func() { s.start(m) })
		}
	}
	s.strike(gap)
	s.aim(w.Rand.IntN(3))
	return s
}

// Worsen adds to the mix some of the faults that an official must see to: machines
// that stay dead until Revive, twins, and power cuts of the whole world.
func (s *Storm) Worsen() {
	for range 1 + s.world.Rand.IntN(3) {
		s.faults = append(s.faults, Pick(s.world, []fault{(*Storm).die, (*Storm).die, (*Storm).twin, (*Storm).blackOut}))
	}
}

func (s *Storm) start(m *Machine) {
	if !s.dead[m] {
		m.Start()
	}
}

// aim strikes a few replicas in the act of sending their peers something large,
// since few random moments are as delicate.
func (s *Storm) aim(shots int) {
	const large = 2 << 10
	w := s.world
	w.Tap(func(e Event) {
		if s.over || shots == 0 || e.Kind != Sent || e.Message != host.KindLog || len(e.Body) < large || !w.Chance(0.3) {
			return
		}
		m := w.machines[e.Machine]
		i := slices.IndexFunc(s.offices, func(office []*Machine) bool { return slices.Contains(office, m) })
		if i >= 0 {
			shots--
			Pick(w, []fault{Pick(w, s.faults), (*Storm).depose, (*Storm).ambush})(s, m, s.offices[i])
		}
	})
}

func (s *Storm) drawWeather() Weather {
	w, ms := s.world, time.Millisecond
	shares := []float64{0, 0, 0.01, 0.1}
	return Weather{
		Message: Delay{Min: ms / 10, Max: Pick(w, []time.Duration{ms, 10 * ms, 50 * ms}), Rare: Pick(w, shares), Worst: 3 * time.Second},
		Work:    Delay{Min: ms / 10, Max: Pick(w, []time.Duration{ms, 30 * ms}), Rare: Pick(w, shares), Worst: 500 * ms},
		Loss:    Pick(w, shares),
		Repeat:  Pick(w, shares),
	}
}

func (s *Storm) strike(gap time.Duration) {
	w := s.world
	w.After(w.Between(0, 2*gap), func() {
		if s.over {
			return
		}
		office := Pick(w, s.offices)
		target := Pick(w, office)
		if i := slices.IndexFunc(office, s.leads); i >= 0 && w.Chance(0.4) {
			target = office[i]
		}
		Pick(w, s.faults)(s, target, office)
		s.strike(gap)
	})
}

func (s *Storm) leads(m *Machine) bool {
	return m.Program() != nil && s.status(m.Program()).Leading
}

// End mends all that is broken, except dead machines, and bits that no replica has
// yet found flipped.
func (s *Storm) End() {
	s.over = true
	s.world.Weather = Calm
	for _, m := range slices.Concat(s.offices...) {
		m.Disk.Mishap = nil
	}
	for _, end := range s.endings {
		end()
	}
	for _, m := range slices.Concat(s.offices...) {
		s.start(m)
	}
}

// Revive starts the machines that have died, on the disks that they had.
func (s *Storm) Revive() {
	clear(s.dead)
	for _, m := range slices.Concat(s.offices...) {
		m.Start()
	}
}

// Damaged reports whether a machine has lost data, and may not have made up for it.
func (s *Storm) Damaged() bool {
	for _, office := range s.offices {
		s.noteRepairs(office)
	}
	return len(s.damaged) > 0
}

// awhile has mend called after a while, or at the end of the storm.
func (s *Storm) awhile(mend func()) { s.within(2*s.span, mend) }

func (s *Storm) within(d time.Duration, mend func()) {
	mended := false
	once := func() {
		if !mended {
			mended = true
			mend()
		}
	}
	s.endings = append(s.endings, once)
	s.world.After(s.world.Between(0, d), once)
}
