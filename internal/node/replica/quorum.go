package replica

// Which witnesses are enough. A minority of each of their offices may be on old disks
// without knowing it, so two majorities of one office may share no sound witness. A whole
// office and a majority of it always do. Hence:
//
//   - A note is written once one office holds it in full, or a majority of every office does.
//   - The notes are read once one office has answered in full, and a majority of every office.
//
// An office that is left out (see lists.go) cannot hold a note by itself, so a reading needs nothing
// of it. A witness that is left out is in no majority that holds a note, so its office is read in full without it.

// A spread says where some of the witnesses are. Its sets hold offices, by their place in the panel.
type spread struct {
	all  set
	full set // those of which they are every replica
	most set // and a majority
}

func (p *panel) spread(in func(panelist) bool) (s spread) {
	for office := range p.offices {
		replicas := p.count(func(w panelist) bool { return w.office == office })
		n := p.count(func(w panelist) bool { return w.office == office && in(w) })
		s.all = s.all.with(office, true)
		s.full, s.most = s.full.with(office, n == replicas), s.most.with(office, 2*n > replicas)
	}
	return s
}

// founds reports whether the witnesses are enough to write a log until its first list has counted, or to read that
// one without a list lacks nothing. Such a log is new, or of an earlier release. It has left out no office
// yet, and one that is gone must not keep it from starting. So most offices in full will also do. The last breaks a tie.
func (s spread) founds() bool {
	full, all := s.full.len(), s.all.len()
	return full > 0 && s.most == s.all || 2*full > all || 2*full == all && s.full.has(all-1)
}

// written reports whether some witnesses are enough to hold a note of this replica.
func (r *Replica) written(in func(panelist) bool) bool {
	s, out := r.panel.spread(in), r.log.lists.either()
	if len(r.log.lists) < 2 && !r.vouchedFor() && !s.founds() {
		return false
	}
	return s.full&^out.offices != 0 || r.panel.spread(func(w panelist) bool { return in(w) && !out.witnesses.has(w.place) }).most == s.all
}

// read reports whether some witnesses know of every entry that has counted, for all that a log with this roster says.
func (p *panel) read(in func(panelist) bool, of roster) bool {
	// An office that has lost most of its disks knows nothing until it is told again.
	lost := p.spread(func(w panelist) bool { return w.answered && !w.known }).most
	s := p.spread(func(w panelist) bool { return in(w) && !lost.has(w.office) })
	full := s.most & p.spread(func(w panelist) bool { return in(w) || of.witnesses.has(w.place) }).full
	return full != 0 && s.most|of.offices == s.all || !of.listed && s.founds()
}

// canRead reports whether enough witnesses for a reading have answered lately.
func (r *Replica) canRead() bool { return r.panel.read(r.hasAnsweredLately, r.log.lists.roster()) }

func (r *Replica) hasAnsweredLately(s panelist) bool {
	return s.answered && !s.broken && r.host.Now()-s.heardAt < overdue
}

// held returns the furthest of this process's notes that is written.
func (r *Replica) held() (furthest position) {
	for _, s := range r.panel.panelists {
		if s.holds.compare(furthest) > 0 && r.written(func(o panelist) bool { return o.holds.compare(s.holds) >= 0 }) {
			furthest = s.holds
		}
	}
	return furthest
}
