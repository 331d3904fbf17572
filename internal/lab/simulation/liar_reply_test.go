package simulation_test

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// These lies spoil a reply, to time what its owner does next.

// unpaused is a visit that draws only zeros while it takes a reply, and so does not
// pause after a false one.
type unpaused struct {
	simulation.Session
	usual  io.Reader
	zeroed bool
}

func skipPause(l *liar) {
	l.client = func(v *simulation.Voter, _ simulation.Session) simulation.Session {
		u := &unpaused{usual: l.s.NewRand()}
		config := voter.Config{Manifest: l.s.Manifest, Office: leaf, Key: v.Credential, Choices: v.Choices, Rand: u, Memo: l.s.Memo}
		u.Session = must.Get(voter.NewSession(config, v.Wallet))
		return u
	}
}

func (u *unpaused) Read(b []byte) (int, error) {
	if clear(b); u.zeroed {
		return len(b), nil
	}
	return u.usual.Read(b)
}

func (u *unpaused) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	u.zeroed = frame[0] == byte(protocol.KindReply)
	defer func() { u.zeroed = false }()
	return u.Session.Frame(now, link, frame)
}

// spoil falsifies the first reply to a voter's token. It returns how much later
// another relay asks about the run.
func (l *liar) spoil(owner *simulation.Voter) time.Duration {
	var spoilt, asked time.Duration
	l.alter = func(from federation.ReplicaID, d *protocol.Dispatch) bool {
		if d.Topic == protocol.TopicReplies && spoilt == 0 {
			token := must.Get(voter.ParseWallet(owner.Wallet)).Tokens[0].Key.Public()
			d.Items[slices.Index(l.bundles[0], token)][0]++
			spoilt = l.s.Now()
		} else if d.Topic == protocol.TopicAsk && from != l.relays()[0] {
			asked = cmp.Or(asked, l.s.Now())
		}
		return true
	}
	l.s.RunUntil(80*time.Second, func() bool { return owner.Done })
	return asked - spoilt
}

// The owner of a spoilt reply claims it at the next relay. Without a pause, that
// relay's first question would come a few of the owner's round trips later.
func TestLeaderCannotTimeTheOwnerOfASpoiltReply(t *testing.T) {
	t.Parallel()
	const votes = 12
	// told returns the share of pairs in which the very slow owner took longer than an ordinary one.
	told := func(prepare func(*liar)) (share float64) {
		var delays [2][]time.Duration // by owner
		for seed := range 2 * votes {
			l, owner := seededLiar(t, uint64(seed), true), seed%2
			prepare(l)
			l.addSlowVictim()
			delay, results := l.spoil(l.s.Voters[owner]), l.s.Voters[owner].Results
			if delay <= 0 || len(results) == 0 || results[0].State != voter.Saved {
				t.Fatalf("seed %d: the next relay asked after %v, and the owner has %v", seed, delay, results)
			}
			delays[owner] = append(delays[owner], delay)
		}
		for _, slow := range delays[0] {
			for _, ordinary := range delays[1] {
				if slow > ordinary {
					share++
				}
			}
		}
		return share / votes / votes
	}
	// Guessing gives a half, and passes nine tenths once in 2,000 times.
	usual, control := told(func(*liar) {}), told(skipPause)
	if t.Logf("defended: %.2f; control: %.2f", usual, control); usual > 0.9 || control < 1 {
		t.Error("the delay tells the owner, or fails to even in the control")
	}
}

// hurried is a visit whose clock skips a random part of each pause, as if each were drawn afresh.
type hurried struct {
	simulation.Session
	s     *simulation.Simulation
	ahead time.Duration
}

func redrawPauses(l *liar) {
	l.client = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return &hurried{Session: session, s: l.s}
	}
}

func (h *hurried) setBack(effects []voter.Effect) []voter.Effect {
	for i := range effects {
		effects[i].At -= h.ahead
	}
	return effects
}

func (h *hurried) Timer(now time.Duration) []voter.Effect {
	return h.setBack(h.Session.Timer(now + h.ahead))
}

func (h *hurried) Connected(now time.Duration, link voter.Link) []voter.Effect {
	return h.setBack(h.Session.Connected(now+h.ahead, link))
}

func (h *hurried) Closed(now time.Duration, link voter.Link, cause error) []voter.Effect {
	return h.setBack(h.Session.Closed(now+h.ahead, link, cause))
}

func (h *hurried) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	effects := h.setBack(h.Session.Frame(now+h.ahead, link, frame))
	for _, e := range effects {
		if e.Action == voter.Report && e.Progress.Stage == voter.Retrying {
			h.ahead += h.s.Between(0, e.Progress.Wait)
			return append(effects, voter.Effect{Action: voter.SetTimer, At: now})
		}
	}
	return effects
}

// spoilAll falsifies every reply to a voter's token for a while. It returns how much
// later the next question about the run came, each time.
func (l *liar) spoilAll(owner *simulation.Voter, while time.Duration) (delays []time.Duration) {
	var spoilt time.Duration
	l.alter = func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		if d.Topic == protocol.TopicReplies {
			token := must.Get(voter.ParseWallet(owner.Wallet)).Tokens[0].Key.Public()
			d.Items[slices.Index(l.bundles[len(l.bundles)-1], token)][0]++
			spoilt = l.s.Now()
		} else if d.Topic == protocol.TopicAsk && spoilt != 0 {
			delays, spoilt = append(delays, l.s.Now()-spoilt), 0
		}
		return true
	}
	l.s.Run(while)
	return delays
}

// Were each pause drawn afresh, the shortest of many would be close to the time of
// a dial, which tells a very slow member from the rest.
func TestLeaderLearnsNoMoreBySpoilingAReplyOverAndOver(t *testing.T) {
	t.Parallel()
	const slowDial, tick = 3 * 1500 * time.Millisecond, 250 * time.Millisecond
	for owner := range 2 { // the very slow member, and an ordinary one
		play := func(prepare func(*liar)) []time.Duration {
			l := newLiar(t, federation.Version, true)
			prepare(l)
			l.addSlowVictim()
			return l.spoilAll(l.s.Voters[owner], 20*time.Minute)
		}
		if delays := play(func(*liar) {}); len(delays) < 5 || slices.Min(delays) < delays[0]-tick {
			t.Errorf("the first delay of owner %d is not the shortest of many: %v", owner, delays)
		}
		if shortest := slices.Min(play(redrawPauses)); (shortest >= slowDial) != (owner == 0) {
			t.Errorf("the lie fails even in the control: owner %d took at least %v", owner, shortest)
		}
	}
}

func TestOneFalseNoCrowdCostsOnlyAPause(t *testing.T) {
	t.Parallel()
	l := newLiar(t, federation.Version, true)
	voters := addHonest(l.s, 40, time.Second, 2*time.Second)
	gateway := must.Get(ohttp.NewGateway(l.s.Federation.Secrets[leaf][0].Gateway))
	var envelope []byte
	lied := false
	l.alter = func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		if d.Topic == protocol.TopicBundle {
			envelope = d.Items[0]
		} else if d.Topic == protocol.TopicReplies && !lied {
			_, responder, err := gateway.Open(envelope)
			refusal := ohttp.Response{Status: protocol.StatusRefused, Body: protocol.Refusal{Code: protocol.NoCrowd}.Sign(l.signer)}
			d.Items[0], lied = must.Get(must.Get(responder, err).Seal(refusal, protocol.ReplyPadding)), true
		}
		return true
	}
	if expectSaved(t, l.s, voters); !lied || l.sawFew() {
		t.Errorf("lied: %v; a ballot came alone: %v", lied, l.sawFew())
	}
}

// attractBundles has the liar repeat the first outcome to every relay, so that each takes its bundles to it.
// It stops when alter is cleared.
func (l *liar) attractBundles() {
	var push func()
	alter := l.alter
	l.alter = func(relay federation.ReplicaID, d *protocol.Dispatch) bool {
		if push == nil && d.Topic == protocol.TopicOutcome {
			news := d.Encode()
			push = func() {
				if l.alter == nil {
					return
				}
				for _, to := range l.relays() {
					l.send(to, host.KindToRelay, news)
				}
				l.host.After(time.Second, push)
			}
			l.host.After(0, push)
		}
		return alter(relay, d)
	}
}

// refuse has the liar answer with a refusal each ballot for which why gives a code.
// That is told when the ballot came.
func (l *liar) refuse(why func(path string, cast record.Cast, came time.Duration) protocol.Code) {
	gateway := must.Get(ohttp.NewGateway(l.s.Federation.Secrets[leaf][0].Gateway))
	var envelopes [][]byte
	var came time.Duration
	l.alter = func(_ federation.ReplicaID, d *protocol.Dispatch) bool {
		if d.Topic == protocol.TopicBundle {
			envelopes, came = d.Items, l.s.Now()
		}
		if d.Topic != protocol.TopicReplies {
			return true
		}
		for i, envelope := range envelopes {
			request, responder, err := gateway.Open(envelope)
			cast := must.Get(record.ParseCast(must.Get(request, err).Body))
			if code := why(request.Path, cast, came); code != 0 {
				refusal := protocol.Refusal{Code: code, Subject: cast.Token}.Sign(l.signer)
				d.Items[i] = must.Get(responder.Seal(ohttp.Response{Status: protocol.StatusRefused, Body: refusal}, protocol.ReplyPadding))
			}
		}
		return true
	}
	l.attractBundles()
}

// The second refusal ends the visit. The next one claims the reply, and sends nothing.
func TestLeaderCannotGetABallotAloneBySayingNoCrowd(t *testing.T) {
	t.Parallel()
	l := newLiar(t, federation.Version, true)
	owner := addHonest(l.s, 40, time.Second, 2*time.Second)[0]
	l.client = func(_ *simulation.Voter, s simulation.Session) simulation.Session { return expectingLies{s} }
	l.refuse(func(_ string, cast record.Cast, _ time.Duration) protocol.Code {
		if cast.Token == must.Get(voter.ParseWallet(owner.Wallet)).Tokens[0].Key.Public() {
			return protocol.NoCrowd
		}
		return 0
	})
	if !l.s.RunUntil(time.Minute, func() bool { return owner.Done }) || !errors.Is(owner.Results[0].Err, voter.ErrWithheld) {
		t.Fatalf("the owner was told %+v", owner.Results)
	}
	l.alter = nil
	l.s.Run(time.Minute) // in which the relays forget the refusals
	again := l.s.AddVoter(owner.Plan)
	again.Wallet = owner.Wallet
	if !l.s.RunUntil(time.Minute, func() bool { return again.Done }) || again.Results[0].State != voter.Saved || l.s.Err() != nil {
		t.Errorf("on its second visit, the owner was told %+v; %v", again.Results, l.s.Err())
	}
	if l.sawFew() {
		t.Error("a ballot came alone")
	}
}

// Sent again at once, the ballot would be back a few of its owner's round trips after each refusal.
func TestLeaderCannotTimeALateBallotByRefusingItOverAndOver(t *testing.T) {
	t.Parallel()
	const votes, refusals, slack = 4, 8, time.Second
	// spread returns how much the shortest delay differs between votes whose owners are alike.
	spread := func(prepare func(*liar)) time.Duration {
		var shortest []time.Duration
		for seed := range uint64(votes) {
			l := seededLiar(t, seed, true)
			prepare(l)
			l.addVictim(true).RoundTrip = 50 * time.Millisecond
			var refused time.Duration
			var delays []time.Duration
			l.refuse(func(path string, _ record.Cast, came time.Duration) protocol.Code {
				if path != protocol.PathBallot {
					return 0
				}
				if refused > 0 {
					delays = append(delays, came-refused)
				}
				refused = l.s.Now()
				return protocol.Unavailable
			})
			if !l.s.RunUntil(10*time.Minute, func() bool { return len(delays) >= refusals }) || slices.Min(delays) < delays[0]-slack {
				t.Fatalf("seed %d: the first delay is not the shortest of many: %v", seed, delays)
			}
			shortest = append(shortest, slices.Min(delays))
		}
		return slices.Max(shortest) - slices.Min(shortest)
	}
	if usual, control := spread(func(*liar) {}), spread(skipPause); usual < 5*slack || control > slack {
		t.Errorf("the delays differ by %v, and by %v in the control", usual, control)
	}
}

// The liar takes a late ballot and never answers it, so that its owner gives up one relay after another.
func TestLeaderCannotTimeALateBallotByStalling(t *testing.T) {
	t.Parallel()
	var gaps []time.Duration
	for seed := range uint64(4) {
		l := seededLiar(t, seed, true)
		l.addVictim(true).RoundTrip = 50 * time.Millisecond
		came := map[federation.ReplicaID]time.Duration{}
		l.alter = func(relay federation.ReplicaID, d *protocol.Dispatch) bool {
			lone := d.Topic == protocol.TopicBundle && len(d.Items) == 1
			if lone && came[relay] == 0 {
				came[relay] = l.s.Now()
			}
			return !lone
		}
		l.attractBundles()
		if !l.s.RunUntil(3*time.Minute, func() bool { return len(came) == 2 }) {
			t.Fatalf("seed %d: the ballot came through %d relays", seed, len(came))
		}
		gaps = append(gaps, l.s.Now()-slices.Min(slices.Collect(maps.Values(came))))
	}
	if slices.Max(gaps)-slices.Min(gaps) < 5*time.Second {
		t.Errorf("owners who are alike came again after %v", gaps)
	}
}
