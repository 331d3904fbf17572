package world

import (
	"fmt"
	"slices"
	"strings"
)

// Routes breaks single routes for good, and keeps to one rule: a majority of each office stays in touch.
//
// That majority is the office's core. Its replicas reach each other, and all of them reach one and the same majority
// of each other office, which need not be that office's core. Each client reaches some majority of its office.
// Any other route may break, in one direction or both, with or without a word to the sender.
type Routes struct {
	world   *World
	offices [][]*Machine
	cores   [][]*Machine   // by office
	kept    map[route]bool // in both directions
	mends   []func()
}

// NewRoutes draws the routes that will hold. It breaks none yet.
func (w *World) NewRoutes(offices [][]*Machine) *Routes {
	r := &Routes{world: w, offices: offices, kept: map[route]bool{}}
	for _, office := range offices {
		r.cores = append(r.cores, w.Majority(office))
	}
	for from, core := range r.cores {
		for to, office := range offices {
			reached := r.cores[to]
			if to != from && w.Chance(0.3) {
				reached = w.Majority(office)
			}
			for _, a := range core {
				for _, b := range reached {
					r.kept[route{a, b}], r.kept[route{b, a}] = true, true
				}
			}
		}
	}
	return r
}

// Majority returns a random smallest majority of an office.
func (w *World) Majority(office []*Machine) []*Machine {
	drawn := slices.Clone(office)
	w.Rand.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	return drawn[:len(drawn)/2+1]
}

// Core returns the majority of an office that stays in touch.
func (r *Routes) Core(office int) []*Machine { return r.cores[office] }

// Strike breaks some routes of one replica that is outside its office's core. Now and then that one dies instead.
func (r *Routes) Strike() {
	w := r.world
	office := w.Rand.IntN(len(r.offices))
	m := Pick(w, slices.DeleteFunc(slices.Clone(r.offices[office]), func(m *Machine) bool { return slices.Contains(r.cores[office], m) }))
	if w.Chance(0.1) {
		Pick(w, []func(){m.Kill, m.CutPower})()
		r.mends = append(r.mends, m.Start)
		return
	}
	var ends []*Machine
	switch w.Rand.IntN(5) {
	case 0:
		ends = []*Machine{Pick(w, r.offices[office])}
	case 1:
		ends = r.offices[office]
	case 2:
		ends = Pick(w, r.offices)
	case 3:
		for other, machines := range r.offices {
			if other != office && w.Chance(0.6) {
				ends = append(ends, machines...)
			}
		}
	default:
		share := Pick(w, []float64{0.1, 0.3, 0.7})
		ends = slices.DeleteFunc(slices.Concat(r.offices...), func(*Machine) bool { return !w.Chance(share) })
	}
	cut := Pick(w, []func(a, b *Machine) []func(){
		func(a, b *Machine) []func() { return []func(){w.Cut(a, b)} },
		func(a, b *Machine) []func() { return []func(){w.Cut(b, a)} },
		func(a, b *Machine) []func() { return []func(){w.Cut(a, b), w.Cut(b, a)} },
		func(a, b *Machine) []func() { return []func(){w.Refuse(a, b), w.Refuse(b, a)} },
	})
	for _, end := range ends {
		if end != m && !r.kept[route{m, end}] {
			r.mends = append(r.mends, cut(m, end)...)
		}
	}
}

// Mend mends all that has been broken, and starts the dead.
func (r *Routes) Mend() {
	for _, mend := range r.mends {
		mend()
	}
	r.mends = nil
}

// String lists the cores, and whom each replica cannot reach.
func (r *Routes) String() string {
	var b strings.Builder
	for office, machines := range r.offices {
		for _, from := range machines {
			fmt.Fprintf(&b, "\n%v, in the core: %t, cannot reach", from.ID, slices.Contains(r.cores[office], from))
			for _, to := range slices.Concat(r.offices...) {
				if r.world.cuts[route{from, to}] > 0 {
					fmt.Fprintf(&b, " %v", to.ID)
				}
			}
		}
	}
	return b.String()
}
