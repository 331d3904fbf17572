package voter_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// countDown returns how many more effects each voter has until it is killed.
func (w *town) countDown() map[*simulation.Voter]int {
	left := map[*simulation.Voter]int{}
	w.cut = func(v *simulation.Voter, e voter.Effect) bool {
		if e.Action == voter.Report || e.Action == voter.SetTimer {
			return false
		}
		left[v]--
		return left[v] == 0
	}
	return left
}

// The first round meets a pool below its floor, and a later one a pool above it.
func TestALodgerIsKilledAtEveryStep(t *testing.T) {
	w := newVillage(t)
	left, states := w.countDown(), map[voter.State]int{}
	for states[voter.Saved] < batch {
		for step, killed := 1, true; killed; step++ {
			v := w.add(func(p *simulation.Plan) { p.Silent, p.Lodge, p.LeavesHeld = w.Chance(0.5), true, true })
			left[v] = step
			if err := w.Await("the lodger's answer", 5*time.Second, func() bool { return v.Done }); err != nil {
				t.Fatal(err)
			}
			states[resultOf(v, park).State]++
			killed = left[v] <= 0
		}
	}
	w.Run(closes + time.Minute - w.Now())
	if counts := w.Seal(home, park).Counts; w.Err() != nil || len(states) != 2 || states[voter.Held] != floor-1 || counts[no] != uint64(len(w.Voters)) {
		t.Errorf("%d voters were told %v, and the seal counts %v: %v", len(w.Voters), states, counts, w.Err())
	}
}

// TestKilledAtEveryStep kills a voter before its first effect, another before
// its second, and so on, until one gets through untouched.
func TestKilledAtEveryStep(t *testing.T) {
	for name, offence := range map[string]shuffle.Offence{"calm": 0, "jammed": shuffle.WrongVector} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			left := w.countDown()
			for step, killed := 1, true; killed; {
				var victims []*simulation.Voter
				for range 5 {
					v := w.add(func(p *simulation.Plan) { p.Silent = step%2 == 0 })
					left[v], victims = step, append(victims, v)
					step++
				}
				w.add(func(p *simulation.Plan) { p.Offence = offence })
				w.serve(victims...)
				w.wantSaved(victims...)
				killed = left[victims[4]] <= 0
				if offence != 0 && !killed && !slices.ContainsFunc(w.seen[victims[4]], func(p voter.Progress) bool { return p.Blame }) {
					t.Fatal("the jammer missed the batch")
				}
			}
		})
	}
}

func TestFailover(t *testing.T) {
	// No voter sees the moments at which the relay sends the mixed envelopes, or a run key.
	const atMixed, atKey voter.Stage = 253, 254
	var invitation shuffle.Header // the latest
	leader := func(w *town) *world.Machine { return w.Leader(home) }
	relay := func(w *town) *world.Machine {
		id := w.Manifest.Offices[home].Relays[invitation.Key.By.Relay]
		return w.Offices[id.Office][id.Replica]
	}
	kill := func(_ *town, m *world.Machine) { m.Kill() }
	pause := func(_ *town, m *world.Machine) { m.Pause() }
	cutOff := func(w *town, m *world.Machine) {
		for _, replica := range w.Offices[home] {
			w.Cut(replica, m)
		}
	}
	calm := newTown(t)
	usual := calm.serve(calm.add(nil))
	// The limit is on the simulated time that the fault adds for a whole batch.
	for _, c := range []struct {
		name   string
		at     voter.Stage // zero for before anybody comes
		target func(*town) *world.Machine
		fault  func(*town, *world.Machine)
		limit  time.Duration
	}{
		{"leader killed before", 0, leader, kill, time.Second},
		{"leader killed in the queue", voter.Joined, leader, kill, time.Second},
		{"leader killed at the commit", voter.Invited, leader, kill, time.Second},
		{"leader killed at the vector", voter.Mixing, leader, kill, 2 * time.Second},
		{"leader killed at the reply", atMixed, leader, kill, 2 * time.Second},
		{"leader killed at the key", atKey, leader, kill, 2 * time.Second},
		{"leader paused before", 0, leader, pause, 4 * time.Second},
		{"leader paused in the queue", voter.Joined, leader, pause, 5 * time.Second},
		{"relay killed at the commit", voter.Invited, relay, kill, 2 * time.Second},
		{"relay killed at the vector", voter.Mixing, relay, kill, 2 * time.Second},
		{"relay killed at the reply", atMixed, relay, kill, 2 * time.Second},
		{"relay killed at the key", atKey, relay, kill, 2 * time.Second},
		{"relay paused at the commit", voter.Invited, relay, pause, 4 * time.Second},
		{"relay paused at the vector", voter.Mixing, relay, pause, 4 * time.Second},
		{"relay paused at the reply", atMixed, relay, pause, 4 * time.Second},
		{"relay paused at the key", atKey, relay, pause, 4 * time.Second},
		{"relay cut off from the office", voter.Invited, relay, cutOff, 10 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			w, struck := newTown(t), false
			strike := func(_ *simulation.Voter, p voter.Progress) {
				if p.Stage == c.at && !struck {
					struck = true
					c.fault(w, c.target(w))
				}
			}
			strike(nil, voter.Progress{})
			w.onAnswer(protocol.TopicMixed, func() { strike(nil, voter.Progress{Stage: atMixed}) })
			w.onAnswer(protocol.TopicKey, func() { strike(nil, voter.Progress{Stage: atKey}) })
			w.tamper = func(_ *simulation.Voter, frame []byte) []byte {
				if kind, body := protocol.Split(frame); kind == protocol.KindInvitation {
					invitation = must.Get(shuffle.InvitationHeader(body))
				}
				return frame
			}
			w.add(func(p *simulation.Plan) { p.Watch = strike })
			w.fill()
			voters := slices.Clone(w.Voters)
			added := w.serve(voters...) - usual
			t.Log("added", added)
			if w.wantSaved(voters...); added > c.limit || !struck {
				t.Errorf("the fault added %v, want at most %v", added, c.limit)
			}
		})
	}
}

// Its first answer takes longer than the pause between two dials, so it dials all three
// replicas. They must not take that for a second device. It gives none of them up.
func TestFarVoterGetsThrough(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 1500 * time.Millisecond} {
		w, dialled := newVillage(t), []int{}
		v := w.add(func(p *simulation.Plan) { p.RoundTrip = roundTrip })
		w.cut = func(who *simulation.Voter, e voter.Effect) bool {
			if who == v && e.Action == voter.Dial {
				dialled = append(dialled, e.To.Replica)
			}
			return false
		}
		w.Run(5 * time.Second)
		t.Log(w.serve(v))
		w.wantSaved(v)
		if len(dialled) != 3 || w.count(v, voter.Retrying)+w.count(v, voter.Refused) > 0 ||
			w.count(v, voter.Joined) != 1 || w.count(v, voter.Lodging) != len(v.Choices) {
			t.Errorf("at %v, after dials to %v: %+v", roundTrip, dialled, w.seen[v])
		}
	}
}

func refusedAs(err error, code protocol.Code) bool {
	refusal, _ := errors.AsType[protocol.Refusal](err)
	return refusal.Code == code
}

func hasToken(v *simulation.Voter) bool {
	return len(v.Wallet) > 0 && len(must.Get(voter.ParseWallet(v.Wallet)).Tokens) > 0
}

func wantRefusal(t *testing.T, result voter.Result, code protocol.Code) {
	t.Helper()
	if result.State != voter.NotSaved || !refusedAs(result.Err, code) {
		t.Errorf("got %+v, want the refusal %q", result, code)
	}
}

func TestVisits(t *testing.T) {
	w := newTown(t)
	early := w.add(func(p *simulation.Plan) { p.Choices, p.Returns = voter.Choices{later: yes}, 24*time.Hour })
	w.Run(5 * time.Second)
	if last := w.seen[early][len(w.seen[early])-1]; !refusedAs(last.Err, protocol.NotOpen) || hasToken(early) {
		t.Fatalf("a referendum that is not open gave %+v", last)
	}
	early.Done = true // the simulation would bring it back

	first := w.again(early, voter.Choices{rail: yes})
	w.serve(first)
	w.wantSaved(first) // so coming early cost no token

	second := w.again(first, voter.Choices{rail: no, park: no})
	w.serve(second)
	if got := resultOf(second, rail); got.Choice != yes || got.State != voter.Saved {
		t.Errorf("a saved ballot changed to %+v", got)
	}
	if got := resultOf(second, park); got.State != voter.Saved || got.Receipt.Cast.Run == resultOf(second, rail).Receipt.Cast.Run {
		t.Errorf("a question that was left out had no batch of its own: %+v", got)
	}

	elsewhere := w.add(func(p *simulation.Plan) { p.Place = first.Place })
	w.serve(elsewhere)
	wantRefusal(t, resultOf(elsewhere, rail), protocol.Served)

	w.Run(2 * closes)
	third := w.again(second, voter.Choices{later: no})
	for range batch {
		w.add(func(p *simulation.Plan) { p.Choices = voter.Choices{later: yes} })
	}
	w.RunUntil(closes, func() bool { return third.Done })
	w.wantSaved(third)
	if len(third.Results) != 3 {
		t.Errorf("the earlier receipts are gone: %+v", third.Results)
	}
}

func TestNoAnswerIsAFinalBallotThatAddsToNoTurnout(t *testing.T) {
	w := newTown(t)
	v := w.add(func(p *simulation.Plan) { p.Choices[park] = voter.NoAnswer })
	w.serve(v)
	back, elsewhere := w.again(v, voter.Choices{park: yes}), w.add(func(p *simulation.Plan) { p.Place = v.Place })
	w.RunUntil(time.Minute, func() bool { return back.Done && elsewhere.Done })
	if got := resultOf(back, park); got.State != voter.Saved || got.Choice != voter.NoAnswer || w.count(back, voter.Joined) > 0 {
		t.Errorf("on the next visit: %+v", got)
	}
	wantRefusal(t, resultOf(elsewhere, park), protocol.Served)
	w.Run(closes + time.Minute)
	if seal := w.Seal(home, park); seal.NoAnswer != uint64(1+len(w.Fillers)) || seal.Ballots() != batch-1 {
		t.Errorf("the seal has %+v", seal.Tally)
	}
}

func TestReturnAfterTheClose(t *testing.T) {
	w := newTown(t)
	vanishAt := func(stage voter.Stage) *simulation.Voter {
		return w.add(func(p *simulation.Plan) {
			p.Returns, p.Choices = closes, voter.Choices{rail: yes}
			p.Watch = func(v *simulation.Voter, progress voter.Progress) {
				if progress.Stage == stage && w.count(v, voter.Resumed) == 0 && w.Now() < closes {
					v.Vanish()
				}
			}
		})
	}
	queued, missing, mixed, issued := vanishAt(voter.Invited), vanishAt(0), vanishAt(voter.Mixing), vanishAt(voter.Issued)
	w.cut = func(v *simulation.Voter, e voter.Effect) bool { return v == missing && sends(e, protocol.KindAnswer) }
	w.serve(w.add(nil))
	for _, v := range []*simulation.Voter{missing, mixed, issued} {
		config := voter.Config{Manifest: w.Manifest, Office: home, Key: v.Credential, Choices: v.Choices}
		next := must.Get(voter.NewSession(config, v.Wallet))
		next.Start(0)
		if got := next.Results()[0]; got.State != voter.NotKnown || got.Err != nil {
			t.Errorf("the wallet of voter %d says %+v", v.Number, got)
		}
	}
	w.Run(closes + time.Minute)
	w.wantSaved(mixed, issued)
	for _, v := range []*simulation.Voter{missing, queued} {
		wantRefusal(t, resultOf(v, rail), protocol.Unheard) // its ticket says that it asked in time
		wantNotice(t, v, voter.NoticeInSeal)
	}
	if hasToken(queued) {
		t.Error("a voter who sent no answer has a token")
	}
}

func TestDamagedReceiptsAreAskedForAgain(t *testing.T) {
	w, damaged := newTown(t), false
	v := w.add(nil)
	w.tamper = func(to *simulation.Voter, frame []byte) []byte {
		if kind, _ := protocol.Split(frame); to == v && kind == protocol.KindReceipts && !damaged {
			damaged, frame = true, slices.Clone(frame)
			frame[len(frame)-1] ^= 1
		}
		return frame
	}
	w.serve(v)
	if w.wantSaved(v); w.count(v, voter.Joined) != 2 || w.count(v, voter.Mixing) != 1 {
		t.Errorf("it did not simply ask another replica: %+v", w.seen[v])
	}
}

func TestWaitAfterRefusals(t *testing.T) {
	const second = time.Second
	for _, c := range []struct {
		code       protocol.Code
		retryAfter time.Duration
		waits      []time.Duration // the least
		quarters   int             // the most, in quarters of that
		replicas   []int
	}{
		{protocol.Unavailable, second, []time.Duration{0, 0, 66 * time.Millisecond}, 7, []int{0, 1, 2}},
		{protocol.Reserved, second, []time.Duration{second, second}, 5, []int{0, 0}},
		{protocol.NotOpen, 50 * second, []time.Duration{timing.MostPause}, 5, []int{0}},
		{protocol.Overloaded, 3 * second, []time.Duration{3 * second, 4 * second}, 9, []int{0, 2}},
	} {
		config := configOf(0)
		config.Choices[rail] = yes
		s, now := must.Get(voter.NewSession(config, nil)), time.Duration(0)
		refusal := protocol.Refusal{Code: c.code, RetryAfter: c.retryAfter}.Sign(lanvale.Signer(home, 0))
		s.Start(now)
		for i, want := range c.waits {
			effects := s.Frame(now, voter.Link(i+1), protocol.Frame(protocol.KindRefusal, refusal))
			retry := effects[slices.IndexFunc(effects, func(e voter.Effect) bool { return e.Progress != nil && e.Progress.Stage == voter.Retrying })].Progress
			if retry.Wait < want || retry.Wait > want*time.Duration(c.quarters)/4 || retry.Replica.Replica != c.replicas[i] {
				t.Errorf("%v, number %d: %+v", c.code, i+1, retry)
			}
			now += retry.Wait
			s.Timer(now)
		}
	}
}
