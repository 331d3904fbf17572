package voter_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

// A trouble is what an office's doors do with a dial.
type trouble int

const (
	dropsDials trouble = iota
	hasNoLeader
	hasOneDoorLeft // which has no leader, while the others are dark
	hasStopped     // its machines refuse connections, and a browser is not told why
)

var troubles = map[string]trouble{"drops dials": dropsDials, "has no leader": hasNoLeader, "has one door left": hasOneDoorLeft, "has stopped": hasStopped}

// A wait is one visit to a small office that is in trouble, in virtual time.
type wait struct {
	trouble  trouble
	ends     time.Duration // the trouble
	dead     int           // a replica that stays dark after that, or -1
	lastCall time.Duration // before the closing time
	hardStop time.Duration // into the visit, or 0 if that is far off
	slow     time.Duration // by how much the device's clock is
	before   func(*desk)   // what happened before the trouble, if anything
	seed     byte
}

// play returns when each dial began, when the kernel sent the first packet of a dial or repeated it, and when a door had the join.
func (w wait) play(until time.Duration) (dials, packets []time.Duration, joined time.Duration) {
	const step, roundTrip = 50 * time.Millisecond, 100 * time.Millisecond
	d := newDesk()
	manifest := *d.config.Manifest
	manifest.Mixing.LastCall = w.lastCall
	d.config.Manifest, d.config.Rand, d.effects = &manifest, rand.NewChaCha8([32]byte{w.seed}), nil
	if w.hardStop > 0 {
		d.config.Began = manifest.Referenda[rail].Closes.Add(manifest.Mixing.Overtime - w.hardStop - w.slow)
	}
	if d.visit(); w.before != nil {
		w.before(d)
	}
	unavailable := protocol.Frame(protocol.KindRefusal, protocol.Refusal{Code: protocol.Unavailable}.Sign(lanvale.Signer(home, 0)))
	began, to := map[voter.Link]time.Duration{}, map[voter.Link]int{}
	for seen := 0; d.now < until; d.now += step {
		d.note(d.Timer(d.now))
		for ; seen < len(d.effects); seen++ {
			switch e := d.effects[seen]; e.Action {
			case voter.Dial:
				began[e.Link], to[e.Link], dials = d.now, e.To.Replica, append(dials, d.now)
			case voter.Close:
				delete(began, e.Link)
			default:
			}
		}
		for _, link := range slices.Sorted(maps.Keys(began)) {
			age := d.now - began[link]
			if isSentAt(age) {
				packets = append(packets, d.now)
				if d.now >= w.ends && to[link] != w.dead {
					return dials, packets, d.now + 3*roundTrip
				}
			}
			switch {
			case age != 3*roundTrip || began[link] >= w.ends:
			case w.trouble == hasNoLeader, w.trouble == hasOneDoorLeft && to[link] == 0:
				d.note(d.Connected(d.now, link))
				d.note(d.Frame(d.now, link, unavailable))
			case w.trouble == hasStopped:
				d.note(d.Closed(d.now, link, voter.ErrNoReason))
			}
		}
	}
	return dials, packets, until
}

// isSentAt reports whether Linux sends the first packet of an unanswered dial at some age.
func isSentAt(age time.Duration) bool {
	return age%time.Second == 0 && slices.Contains([]time.Duration{0, 1, 2, 3, 4, 5, 7, 11, 19}, age/time.Second)
}

func countBetween(times []time.Duration, from, to time.Duration) (count int) {
	for _, at := range times {
		if from <= at && at < to {
			count++
		}
	}
	return count
}

func holdsATicket(d *desk) {
	d.say(protocol.Ticket{Lanes: bothLanes, Asked: 1}.Frame())
	d.note(d.Closed(d.now, d.dial.Link, nil))
}

func leavesANotice(d *desk) {
	d.refuse(protocol.Unheard)
	d.refuse(protocol.Unheard)
	d.effects = slices.DeleteFunc(d.effects, func(e voter.Effect) bool { return e.Action == voter.Dial && e.Data[0] != byte(protocol.KindNotice) })
}

const shortLastCall, defaultLastCall = 8 * time.Second, 12 * time.Minute

// The counts are of the second to fifth minute.
func TestTheLongerAVoterWaitsTheLessSheSends(t *testing.T) {
	t.Parallel()
	for name, trouble := range troubles {
		for _, c := range []struct {
			lastCall       time.Duration
			before         func(*desk)
			dials, packets int
		}{
			{shortLastCall, nil, 35, 180},
			{shortLastCall, holdsATicket, 35, 180},
			{defaultLastCall, nil, 11, 50},
			{defaultLastCall, holdsATicket, 11, 50},
		} {
			dials, packets, _ := wait{trouble: trouble, ends: time.Hour, lastCall: c.lastCall, before: c.before}.play(5 * time.Minute)
			late, latePackets := countBetween(dials, time.Minute, time.Hour), countBetween(packets, time.Minute, time.Hour)
			said := fmt.Sprintf("an office %s, with a last call of %v and ticket %t: %d dials and %d packets in the first minute, then %d and %d",
				name, c.lastCall, c.before != nil, len(dials)-late, len(packets)-latePackets, late, latePackets)
			if t.Log(said); late > c.dials || latePackets > c.packets || late > 4*(len(dials)-late) {
				t.Error("too many")
			}
		}
	}
}

func TestAVoterIsBackWithinTheWayBackFromEveryKindOfTrouble(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	for range 150 {
		w := wait{trouble: trouble(rng.IntN(len(troubles))), dead: rng.IntN(4) - 1, lastCall: shortLastCall, seed: byte(rng.Uint32())}
		w.ends = time.Duration(rng.Int64N(int64(time.Second << rng.IntN(8))))
		limit := w.ends + timing.WayBack(w.ends, timing.Office{Replicas: 3})
		if _, _, joined := w.play(time.Hour); joined > limit {
			t.Fatalf("%+v: joined after %v, and the office waits until %v", w, joined, limit)
		}
	}
}

func TestNobodySleepsThroughTheHardStopOfAnOfficeThatHasRoom(t *testing.T) {
	t.Parallel()
	// The office is back at least so long before its hard stop, and the voter must have so long to spare.
	for _, c := range []struct{ back, spare time.Duration }{{timing.LastRun, 0}, {8500 * time.Millisecond, timing.Reach}} {
		rng := rand.New(rand.NewPCG(1, 1))
		for range 200 {
			w := wait{trouble: trouble(rng.IntN(len(troubles))), dead: rng.IntN(4) - 1, lastCall: shortLastCall, seed: byte(rng.Uint32())}
			w.hardStop = 30*time.Second + time.Duration(rng.Int64N(int64(time.Minute)))
			w.ends = w.hardStop - c.back - time.Duration(rng.Int64N(int64(10*time.Second)))
			if _, _, joined := w.play(time.Hour); joined > w.hardStop-c.spare {
				t.Fatalf("%+v: joined after %v", w, joined)
			}
		}
	}
}

func TestASlowClockCostsNoVoteAtTheHardStop(t *testing.T) {
	t.Parallel()
	known.Bug(t, "slow-clock-sleeps-through-the-hard-stop", "joined after")
	for seed := range byte(40) {
		w := wait{trouble: hasNoLeader, ends: 91 * time.Second, hardStop: 100 * time.Second, slow: time.Minute, lastCall: shortLastCall, seed: seed}
		if _, _, joined := w.play(time.Hour); joined > w.hardStop {
			t.Fatalf("%+v: joined after %v", w, joined)
		}
	}
}

// She is on a second device, or has begun after last call.
func TestAVoterWhoBeginsShortlyBeforeTheCloseKeepsToTheWayBack(t *testing.T) {
	t.Parallel()
	const ends, closes = 70 * time.Second, 90 * time.Second
	for seed := range byte(20) {
		w := wait{trouble: hasStopped, ends: ends, hardStop: closes + lanvale.Manifest.Mixing.Overtime, lastCall: defaultLastCall, seed: seed}
		if _, _, joined := w.play(time.Hour); joined > closes {
			t.Fatalf("%+v: joined after %v", w, joined)
		}
	}
}

func TestAVoterIsSoonBackAfterAShortTimeWithoutALeader(t *testing.T) {
	t.Parallel()
	for seed := range byte(20) {
		w := wait{trouble: hasNoLeader, ends: 7 * time.Second, dead: -1, lastCall: defaultLastCall, seed: seed}
		if _, _, joined := w.play(time.Hour); joined > w.ends+3*time.Second {
			t.Fatalf("%+v: joined after %v", w, joined)
		}
	}
}

// The device's clock is years behind the office's.
func TestAVoterKnowsTheHardStopFromHerEnquiry(t *testing.T) {
	m := lanvale.Manifest
	hardStop := m.Referenda[rail].Closes.Add(m.Mixing.Overtime).Sub(federationtest.Opens)
	for range 10 { // since her pauses are random
		synctest.Test(t, func(t *testing.T) {
			began, config := time.Now(), configOf(0)
			config.Choices[rail] = yes
			o := &gatedOffice{farOffice: farOffice{manifest: m, roundTrip: 100 * time.Millisecond}, refuses: true}
			foyer := voter.NewFoyer(config, o)
			_, _ = foyer.Enquire(t.Context(), nil)
			o.pipes[0].close()
			synctest.Wait()
			o.opens = began.Add(hardStop - 5*time.Second)
			ctx, leave := context.WithCancel(t.Context())
			_, _ = foyer.Vote(ctx, config, new(voter.Memory), func(p voter.Progress) {
				if p.Stage == voter.Queued {
					leave()
				}
			})
			if leave(); time.Since(began) > hardStop {
				t.Errorf("she joined %v after the hard stop", time.Since(began)-hardStop)
			}
		})
	}
}

func TestANoticeThatFindsNoOfficeSendsLittle(t *testing.T) {
	t.Parallel()
	for name, trouble := range troubles {
		dials, packets, _ := wait{trouble: trouble, ends: time.Hour, lastCall: shortLastCall, before: leavesANotice}.play(2 * timing.NoticePatience)
		if t.Logf("an office %s: %d dials, %d packets", name, len(dials), len(packets)); len(dials) > 14 || len(packets) > 55 {
			t.Error("too many")
		}
	}
}

func TestAFoyerWhoseEnquiriesAreDroppedAsksEverLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &gatedOffice{farOffice: farOffice{manifest: lanvale.Manifest, roundTrip: 100 * time.Millisecond}, opens: time.Now().Add(10 * time.Minute)}
		foyer := voter.NewFoyer(configOf(0), o)
		defer foyer.Close()
		_, _ = foyer.Enquire(t.Context(), nil)
		time.Sleep(time.Until(o.opens))
		if packets := o.packets.Load(); packets > 90 {
			t.Errorf("%d packets in ten minutes", packets)
		}
		if time.Sleep(4 * time.Minute); foyer.Keys() == nil {
			t.Error("it has not got through")
		}
	})
}

func TestAVoterIsSoonBackAfterHalfAMinuteWithoutALeader(t *testing.T) {
	t.Parallel()
	known.Bug(t, "voters-come-back-late", "after the outage")
	var longest time.Duration
	for seed := range byte(20) {
		w := wait{trouble: hasNoLeader, ends: 30 * time.Second, dead: -1, lastCall: defaultLastCall, seed: seed}
		_, _, joined := w.play(time.Hour)
		longest = max(longest, joined-w.ends)
	}
	if longest > 3*time.Second {
		t.Errorf("a voter joined %v after the outage", longest)
	}
}
