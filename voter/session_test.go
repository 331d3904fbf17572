package voter_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/voter"
	"referendum/wire"
)

// TestKilledAtEveryStep kills a voter before its first effect, another before
// its second, and so on, until one gets through untouched.
func TestKilledAtEveryStep(t *testing.T) {
	for name, offence := range map[string]shuffle.Offence{"calm": 0, "jammed": shuffle.WrongVector} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			left := map[*simulation.Voter]int{} // effects until the kill
			w.cut = func(v *simulation.Voter, e voter.Effect) bool {
				if e.Action == voter.Report || e.Action == voter.SetTimer {
					return false
				}
				left[v]--
				return left[v] == 0
			}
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
	// No voter sees the moment at which the relay sends the ballots.
	const atBundle voter.Stage = 254
	leader := func(w *town, _ voter.Progress) *world.Machine { return w.Leader(home) }
	relay := func(w *town, p voter.Progress) *world.Machine {
		id := w.Manifest.RelayOrder(home, p.Run)[0]
		w.relayFault = true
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
		at     voter.Stage // zero for before anybody comes, or atBundle
		target func(*town, voter.Progress) *world.Machine
		fault  func(*town, *world.Machine)
		limit  time.Duration
	}{
		{"leader killed before", 0, leader, kill, time.Second},
		{"leader killed in the queue", voter.Joined, leader, kill, time.Second},
		{"leader killed at the commit", voter.Invited, leader, kill, time.Second},
		{"leader killed at the vector", voter.Mixing, leader, kill, 2 * time.Second},
		{"leader killed at the ballot", atBundle, leader, kill, 2 * time.Second},
		{"leader paused before", 0, leader, pause, 4 * time.Second},
		{"leader paused in the queue", voter.Joined, leader, pause, 5 * time.Second},
		{"relay killed at the commit", voter.Invited, relay, kill, 2 * time.Second},
		{"relay killed at the deposit", voter.Deposited, relay, kill, 2 * time.Second},
		{"relay killed at the vector", voter.Mixing, relay, kill, 2 * time.Second},
		{"relay killed at the ballot", atBundle, relay, kill, 2 * time.Second},
		{"relay paused at the commit", voter.Invited, relay, pause, 4 * time.Second},
		{"relay paused at the deposit", voter.Deposited, relay, pause, 4 * time.Second},
		{"relay paused at the vector", voter.Mixing, relay, pause, 4 * time.Second},
		{"relay paused at the ballot", atBundle, relay, pause, 4 * time.Second},
		{"relay cut off from the office", voter.Invited, relay, cutOff, 10 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			w, struck := newTown(t), false
			strike := func(_ *simulation.Voter, p voter.Progress) {
				if p.Stage == c.at && !struck {
					struck = true
					c.fault(w, c.target(w, p))
				}
			}
			strike(nil, voter.Progress{})
			w.onBundle(func(run shuffle.RunID) { strike(nil, voter.Progress{Stage: atBundle, Run: run}) })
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

// The town checks that the voter also stays with the batch's relay.
func TestFarVoterGetsThrough(t *testing.T) {
	w := newTown(t)
	v := w.add(func(p *simulation.Plan) { p.RoundTrip = 1500 * time.Millisecond })
	w.Run(5 * time.Second)
	t.Log(w.serve(v))
	if w.wantSaved(v); w.count(v, voter.Retrying) > 0 {
		t.Errorf("it took a server for dead: %+v", w.seen[v])
	}
}

func wantRefusal(t *testing.T, result voter.Result, code protocol.Code) {
	t.Helper()
	if refusal, _ := errors.AsType[protocol.Refusal](result.Err); result.State != voter.NotSaved || refusal.Code != code {
		t.Errorf("got %+v, want the refusal %q", result, code)
	}
}

func TestVisits(t *testing.T) {
	w := newTown(t)
	early := w.add(func(p *simulation.Plan) { p.Choices = voter.Choices{later: yes} })
	w.serve(early)
	if err := resultOf(early, later).Err; !errors.Is(err, voter.ErrNotOffered) || len(early.Wallet) > 0 {
		t.Fatalf("a referendum that is not open gave %v, and a wallet of %d bytes", err, len(early.Wallet))
	}

	first := w.again(early, voter.Choices{rail: yes})
	w.serve(first)
	w.wantSaved(first) // so coming early cost no token

	second := w.again(first, voter.Choices{rail: no, park: no, later: yes})
	w.serve(second)
	if got := resultOf(second, rail); got.Choice != yes || got.State != voter.Saved {
		t.Errorf("a saved ballot changed to %+v", got)
	}
	if resultOf(second, park).State != voter.Saved || w.count(second, voter.Joined) > 0 {
		t.Errorf("the spare token was not simply cast: %+v", w.seen[second])
	}
	if err := resultOf(second, later).Err; !errors.Is(err, voter.ErrAnotherVisit) {
		t.Errorf("got %v for a new referendum beside a late ballot", err)
	}

	elsewhere := w.add(func(p *simulation.Plan) { p.Place = first.Place })
	w.serve(elsewhere)
	wantRefusal(t, resultOf(elsewhere, rail), protocol.Served)

	w.Run(2 * closes)
	third := w.again(second, voter.Choices{later: no})
	for range batch {
		w.add(func(p *simulation.Plan) { p.Choices = voter.Choices{later: yes} })
	}
	w.serve(third)
	w.wantSaved(third)
	if len(third.Results) != 3 {
		t.Errorf("the earlier receipts are gone: %+v", third.Results)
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
	w.cut = func(v *simulation.Voter, e voter.Effect) bool { return v == missing && sends(e, protocol.KindVector) }
	w.serve(w.add(nil))
	for _, v := range []*simulation.Voter{missing, mixed, issued} {
		config := voter.Config{Manifest: w.Manifest, Office: home, Key: v.Credential}
		if got := must.Get(voter.NewSession(config, v.Wallet)).Results()[0]; got.State != voter.NotKnown || got.Err != nil {
			t.Errorf("the wallet of voter %d says %+v", v.Number, got)
		}
	}
	w.Run(closes + time.Minute)
	w.wantSaved(mixed, issued)
	wantRefusal(t, resultOf(missing, rail), protocol.Closed)
	// This one is told that nothing is open, and the simulation will bring it back.
	if last := w.seen[queued][len(w.seen[queued])-1]; last.Stage != voter.Refused || len(queued.Wallet) > 0 {
		t.Errorf("a voter without a token ended with %+v", last)
	}
}

// TestUnsafeOutcomes has the office's majority, or one replica, lie to a voter.
func TestUnsafeOutcomes(t *testing.T) {
	majority := func(o *record.Outcome) federation.Statement {
		return lanvale.Majority(home, record.PurposeOutcome, o.Encode())
	}
	for name, c := range map[string]struct {
		forge func(o *record.Outcome, place int) federation.Statement
		want  error
	}{
		"another token's polynomial": {func(o *record.Outcome, _ int) federation.Statement {
			o.Polynomials[0] = o.Polynomials[1]
			return majority(o)
		}, voter.ErrUnsafe},
		"a crowd below the floor": {func(o *record.Outcome, place int) federation.Statement {
			few := make([]byte, (batch+7)/8)
			few[place/8] = 1 << (place % 8)
			o.Members = shuffle.ReadPlaces(wire.NewReader(append(wire.AppendU16(nil, batch), few...)))
			for lane := range o.Polynomials {
				o.Polynomials[lane] = shuffle.NewPolynomial(make([]shuffle.Tag, o.Members.Len()))
			}
			return majority(o)
		}, shuffle.ErrVoid},
		"blame from one replica": {func(o *record.Outcome, _ int) federation.Statement {
			o.Kind = record.Blame
			return lanvale.Signer(home, 0).Statement(record.PurposeOutcome, o.Encode())
		}, nil},
		"blame of another run": {func(o *record.Outcome, _ int) federation.Statement {
			o.Kind, o.Run[20] = record.Blame, ^o.Run[20]
			return majority(o)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w, forged := newTown(t), false
			v := w.add(nil)
			w.tamper = func(to *simulation.Voter, frame []byte) []byte {
				kind, body := protocol.Split(frame)
				if to != v || kind != protocol.KindOutcome || forged {
					return frame
				}
				forged = true
				outcome := must.Get(record.OpenOutcome(w.Manifest, home, body, nil))
				config := shuffle.MemberConfig{Manifest: w.Manifest, Office: home}
				member := must.Get(shuffle.RestoreMember(config, must.Get(voter.ParseWallet(v.Wallet)).Member))
				return c.forge(&outcome, member.Place()).Append([]byte{byte(kind)})
			}
			w.serve(v)
			if c.want == nil {
				w.wantSaved(v) // by the next relay, with tokens that were never opened
			} else if err := resultOf(v, rail).Err; !errors.Is(err, c.want) || w.count(v, voter.Cast) > 0 {
				t.Errorf("got %v after %d ballots, want %v", err, w.count(v, voter.Cast), c.want)
			}
		})
	}
}

func TestDamagedReplyIsAskedForAgain(t *testing.T) {
	w, damaged := newTown(t), false
	v := w.add(nil)
	w.tamper = func(to *simulation.Voter, frame []byte) []byte {
		if kind, _ := protocol.Split(frame); to == v && kind == protocol.KindReply && !damaged {
			damaged = true
			frame[len(frame)-1] ^= 1
		}
		return frame
	}
	w.serve(v)
	if w.wantSaved(v); w.count(v, voter.Watching) != 2 {
		t.Errorf("it used %d relays, want 2", w.count(v, voter.Watching))
	}
}

func TestEarlyCloseKeepsThePlaceForTheRest(t *testing.T) {
	for _, code := range []protocol.Code{protocol.Closed, protocol.Stranded} {
		w, told := newTown(t), false
		v := w.add(nil)
		w.tamper = func(to *simulation.Voter, frame []byte) []byte {
			if kind, _ := protocol.Split(frame); to != v || kind != protocol.KindQueued || told {
				return frame
			}
			told = true
			refusal := protocol.Refusal{Code: code, Subject: v.Credential.Public(), Referenda: []int{later}}
			return protocol.Frame(protocol.KindRefusal, refusal.Sign(lanvale.Signer(home, 0)))
		}
		v.Choices[later] = yes
		w.Run(5 * time.Second)
		w.serve(v)
		wantRefusal(t, resultOf(v, later), code)
		if resultOf(v, rail).State != voter.Saved || w.count(v, voter.Joined) != 1 {
			t.Errorf("after %q: %+v", code, w.seen[v])
		}
	}
}

func TestWaitAfterRefusals(t *testing.T) {
	const second = time.Second
	for _, c := range []struct {
		code       protocol.Code
		retryAfter time.Duration
		waits      []time.Duration // before jitter
		replicas   []int
	}{
		{protocol.Unavailable, second, []time.Duration{0, 0, second / 10}, []int{0, 1, 2}},
		{protocol.Reserved, second, []time.Duration{second, second}, []int{0, 0}},
		{protocol.NotOpen, 50 * second, []time.Duration{3 * second}, []int{0}},
		{protocol.Overloaded, 3 * second, []time.Duration{3 * second, 6 * second, 8 * second, 8 * second}, []int{0, 1, 2, 0}},
	} {
		config := configOf(0)
		config.Choices[rail] = yes
		s, now := must.Get(voter.NewSession(config, nil)), time.Duration(0)
		refusal := protocol.Refusal{Code: c.code, RetryAfter: c.retryAfter}.Sign(lanvale.Signer(home, 0))
		s.Start(now)
		for i, want := range c.waits {
			effects := s.Frame(now, voter.Link(i+1), protocol.Frame(protocol.KindRefusal, refusal))
			retry := effects[slices.IndexFunc(effects, func(e voter.Effect) bool { return e.Progress != nil && e.Progress.Stage == voter.Retrying })].Progress
			if retry.Wait < want || retry.Wait > want*5/4 || retry.Replica.Replica != c.replicas[i] {
				t.Errorf("%v, number %d: %+v", c.code, i+1, retry)
			}
			now += retry.Wait
			s.Timer(now)
		}
	}
}

// The town checks that the voter watches at the relay that the run id picks.
func TestARelayHintDoesNotPickTheRelay(t *testing.T) {
	w, misled := newTown(t), false
	v := w.add(nil)
	w.tamper = func(to *simulation.Voter, frame []byte) []byte {
		if kind, body := protocol.Split(frame); to == v && kind == protocol.KindRelay {
			misled = true
			return protocol.Relay{Index: (must.Get(protocol.ParseRelay(body)).Index + 1) % federation.MinRelays}.Frame()
		}
		return frame
	}
	for range batch - 5 {
		w.add(nil)
	}
	w.Run(15 * time.Second)
	if w.wantSaved(v); !misled {
		t.Error("the office named no relay")
	}
}
