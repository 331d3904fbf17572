package voter

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A step is what a Session is waiting for.
type step uint8

const (
	awaitHello step = iota
	awaitInvitation
	awaitList
	// From here on the named leg is closed, until the voter is known to be out.
	awaitOutcome
	awaitReceipts
	finished
)

// A Session is one visit of one voter, as a state machine. Each method takes
// the time on any clock that never runs backwards, and returns what the driver
// must do. It is not safe for concurrent use.
type Session struct {
	config  Config
	wallet  *Wallet
	stock   stock
	choices Choices       // the config's, overruled by those that the wallet has fixed
	denied  map[int]error // why a referendum gets no token in this visit

	out            outbox
	started, now   time.Duration
	timer          time.Duration // as last set
	named, relayed leg
	early          *early // nil unless a relay has been dialled for a run that is yet to start
	// reach is how long the last connection took to open. Silence is judged
	// against it, so that a voter far away is given longer than one nearby.
	reach time.Duration

	overloads int // refusals for overload since the office last took a join

	step    step
	member  *shuffle.Member
	run     shuffle.RunID
	pass    protocol.Pass
	tokens  []Token  // of the run, until the wallet takes them
	deposit *deposit // of the run, until the vector goes
	// held says that the relay has confirmed the deposit on the present connection.
	// Only that relay knows whether the ballots have left, so only it gets any secret.
	held    bool
	parcels []parcel
	newsBy  time.Duration // when a relay that only says it is there is given up
	pause   time.Duration // after a spoilt reply
	resumed bool          // the run was begun in an earlier visit
	hasCast bool          // this visit has had tokens, so it asks for no more
}

// NewSession starts a visit from a saved wallet, which is empty the first time.
func NewSession(config Config, wallet []byte) (*Session, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	if config.Rand == nil {
		config.Rand = rand.Reader
	}
	s := &Session{config: config, choices: Choices{}, denied: map[int]error{}, timer: never, newsBy: never}
	var err error
	if s.wallet, err = config.OpenWallet(wallet); err != nil {
		return nil, err
	}
	if len(s.wallet.Member) > 0 {
		if s.member, err = shuffle.RestoreMember(config.member(), s.wallet.Member); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrWallet, err)
		}
	}
	if s.settleChoices(); len(s.choices) == 0 {
		return nil, ErrNoChoice
	}
	s.named = leg{kind: protocol.Named, out: &s.out, dialAt: never, stagger: namedStagger, servers: replicasOf(config.Manifest, config.Office)}
	s.relayed = leg{kind: protocol.Relayed, out: &s.out, dialAt: never}
	if config.office().Electorate >= protocol.LargeOffice {
		// Replica 0 usually leads, and so gets half a share.
		s.named.first = int(s.random()%uint64(2*len(s.named.servers)-1)+1) / 2
	}
	return s, nil
}

// settleChoices lets the wallet overrule the config where a ballot may count already.
func (s *Session) settleChoices() {
	maps.Copy(s.choices, s.config.Choices)
	for _, t := range s.wallet.Tokens {
		if _, chosen := s.choices[t.Referendum]; t.Choice != NoChoice && (t.Issued || t.deposited() || !chosen) {
			s.choices[t.Referendum] = t.Choice
		}
	}
}

// Start begins the visit. It is called once, before any other event.
func (s *Session) Start(now time.Duration) []Effect {
	s.started, s.now = now, now
	if s.member == nil {
		s.advance()
		return s.flush()
	}
	// The vector may have been sent. Asking the office about it by name would
	// tie this voter to any late ballot that follows, so ask the relay.
	s.run, s.step, s.resumed = s.member.Run(), awaitOutcome, true
	s.out.report(Progress{Stage: Resumed, Run: s.run})
	s.awaitDeposited()
	s.watch()
	return s.flush()
}

// Connected says that a link's dial has succeeded.
func (s *Session) Connected(now time.Duration, link Link) []Effect {
	s.now = now
	if line := s.relayed.find(link); line != nil {
		s.relayConnected(line, now-line.dialled)
	} else if s.early.has(link) {
		s.early.open, s.early.reach = true, now-s.early.dialled
	}
	return s.flush()
}

// Frame delivers a frame, which the Session may keep.
func (s *Session) Frame(now time.Duration, link Link, frame []byte) []Effect {
	s.now = now
	kind, body := protocol.Split(frame)
	switch l, line := s.find(link); {
	case line == nil:
	case l == &s.named:
		s.check(l, line, s.fromOffice(line, kind, body))
	case line == l.chosen:
		s.check(l, line, s.fromRelay(kind, body))
	}
	return s.flush()
}

// Closed says that a link's dial has failed or its connection has ended.
func (s *Session) Closed(now time.Duration, link Link, cause error) []Effect {
	s.now = now
	if l, line := s.find(link); line != nil {
		s.fail(l, line, cmp.Or(cause, errHungUp))
	} else if s.early.has(link) {
		s.dropEarly()
	}
	return s.flush()
}

// Timer says that the time of the last SetTimer has come.
func (s *Session) Timer(now time.Duration) []Effect {
	s.now, s.timer = now, never
	for _, l := range []*leg{&s.named, &s.relayed} {
		for line := l.overdue(now); line != nil; line = l.overdue(now) {
			s.fail(l, line, errSilent)
		}
	}
	if s.relayed.chosen != nil && s.newsBy <= now {
		s.fail(&s.relayed, s.relayed.chosen, errNoNews)
	}
	if s.deposit.sayAt() <= now {
		s.sayWaiting()
	}
	return s.flush()
}

// Done reports whether every ballot has its final answer.
func (s *Session) Done() bool { return s.step == finished }

func (s *Session) find(link Link) (*leg, *line) {
	if line := s.named.find(link); line != nil {
		return &s.named, line
	}
	return &s.relayed, s.relayed.find(link)
}

// flush ends an event. The timer is only ever brought forward, because waking
// early is harmless and most frames push a deadline back.
func (s *Session) flush() []Effect {
	s.named.dial(s.now)
	s.relayed.dial(s.now)
	at := min(s.named.deadline(), s.relayed.deadline(), s.deposit.sayAt())
	if s.relayed.chosen != nil {
		at = min(at, s.newsBy)
	}
	if at < s.timer {
		s.timer = at
		s.out.add(Effect{Action: SetTimer, At: at})
	}
	return s.out.take()
}

// advance picks the next piece of work, when no run is unfinished.
func (s *Session) advance() {
	s.relayed.close()
	for _, t := range s.wallet.Tokens {
		if _, chosen := s.choices[t.Referendum]; chosen && !t.answered() {
			s.run = t.Run
			s.out.report(Progress{Stage: Resumed, Run: s.run})
			s.awaitDeposited()
			s.watch()
			s.cast()
			return
		}
	}
	if s.hasCast {
		s.deny(s.wanted(), ErrAnotherVisit)
	}
	if len(s.wanted()) == 0 {
		s.finish()
		return
	}
	s.startOver()
	s.named.open(s.now)
}

func (s *Session) finish() {
	s.named.close()
	s.relayed.close()
	s.dropEarly()
	s.step, s.deposit = finished, nil
}

// wanted lists the chosen referenda that have no token and may still get one.
func (s *Session) wanted() []int {
	var wanted []int
	for _, referendum := range s.config.office().Referenda {
		if _, chosen := s.choices[referendum]; chosen && s.wallet.token(referendum) == nil && s.denied[referendum] == nil {
			wanted = append(wanted, referendum)
		}
	}
	return wanted
}

// deny records why those of the referenda that are still wanted get no token.
func (s *Session) deny(referenda []int, why error) {
	for _, referendum := range s.wanted() {
		if slices.Contains(referenda, referendum) {
			s.denied[referendum] = why
		}
	}
}

func (s *Session) save() { s.out.add(Effect{Action: Save, Data: s.wallet.Encode()}) }

// check gives up a line whose server has sent something unacceptable.
func (s *Session) check(l *leg, line *line, err error) {
	if err != nil {
		s.fail(l, line, err)
	}
}

// fail gives up a line and arranges the next dial.
func (s *Session) fail(l *leg, line *line, cause error) {
	// An office can bring these about. A relay's crash is not worth a pause, which may outlast the vote.
	timed := errors.Is(cause, errSpoilt) || line == s.relayed.chosen && s.sentAlone() && (errors.Is(cause, errNoNews) || s.pause > 0)
	switch line {
	case s.named.chosen:
		s.startOver()
	case s.relayed.chosen:
		s.held = false
	}
	wait := l.drop(line)
	if refusal, ok := errors.AsType[protocol.Refusal](cause); ok && l == &s.named {
		wait = max(wait, s.standBack(line, refusal))
	} else if errors.Is(cause, ErrNoReason) && l == &s.named && wait > 0 {
		// Every replica has failed, and may have said that it is busy.
		wait = max(wait, s.backOff(leastBlindBackOff, longestBlindBackOff))
	}
	if wait = s.jitter(wait); timed {
		// When the next relay asks for the run, or brings a lone ballot again, would tell the office this voter's round trip.
		// So would the shortest of many pauses, were each drawn afresh.
		s.pause = cmp.Or(s.pause, time.Duration(s.random()%uint64(spoiltPause)))
		wait += s.pause
	}
	l.dialAt = s.now + wait
	s.out.report(Progress{Stage: Retrying, Replica: l.servers[line.server], Wait: wait, Err: cause})
}

// jitter adds up to a quarter, so that those refused together return apart.
func (s *Session) jitter(wait time.Duration) time.Duration {
	return wait + time.Duration(s.random()%uint64(wait/4+1))
}

func (s *Session) random() uint64 {
	drawn := sig.Random(s.config.Rand)
	return binary.BigEndian.Uint64(drawn[:])
}

func unexpected(kind protocol.Kind) error {
	return fmt.Errorf("a message of kind %d is out of place", kind)
}
