package simulation_test

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/must"
	"referendum/internal/ohttp"
	"referendum/internal/simulation"
	"referendum/protocol"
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
			l := newLiar(t, true)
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
	l := newLiar(t, true)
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
