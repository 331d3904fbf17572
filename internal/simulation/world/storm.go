package world

import (
	"slices"
	"time"

	"referendum/internal/host"
	"referendum/internal/replica"
)

// A Storm strikes offices with random faults until it is ended. It keeps to the
// one rule of the trust model: at any time, only a minority of an office's
// replicas has lost data or has a wrong clock. Whatever stops is started again.
type Storm struct {
	world   *World
	offices [][]*Machine
	status  func(Program) replica.Status
	faults  []func(*Storm, *Machine, []*Machine) // this storm's own mix
	span    time.Duration                        // a fault lasts up to this long

	over    bool
	endings []func()
	images  map[*Machine][]Image
	damaged map[*Machine]Program // has lost data, and what ran then, which cannot repair it
}

var allFaults = []func(*Storm, *Machine, []*Machine){
	(*Storm).kill, (*Storm).cutPower, (*Storm).pause, (*Storm).isolate, (*Storm).cutOneWay, (*Storm).split,
	(*Storm).slow, (*Storm).skew, (*Storm).breakLink, (*Storm).restartOffice, (*Storm).mishap, (*Storm).mishap,
	(*Storm).wipe, (*Storm).wipe, (*Storm).backUp, (*Storm).rewind, (*Storm).rewind, (*Storm).flip,
}

// NewStorm starts a storm that strikes about once in every gap. Each storm draws
// its own weather and mix of faults, since a bug that needs three faults of one
// kind hides in an even mix of all. status says what a program's replica reports.
func (w *World) NewStorm(offices [][]*Machine, gap time.Duration, status func(Program) replica.Status) *Storm {
	s := &Storm{
		world: w, offices: offices, status: status,
		span:   Pick(w, []time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 4 * time.Second}),
		images: map[*Machine][]Image{}, damaged: map[*Machine]Program{},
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
			w.After(w.Between(0, s.span), m.Start)
		}
	}
	s.strike(gap)
	s.aim(Pick(w, []float64{0, 0.05, 0.2}))
	return s
}

// aim strikes a share of the replicas that are in the act of sending their
// peers something large, since few random moments are as delicate.
func (s *Storm) aim(share float64) {
	const large = 4 << 10
	w := s.world
	w.Tap(func(e Event) {
		if !s.over && e.Kind == Sent && e.Message == host.KindReplica && len(e.Body) > large && w.Chance(share) {
			m := w.machines[e.Machine]
			i := slices.IndexFunc(s.offices, func(office []*Machine) bool { return slices.Contains(office, m) })
			Pick(w, s.faults)(s, m, s.offices[i])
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

// End mends all that is broken, except bits that no replica has yet found flipped.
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
		m.Start()
	}
}

// awhile has mend called after a while, or at the end of the storm.
func (s *Storm) awhile(mend func()) {
	mended := false
	once := func() {
		if !mended {
			mended = true
			mend()
		}
	}
	s.endings = append(s.endings, once)
	s.world.After(s.world.Between(0, 2*s.span), once)
}

func (s *Storm) kill(m *Machine, _ []*Machine)     { m.Kill() }
func (s *Storm) cutPower(m *Machine, _ []*Machine) { m.CutPower() }
func (s *Storm) pause(m *Machine, _ []*Machine)    { s.awhile(m.Pause()) }
func (s *Storm) isolate(m *Machine, _ []*Machine)  { s.awhile(m.Isolate()) }

// cutOneWay cuts a route within the office, or all from it to one other.
func (s *Storm) cutOneWay(m *Machine, office []*Machine) {
	w := s.world
	if w.Chance(0.7) {
		s.awhile(w.Cut(m, Pick(w, office)))
		return
	}
	other := Pick(w, s.offices)
	for _, from := range office {
		for _, to := range other {
			s.awhile(w.Cut(from, to))
		}
	}
}

func (s *Storm) split(m *Machine, office []*Machine) {
	w := s.world
	side := []*Machine{m, Pick(w, office)}
	for _, a := range side {
		for _, b := range office {
			if !slices.Contains(side, b) {
				s.awhile(w.Cut(a, b))
				s.awhile(w.Cut(b, a))
			}
		}
	}
}

func (s *Storm) slow(m *Machine, _ []*Machine) {
	lag := s.world.Between(0, 400*time.Millisecond)
	m.Note("lags by %v", lag)
	m.Lag += lag
	s.awhile(func() { m.Lag -= lag })
}

// skew strikes only the first replicas, which usually lead, so that the wrong
// clocks are a minority even among readings of different ages.
func (s *Storm) skew(_ *Machine, office []*Machine) {
	m, by := Pick(s.world, office[:len(office)/2]), s.world.Between(-time.Minute, time.Minute)
	m.Note("has its clock moved by %v", by)
	m.Skew += by
	s.awhile(func() { m.Skew -= by })
}

// breakLink reports a link as broken although both ends live.
func (s *Storm) breakLink(m *Machine, office []*Machine) {
	for _, other := range office {
		if other != m && other.process != nil && s.world.Chance(0.7) {
			s.world.reportDown(m, other.process)
		}
	}
}

func (s *Storm) restartOffice(_ *Machine, office []*Machine) {
	stop := Pick(s.world, []func(*Machine){(*Machine).Kill, (*Machine).CutPower})
	for _, m := range office {
		stop(m)
	}
}

// mishap strikes one of the next few operations on the disk.
func (s *Storm) mishap(m *Machine, _ []*Machine) {
	left := s.world.Rand.IntN(8)
	mishap := Pick(s.world, []Mishap{Fail, Fail, KillBefore, KillAfter, PowerCutBefore, PowerCutAfter})
	m.Disk.Mishap = func(string, Op) Mishap {
		if left--; left == -1 {
			return mishap
		}
		return None
	}
}

func (s *Storm) backUp(m *Machine, _ []*Machine) { s.images[m] = append(s.images[m], m.Disk.Image()) }

func (s *Storm) wipe(m *Machine, office []*Machine) {
	if s.mayDamage(m, office) {
		m.Disk.Restore(nil)
	}
}

func (s *Storm) rewind(m *Machine, office []*Machine) {
	image := Pick(s.world, s.images[m])
	s.backUp(m, office)
	if s.mayDamage(m, office) {
		m.Disk.Restore(image)
	}
}

func (s *Storm) flip(m *Machine, office []*Machine) {
	name := Pick(s.world, []string{replica.LogFile, replica.LogFile, replica.EffectsFile})
	if size := len(m.Disk.Bytes(name)); size > 0 && s.mayDamage(m, office) {
		m.Disk.Flip(name, s.world.Rand.IntN(8*size))
	}
}

// mayDamage reports whether m can lose data and leave the damaged a minority,
// and if so counts it among them.
func (s *Storm) mayDamage(m *Machine, office []*Machine) bool {
	others := 0
	for _, other := range office {
		struck, damaged := s.damaged[other]
		if now := other.Program(); damaged && now != nil && now != struck && s.status(now).Ready {
			delete(s.damaged, other)
		} else if damaged && other != m {
			others++
		}
	}
	if others >= len(office)/2 {
		return false
	}
	s.damaged[m] = m.Program()
	return true
}
