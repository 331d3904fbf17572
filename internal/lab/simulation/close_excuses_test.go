package simulation_test

// This file has what the oracle of a random close excuses. Each excuse is an open bug or a limit of the design, and reaches
// only as far as "Waits at the close" in docs/protocol.md allows. A marked test shows each bug, with no excuse.
// close_limits_test.go has the limits.

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/shutting"
)

// longestDoubt is how long an office waits on a weak sign.
const longestDoubt = 100 * sec

// twoDials is how long a voter tries before it dials a third door.
const twoDials = 3 * sec / 2

func TestLiarsPutNoSealInDoubt(t *testing.T) {
	known.Bug(t, "three-voters-feign-a-blackout", "falsely-cut-short")
	t.Parallel()
	for _, seed := range []uint64{105, 499} {
		closeUnexcused(t, seed, drawSetting(seed, false))
	}
}

func TestLostGoodbyesHoldUpNoVillage(t *testing.T) {
	known.Bug(t, "lost-goodbyes-pass-for-a-blackout", `closed-late=(\d+|1m\d)(\.\d+)?s`) // under 70 s
	t.Parallel()
	for _, seed := range []uint64{7, 400} {
		closeUnexcused(t, seed, drawVillage(seed))
	}
}

// The programs of three voters are ended within a second, just before a failover, and only three others get through after it.
func TestThreeWhoQuitTogetherHoldUpNoVillage(t *testing.T) {
	known.Bug(t, "lost-goodbyes-pass-for-a-blackout", `closed-late=1m0\.\d+s`)
	t.Parallel()
	closeUnexcused(t, 5000379, drawVillage(5000379))
}

// The network fails for 6 s, and swallows the goodbyes of voters whose ballots are held. The office waits for them until its hard stop.
func TestLostGoodbyesOfHeldVotersHoldUpNoVillage(t *testing.T) {
	known.Bug(t, "lost-goodbyes-pass-for-a-blackout", `closed-late=1m3\d(\.\d+)?s`)
	t.Parallel()
	closeUnexcused(t, 9000848, drawVillage(9000848))
}

// The only one who gets in before the closing time says that he began while others still got through.
func TestAVillageBelievesOneWhoBeganBeforeItsLull(t *testing.T) {
	t.Parallel()
	closeUnexcused(t, 8000749, drawVillage(8000749))
}

func TestAVillageBelievesWhoeverTellsOfAnOutage(t *testing.T) {
	known.Bug(t, "outage-without-a-trace", `unserved=[12]\(`)
	t.Parallel()
	closeUnexcused(t, 245, drawVillage(245))
}

// A proxy fails over last call, and the first whom it kept out are back just after the closing time.
func TestAVillageWaitsForThoseBehindItsFirstStragglers(t *testing.T) {
	t.Parallel()
	closeUnexcused(t, 634, drawVillage(634))
}

// closeUnexcused reports each breach by itself, so that a mark hides no other.
func closeUnexcused(t *testing.T, seed uint64, x setting) {
	x.Unexcused = true
	for _, x.Stay = range []bool{false, true} {
		for _, breach := range newEvening(t, seed, x).play() {
			t.Errorf("seed %d, with the faults %v: %s", seed, x.Faults, breach)
		}
	}
}

// wayBack returns the longest of this office. One with added doors is large.
func (e *evening) wayBack() time.Duration {
	const small, large, perDoor, slowLines = 19 * sec, 35 * sec, 3 * sec, 7 * sec
	if e.AddedDoors == 0 {
		return small + slowLines
	}
	return large + time.Duration(e.AddedDoors)*perDoor + slowLines
}

// excusesWaits reports whether an open bug may make this close late, or cost it a vote. With the default times none does.
func (e *evening) excusesWaits() bool { return !e.Unexcused && e.LastCall != defaultLastCall }

// heldByLiars returns until when they can keep the office open. Twenty who get in, and say that they were kept out, send the
// bytes of a crowd behind a narrow link. Under any plan that blackout lasts until the last of them, and the seal must list it.
func (e *evening) heldByLiars(q int) time.Duration {
	var gotIn, ends []time.Duration
	for _, p := range e.people {
		if p.lies && len(p.heard) > 0 && (p.answeredAt > 0 || p.quitAt > 0) {
			gotIn = append(gotIn, p.heard[0])
		}
		if p.lies && len(p.heard) > 0 && e.excusesWaits() && e.passesForAStraggler(p, q) {
			ends = append(ends, p.heard[0])
		}
	}
	if len(gotIn) >= federation.MinFloor && !e.Unexcused && (e.excusesWaits() || e.lists(q, shutting.CutOff, outage{from: slices.Min(gotIn), to: slices.Max(gotIn)})) {
		ends = append(ends, gotIn...)
	}
	for _, o := range e.feignedOutages(q) {
		ends = append(ends, o.to)
	}
	if len(ends) == 0 {
		return 0
	}
	return slices.Max(ends) + e.wayBack()
}

// passesForAStraggler reports whether a liar has got in as the first honest voter would from a network whose failure
// another outage has hidden, and the seal lists that as a report. Before the closing time of any question he can do so alone,
// since all share one list. After that, he must be at least the third who gets in at the end of a lull that began by last call.
func (e *evening) passesForAStraggler(liar *resident, q int) bool {
	const firstBack = 5 * sec
	at, lastCall := liar.heard[0], e.lastCall(q)
	hides := func(o outage) bool { return o.from < at && o.to+e.wayBack() > lastCall }
	if !slices.ContainsFunc(e.outages, hides) || !e.lists(q, shutting.Reported, outage{from: at - sec, to: at}) {
		return false
	}
	gotIn := func(from, to time.Duration) (n int) {
		for _, p := range e.people {
			if len(p.heard) > 0 && p.heard[0] > from && p.heard[0] <= to {
				n++
			}
		}
		return n
	}
	// Every question closes with the first or the second.
	return liar.Arrives < max(e.closes(0), e.closes(1)) || gotIn(lastCall+sec, at-firstBack) == 0 && gotIn(at-firstBack, at) >= 3
}

// markedByLiars reports whether three came within a way back of a question's close. They pass for stragglers, behind whom there may be more.
func (e *evening) markedByLiars(q int) bool {
	came, closed := 0, e.Seal(leaf, q).Closed.Sub(federationtest.Opens)
	for _, p := range e.people {
		if p.lies && p.Arrives < closed && p.Arrives > closed-e.wayBack() {
			came++
		}
	}
	return !e.Unexcused && came >= 3
}

// feignedOutages returns the lulls from before a last call at whose end a liar has come, before that question's closing time.
// The office gets the same bytes from an honest voter whom an outage has kept out, and must then wait for the others.
// A lull counts only for a question whose own seal lists it, as an interruption that was reported.
func (e *evening) feignedOutages(sealed int) (feigned []outage) {
	const soonAfter = 4 * sec
	if !e.excusesWaits() {
		return nil
	}
	joins := []time.Duration{0}
	for _, p := range e.people {
		joins = append(joins, p.heard[:min(len(p.heard), 1)]...)
	}
	slices.Sort(joins)
	for q := range e.Questions {
		for i, ended := range joins[1:] {
			tells := func(p *resident) bool {
				return p.lies && e.claimedStart(p) >= joins[i]-2*twoDials && p.Arrives > joins[i] && p.Arrives < min(ended+soonAfter, e.closes(q))
			}
			lull := outage{from: joins[i], to: ended}
			if lull.from <= e.lastCall(sealed) && ended-lull.from >= twoDials && slices.ContainsFunc(e.people, tells) && e.lists(sealed, shutting.Reported, lull) {
				feigned = append(feigned, lull)
			}
		}
	}
	return feigned
}

// heldByLostGoodbyes returns until when those can keep a question open. Their limit counts from last call at a calm office,
// and otherwise from the closing time or the way back from an outage.
func (e *evening) heldByLostGoodbyes(q int) time.Duration {
	if !e.excusesWaits() || !slices.ContainsFunc(e.outages, e.lostGoodbyes) {
		return 0
	}
	if since := (outage{from: 3 * sec, to: e.closes(q)}); !e.lists(q, shutting.Down, since) && !e.lists(q, shutting.CutOff, since) {
		return e.lastCall(q) + longestDoubt
	}
	owed := e.closes(q)
	for _, o := range e.outages {
		if !o.traceless {
			owed = max(owed, o.to+e.wayBack())
		}
	}
	return owed + longestDoubt
}

// lostGoodbyes reports whether an outage has swallowed the goodbyes of several who had their answers.
// The office gets the same bytes if it has swallowed those answers, and goes on.
func (e *evening) lostGoodbyes(o outage) bool {
	lost := 0
	for _, p := range e.people {
		if p.answeredAt > o.from-p.RoundTrip && p.answeredAt < o.from+p.RoundTrip {
			lost++
		}
	}
	return lost >= 2
}

// deadDoorExplains reports whether a villager got in so soon that its wait tells of no outage.
func (e *evening) deadDoorExplains(w *resident) bool {
	killsADoor := func(fault string) bool {
		return fault == "replica0-off" || fault == "door-restart" || fault == "door-flaps"
	}
	return e.excusesWaits() && e.Village && slices.ContainsFunc(e.Faults, killsADoor) && w.heard[0]-w.Arrives < twoDials+4*w.RoundTrip
}
