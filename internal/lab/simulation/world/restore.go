package world

import (
	"slices"
	"time"
)

// Widen adds to the mix the faults that try the keepers: broken uplinks, shifting
// majorities in every office at once, twins, and the restore or loss of one office.
func (s *Storm) Widen() {
	wide := []fault{(*Storm).cutUplink, (*Storm).narrowUplink, (*Storm).ambushAll, (*Storm).restore, (*Storm).twin, (*Storm).backUpCold}
	for range 2 + s.world.Rand.IntN(6) {
		s.faults = append(s.faults, Pick(s.world, wide))
	}
}

func (s *Storm) cutApart(some, others []*Machine) {
	var mends []func()
	for _, a := range some {
		for _, b := range others {
			mends = append(mends, s.world.Cut(a, b), s.world.Cut(b, a))
		}
	}
	s.within(6*time.Second, func() {
		for _, mend := range mends {
			mend()
		}
	})
}

func (s *Storm) others(office []*Machine) [][]*Machine {
	return slices.DeleteFunc(slices.Clone(s.offices), func(other []*Machine) bool { return other[0] == office[0] })
}

// cutUplink leaves a machine only its peers.
func (s *Storm) cutUplink(m *Machine, office []*Machine) {
	s.cutApart([]*Machine{m}, slices.Concat(s.others(office)...))
}

// narrowUplink leaves each machine of an office one other office, and not the same one.
func (s *Storm) narrowUplink(_ *Machine, office []*Machine) {
	for _, m := range office {
		others := s.others(office)
		left := s.world.Rand.IntN(len(others))
		s.cutApart([]*Machine{m}, slices.Concat(slices.Delete(others, left, left+1)...))
	}
}

// ambushAll cuts off one replica of every office. Then another goes away instead, and a third loses its disk.
func (s *Storm) ambushAll(*Machine, []*Machine) {
	w := s.world
	for _, office := range s.offices {
		order := w.Rand.Perm(len(office))
		s.backUp(office[order[2]], office)
		back := office[order[0]].Isolate()
		s.within(s.span, func() {
			if back(); !s.over {
				s.awhile(office[order[1]].Isolate())
				s.rewind(office[order[2]], office)
			}
		})
	}
}

// backUpCold stops an office's machines in good order, at once or one after another, and copies their disks.
func (s *Storm) backUpCold(_ *Machine, office []*Machine) {
	spread := Pick(s.world, []time.Duration{0, 0, s.span})
	for _, m := range office {
		s.within(spread, func() {
			m.Stop()
			s.backUp(m, office)
			s.cold[m] = m.Disk.Image()
		})
	}
}

// restore puts a majority of an office, or all of it, on old or empty disks. That happens once in a
// storm, and without Overlap not while another office is short of data, which may need this one's copies.
func (s *Storm) restore(_ *Machine, office []*Machine) {
	w := s.world
	short := func(m *Machine) bool { _, damaged := s.damaged[m]; return damaged }
	if s.restored != nil || s.Damaged() && (!s.Overlap || slices.ContainsFunc(office, short)) {
		return
	}
	s.restored = office
	cold, wiped := w.Chance(0.7), Pick(w, []float64{0, 0, 0.5, 1})
	for _, i := range w.Rand.Perm(len(office))[:Pick(w, []int{len(office)/2 + 1, len(office)})] {
		m := office[i]
		switch {
		case w.Chance(wiped):
			m.Disk.Restore(nil)
		case cold && s.cold[m] != nil:
			m.Disk.Restore(s.cold[m])
		default:
			m.Disk.Restore(Pick(w, s.images[m]))
		}
	}
}
