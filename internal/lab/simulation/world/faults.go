package world

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"referendum/internal/node/disklog"
	"referendum/internal/node/keeper"
)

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
	m.Skew, m.outdatable = m.Skew+by, true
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

// depose resets a machine's links and keeps them down for a moment, so that a
// leader is replaced while it still believes that it leads.
func (s *Storm) depose(m *Machine, office []*Machine) {
	for _, other := range office {
		if other != m && other.process != nil {
			s.world.reportDown(m, other.process)
		}
	}
	s.within(time.Second, m.Isolate())
}

// ambush lets a minority fall behind a machine. Then that machine goes away, and
// another, which kept up with it, loses its disk.
func (s *Storm) ambush(m *Machine, office []*Machine) {
	w := s.world
	others := slices.DeleteFunc(slices.Clone(office), func(other *Machine) bool { return other == m })
	w.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	var mends []func()
	for _, behind := range others[:len(office)/2] {
		mends = append(mends, w.Cut(m, behind))
	}
	s.within(time.Second, func() {
		for _, mend := range mends {
			mend()
		}
		if !s.over {
			s.within(5*time.Second, m.Isolate())
			Pick(w, []fault{(*Storm).wipe, (*Storm).rewind})(s, others[len(others)-1], office)
		}
	})
}

func (s *Storm) restartOffice(_ *Machine, office []*Machine) {
	stop := Pick(s.world, []func(*Machine){(*Machine).Kill, (*Machine).CutPower})
	for _, m := range office {
		stop(m)
	}
}

// die takes a minority of an office for good.
func (s *Storm) die(m *Machine, office []*Machine) {
	dead := slices.DeleteFunc(slices.Clone(office), func(other *Machine) bool { return !s.dead[other] })
	if len(dead) < len(office)/2 {
		m.Note("dies")
		s.dead[m] = true
		Pick(s.world, []func(){m.Kill, m.CutPower})()
	}
}

// blackOut cuts the power of every machine, also of those in another storm.
func (s *Storm) blackOut(*Machine, []*Machine) {
	machines := slices.SortedFunc(maps.Values(s.world.machines), func(a, b *Machine) int {
		return cmp.Or(a.ID.Office-b.ID.Office, a.ID.Replica-b.ID.Replica)
	})
	for _, m := range machines {
		m.CutPower()
	}
}

// twin runs a second machine from an old disk for a while. An official then switches
// it off, and restarts the first. Each lacks what the other did meanwhile.
func (s *Storm) twin(m *Machine, office []*Machine) {
	if s.twinned[m] || !s.mayDamage(m, office) {
		return
	}
	s.twinned[m] = true
	twin := m.Twin(Pick(s.world, s.images[m]))
	s.awhile(func() {
		twin.Kill()
		m.Kill()
		s.twinned[m], s.damaged[m] = false, nil
	})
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

// hang lasts long enough, half the time, for the replica to step aside.
func (s *Storm) hang(m *Machine, _ []*Machine) { s.within(7*time.Second, m.Disk.Hang()) }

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
	name := Pick(s.world, []string{disklog.LogFile, disklog.LogFile, disklog.EffectsFile, keeper.FileName(0)})
	if size := len(m.Disk.Bytes(name)); size > 0 && s.mayDamage(m, office) {
		m.Disk.Flip(name, s.world.Rand.IntN(8*size))
	}
}

// mayDamage reports whether m can lose data and leave the damaged a minority,
// and if so counts it among them.
func (s *Storm) mayDamage(m *Machine, office []*Machine) bool {
	s.noteRepairs(office)
	others := 0
	for _, other := range office {
		if _, damaged := s.damaged[other]; damaged && other != m {
			others++
		}
	}
	if others >= len(office)/2 || s.restored != nil && (!s.Overlap || s.restored[0] == office[0]) {
		return false
	}
	s.damaged[m] = m.Program()
	return true
}

// noteRepairs forgets the damage of each machine on which a later process has become ready.
func (s *Storm) noteRepairs(office []*Machine) {
	for _, m := range office {
		struck, damaged := s.damaged[m]
		if now := m.Program(); damaged && !s.twinned[m] && now != nil && now != struck && s.status(now).Ready && !s.status(now).Retired {
			delete(s.damaged, m)
		}
	}
}
