package replica

import (
	"math/bits"

	"referendum/internal/timing"
	"referendum/wire"
)

// A reading of the witnesses needs more of them than a note does. So that those who are gone do not hold
// up every later start, a leader notes in the log whom the office does without. Such an entry is a list.
//
// Each change is written twice, the second time once the first has counted. Whoever is out in
// either of a log's last two lists is not counted on. Whoever is out in both need not be heard:
// the first of the two has counted, so no leader can count on it until it has been taken back,
// and the others then hold a note of that.

// A set holds small numbers, such as replicas of an office or places in a panel.
type set uint32

func (s set) has(i int) bool { return s>>i&1 == 1 }
func (s set) len() int       { return bits.OnesCount32(uint32(s)) }

func (s set) with(i int, in bool) set {
	if in {
		return s | 1<<i
	}
	return s &^ (1 << i)
}

// maxWitnessOffices is how many a list has bits for.
const maxWitnessOffices = 8

// An absence says who is left out, by their places in the panel.
type absence struct{ offices, witnesses set }

func (a absence) append(b []byte) []byte {
	return wire.AppendU32(wire.AppendU8(b, int(a.offices)), int(a.witnesses))
}

func readAbsence(in *wire.Reader) absence { return absence{set(in.U8()), set(in.U32())} }

type list struct {
	index uint64
	absence
}

// listMark is the first of a list's six bytes. The machine sees a list as an empty entry.
const listMark = 0xff

func isList(data []byte) bool { return len(data) == 6 && data[0] == listMark }

// lists are those of a log, in order.
type lists []list

// put notes an entry that replaces those from its index on.
func (l lists) put(index uint64, data []byte) lists {
	for len(l) > 0 && l[len(l)-1].index >= index {
		l = l[:len(l)-1]
	}
	if isList(data) {
		l = append(l, list{index, readAbsence(wire.NewReader(data[1:]))})
	}
	return l
}

func (l lists) lastTwo() (last, before list) {
	if n := len(l); n > 1 {
		return l[n-1], l[n-2]
	} else if n == 1 {
		last = l[0]
	}
	return last, before
}

// A roster says who is out in either of a log's last two lists, and who in both.
type roster struct {
	either, both absence
	listed       bool // the log has a list
}

func (l lists) roster() roster {
	a, b := l.lastTwo()
	return roster{absence{a.offices | b.offices, a.witnesses | b.witnesses}, absence{a.offices & b.offices, a.witnesses & b.witnesses}, len(l) > 0}
}

func (of roster) append(b []byte) []byte {
	return wire.AppendBool(of.both.append(of.either.append(b)), of.listed)
}

func readRoster(in *wire.Reader) roster { return roster{readAbsence(in), readAbsence(in), in.Bool()} }

// settleLists has a leader propose the next list, if one is due.
func (r *Replica) settleLists() {
	last, before := r.log.lists.lastTwo()
	if t := &r.consent; r.appliedTerm != t.term || t.firm < last.index {
		return
	}
	if r.needsNoList() {
		return
	}
	next := last.absence
	if next == before.absence && len(r.log.lists) != 1 {
		next.offices = r.absentOffices(last.offices)
		if next.witnesses = r.absentWitnesses(last.witnesses, next.offices); next == last.absence && last.index > 0 {
			return
		}
		// The first list is written in any case, once it is known which offices are there.
		if s := r.panel.spread(func(s panelist) bool { return s.answered }); next == last.absence && s.most != s.all {
			return
		}
		// The rest must have shown that they are there, or the list could leave out one that the office needs.
		if now := r.host.Now(); !r.written(func(s panelist) bool { return s.answered && !s.broken && now-s.heardAt < timing.PeerDoubt }, r.depthNow()) {
			r.callWitnesses(timing.Heartbeat)
			return
		}
	}
	if r.node.Propose(next.append([]byte{listMark})) == nil {
		r.handleReady()
		r.writeLog()
	}
}

// needsNoList is a quick test for the usual state: the first list is written, nobody is left out, and no witness is late.
func (r *Replica) needsNoList() bool {
	if len(r.log.lists) < 2 || r.log.lists.roster().either != (absence{}) {
		return false
	}
	return r.panel.count(r.answersWithin(min(timing.LeaveOutWitness, timing.LeaveOutOffice))) == len(r.panel.panelists)
}

func (r *Replica) isBack(s panelist) bool { return !s.owes && s.holds.Term == r.consent.term }

// absentOffices leaves out at most half of the witnesses' offices, so that the rest can hold any note.
func (r *Replica) absentOffices(was set) set {
	p := &r.panel
	out, there := was&^p.spread(r.isBack).most, p.spread(r.answersWithin(timing.LeaveOutOffice)).most
	for office := range p.offices {
		if !there.has(office) && 2*(out|was).with(office, true).len() <= len(p.offices) {
			out = out.with(office, true)
		}
	}
	return out
}

// absentWitnesses leaves out each office's silent minority, while too few offices are there in full for every reading.
func (r *Replica) absentWitnesses(was, offices set) (out set) {
	p, answers := &r.panel, r.answersWithin(timing.LeaveOutWitness)
	there := func(w panelist) bool { return answers(w) && (!was.has(w.place) || r.isBack(w)) }
	s := p.spread(there)
	if (s.full &^ offices).len() >= int(p.depthFor(false)) {
		return 0
	}
	for _, w := range p.panelists {
		out = out.with(w.place, s.most.has(w.office) && !there(w))
	}
	return out
}
