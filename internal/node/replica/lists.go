package replica

import (
	"math/bits"

	"referendum/internal/timing"
	"referendum/wire"
)

// A replica that starts must hear each of its peers, or else read the witnesses, and a reading needs
// every one of their offices. So that one that is gone does not hold up every later start, a leader
// notes in the log whom the office does without. Such an entry is a list.
//
// Each change is written twice, the second time once the first has counted. Whoever is out in
// either of a log's last two lists is not counted on. Whoever is out in both need not be heard:
// the first of the two has counted, so no leader can count on it until it has been taken back.
//
// A majority that needs a replica that is out can overrule the lists, by an election that is a fence
// (see consent.go). So a replica is skipped only if no fence is later than the lists that leave it out.

// A set holds replicas of an office, or offices of a panel.
type set uint8

func (s set) has(i int) bool { return s>>i&1 == 1 }
func (s set) len() int       { return bits.OnesCount8(uint8(s)) }

func (s set) with(i int, in bool) set {
	if in {
		return s | 1<<i
	}
	return s &^ (1 << i)
}

// An absence says who is left out.
type absence struct{ replicas, offices set }

type list struct {
	position
	absence
}

// listMark is the first of a list's three bytes. The machine sees a list as an empty entry.
const listMark = 0xff

func isList(data []byte) bool { return len(data) == 3 && data[0] == listMark }

// lists are those of a log, in order.
type lists []list

// put notes an entry that replaces those from its index on.
func (l lists) put(at position, data []byte) lists {
	for len(l) > 0 && l[len(l)-1].index >= at.index {
		l = l[:len(l)-1]
	}
	if isList(data) {
		l = append(l, list{at, absence{set(data[1]), set(data[2])}})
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

func (l lists) either() absence {
	a, b := l.lastTwo()
	return absence{a.replicas | b.replicas, a.offices | b.offices}
}

// A roster says what a log's lists mean for a recovery.
type roster struct {
	absence        // who need not be heard
	doubted set    // the offices that cannot hold a note alone
	listed  bool   // the log has a list
	term    uint64 // of the last but one
}

func (l lists) roster() roster {
	a, b := l.lastTwo()
	return roster{absence{a.replicas & b.replicas, a.offices & b.offices}, a.offices | b.offices, len(l) > 0, b.term}
}

func (o roster) append(b []byte) []byte {
	return wire.AppendU64(wire.AppendBool(append(b, byte(o.replicas), byte(o.offices), byte(o.doubted)), o.listed), o.term)
}

func readRoster(in *wire.Reader) roster {
	return roster{absence{set(in.U8()), set(in.U8())}, set(in.U8()), in.Bool(), in.U64()}
}

// uncounted returns the replicas whose acknowledgements a leader does not count.
func (r *Replica) uncounted() (out set) {
	last, before := r.log.lists.lastTwo()
	for _, l := range []list{last, before} {
		if !r.consent.overrules || l.term == r.consent.term {
			out |= l.replicas
		}
	}
	return out
}

// overruleIfStuck has a leader stand again, if it has a majority only with replicas that are out.
// It reports whether it does.
func (r *Replica) overruleIfStuck() bool {
	var there set
	for i := range r.peers {
		there = there.with(i, !r.isPeer(i) || !r.isMissing(i))
	}
	if there.len() < r.majority() || (there&^r.uncounted()).len() >= r.majority() || !r.canRead() {
		return false
	}
	r.moveToTerm(r.role().term + 1)
	return true
}

func (r *Replica) isOut(replica int) bool { return r.log.lists.either().replicas.has(replica) }

// settleLists has a leader propose the next list, if one is due.
func (r *Replica) settleLists() {
	last, before := r.log.lists.lastTwo()
	t := &r.consent
	if r.appliedTerm != t.term || t.firm < last.index {
		return
	}
	next := last.absence
	if t.overrules && last.term != t.term && next.replicas != 0 {
		next.replicas = 0
	} else if next == before.absence && len(r.log.lists) != 1 {
		if !r.written(r.isThere) { // the fault may be here, and the list could not count
			return
		}
		// The first list is written in any case, once it is known which offices are there.
		s := r.panel.spread(func(s panelist) bool { return s.answered })
		if next = (absence{r.absentReplicas(last), r.absentOffices(last)}); next == last.absence && (last.index > 0 || s.most != s.all) {
			return
		}
	}
	if r.node.Propose([]byte{listMark, byte(next.replicas), byte(next.offices)}) == nil {
		r.handleReady()
		r.writeLog()
	}
}

// absentReplicas leaves out a silent follower only while the witnesses could not stand in for it at
// a start. That has a price: until it is taken back, it makes a majority only with a reading.
func (r *Replica) absentReplicas(last list) set {
	out := last.replicas.with(r.id.Replica, false)
	if out == 0 && !r.missesPeer() || out != 0 && r.log.lists.roster().term < r.panel.fence || r.panel.spread(r.isThere).reads(last.offices) {
		return 0
	}
	for i := range r.peers {
		switch {
		case !r.isPeer(i):
		case !r.isMissing(i) && r.consent.synced[i] >= last.index:
			out = out.with(i, false)
		case r.isMissing(i) && (out|last.replicas).with(i, true).len() < r.majority():
			out = out.with(i, true)
		}
	}
	return out
}

func (r *Replica) isThere(s panelist) bool { return !s.broken && r.answersWithin(timing.PeerDoubt)(s) }

// absentOffices leaves out at most half of the witnesses' offices, since a note needs one of the rest.
func (r *Replica) absentOffices(last list) set {
	p := &r.panel
	out := last.offices &^ p.spread(func(s panelist) bool { return !s.owes && s.holds.term == r.consent.term }).most
	there := p.spread(r.answersWithin(timing.LeaveOutOffice)).most
	for office := range p.offices {
		if !there.has(office) && 2*(out|last.offices).with(office, true).len() <= len(p.offices) {
			out = out.with(office, true)
		}
	}
	return out
}

// missesPeer reports whether a follower is missing, or may soon be.
func (r *Replica) missesPeer() bool {
	for i := range r.peers {
		if r.isPeer(i) && (r.isMissing(i) || r.host.Now()-r.peers[i].heardAt > timing.PeerDoubt) {
			return true
		}
	}
	return false
}

// isMissing reports whether a follower's link is broken, or it has been silent for long.
func (r *Replica) isMissing(peer int) bool {
	p := &r.peers[peer]
	silence := r.host.Now() - p.heardAt
	return p.life == 0 || silence > lately || !p.heard && silence > timing.BrokenFor
}
