package guestbook

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/protocol"
	public "referendum/record"
	"referendum/record/recordtest"
	"referendum/wire"
)

// A desk is the book of one replica, with a host and a log that a test controls.
type desk struct {
	host.Host
	*testing.T
	clock *world.World
	town  *federationtest.Federation
	book  *Book

	shut          federation.Lanes
	applied, last uint64
	proposed      [][]byte
	isEarly       bool
}

func (d *desk) Now() time.Duration                         { return d.clock.Now() }
func (d *desk) Wall() time.Time                            { return d.clock.Wall() }
func (d *desk) After(wait time.Duration, fn func()) func() { return d.clock.After(wait, fn) }
func (d *desk) Work(work, done func())                     { d.After(0, func() { work(); done() }) }
func (d *desk) Log() *slog.Logger                          { return slog.New(slog.DiscardHandler) }
func (d *desk) Progress() (applied, last uint64)           { return d.applied, d.last }
func (d *desk) IsEarly(int, time.Time) bool                { return d.isEarly }
func (d *desk) Shut() federation.Lanes                     { return d.shut }
func (d *desk) Backdate(time.Duration)                     {}
func (d *desk) UntilBeat() time.Duration                   { return timing.BriskBeat }
func (d *desk) Recall()                                    {}
func (d *desk) Propose(entry []byte) error                 { return d.ProposeUnhurried(entry) }

func (d *desk) ProposeUnhurried(entry []byte) error {
	d.proposed, d.last = append(d.proposed, entry), d.last+1
	return nil
}

func newDesk(t *testing.T, leader int) *desk {
	return deskOf(t, federationtest.New(federationtest.Flat(60, 40)), 0, leader)
}

func deskOf(t *testing.T, f *federationtest.Federation, self, leader int) *desk {
	d := &desk{T: t, clock: world.New(1, federationtest.Opens), town: f}
	d.book = must.Get(Open(Config{
		Host: d, Signer: f.Signer(0, self), Roll: f.Rolls[0], Box: ballotbox.New(f.Manifest, 0, f.Rolls[0], f.Secrets[0][0].Gateway),
		Log: d, Outbox: &door.Outbox{}, Clock: d.clock.Wall, Line: func() Line { return d },
	}, disklog.Dir(t.TempDir())))
	t.Cleanup(func() { _ = d.book.Close() })
	d.apply(ballotbox.ClockEntry(ballotbox.Clock{Opened: 1}))
	d.book.Follow(leader, 1)
	return d
}

func (d *desk) apply(entry []byte) {
	e := replica.Entry{Term: 1, Data: entry}
	d.book.Box.Apply(e, d.book.Box.Judge(e))
}

func (d *desk) join(voter int) ballotbox.Waiter {
	join := protocol.Join{Lanes: 1}
	join.Sign(d.town.Manifest, 0, new(d.town.Credentials[0][voter].Key()))
	return ballotbox.Waiter{Lanes: 1, Request: join.Request(d.town.Manifest)}
}

// Replica 3 is an added door.
func (d *desk) handIn(from int, w ballotbox.Waiter) {
	d.book.Note(1, from, door.Note{Kind: door.Unlogged, Body: wire.AppendList(nil, []record{{w, d.clock.Wall()}}, appendRecord)})
}

func (d *desk) acknowledge(from int, w ballotbox.Waiter) {
	d.book.Note(1, from, door.Note{Kind: door.Kept, Body: w.Request.Signature[:len(tag{})]})
}

// expectProposed lets a minute pass, by the end of which the book must have proposed so many entries in all.
func (d *desk) expectProposed(want int, when string) {
	d.Helper()
	if d.clock.Run(time.Minute); len(d.proposed) != want {
		d.Fatalf("%s there are %d entries, want %d", when, len(d.proposed), want)
	}
}

func TestALeaderProposesAJoinUntilTheLogHasIt(t *testing.T) {
	d := newDesk(t, 0)
	d.handIn(1, d.join(0))
	d.expectProposed(1, "while the first waits")
	d.applied = d.last
	d.expectProposed(2, "after that has had no effect")
	d.apply(d.proposed[1])
	d.applied = d.last
	d.handIn(1, d.join(0))
	d.expectProposed(2, "once the log has it")
}

func TestNoServerCanHaveAForgedJoinLoggedOrAnyAfterTheDoorsHaveShut(t *testing.T) {
	for _, from := range []int{1, 3} {
		d := newDesk(t, 0)
		forged := d.join(0)
		forged.Request.Rest[0]++
		d.handIn(from, forged)
		d.expectProposed(0, "for a forged join")
		d.shut = 1
		d.handIn(from, d.join(0))
		d.expectProposed(0, "while the doors are shut")
		d.shut = 0
		d.expectProposed(1, "after they have opened again")
	}
}

func TestTheLeaderLogsWhomItsLineHasMetAfterTheDoorsHaveShutToo(t *testing.T) {
	d := newDesk(t, 0)
	d.book.Keep([]ballotbox.Waiter{d.join(0)})
	d.shut = 1
	d.expectProposed(1, "while the doors are shut")
}

func TestTheLeaderLogsAllJoinsAtOnceWhenALinkBreaks(t *testing.T) {
	d := newDesk(t, 0)
	d.book.Keep([]ballotbox.Waiter{d.join(0)})
	d.book.LinkDown()
	if d.clock.Run(time.Millisecond); len(d.proposed) != 1 {
		t.Errorf("there are %d entries", len(d.proposed))
	}
}

func TestASlowLogCausesNoMessages(t *testing.T) {
	d := newDesk(t, 1)
	d.last++
	d.book.Enter(d.join(0), func() {})
	d.handIn(3, d.join(1))
	d.book.Outbox.Take(1) // her door sends each join once, whatever the log does
	d.acknowledge(1, d.join(0))
	if d.clock.Run(time.Minute); len(d.book.Outbox.Take(1)) > 0 {
		t.Errorf("while an entry waits, the book sends notes")
	}
	d.applied++
	d.clock.Run(lookEvery)
	if notes := d.book.Outbox.Take(1); len(notes) != 1 || len(parseRecords(notes[0].Body)) != 2 {
		t.Errorf("the entry had neither join, and they are not both handed in")
	}
}

func TestAForgedJoinDoesNotStandForAGenuineOne(t *testing.T) {
	d := newDesk(t, 1)
	genuine := d.join(0)
	forged := genuine
	forged.Request.Rest[0]++
	for _, w := range []ballotbox.Waiter{forged, genuine, forged} {
		d.handIn(1, w)
	}
	if got := d.book.Requests(0); !slices.Equal(got, []federation.Request{genuine.Request}) {
		t.Errorf("the book has %d requests, or not the genuine one", len(got))
	}
}

// A replica that has just started, is cut off or lags may lack the order that has given a voter her vote.
func TestABookKeepsTheJoinOfAVoterWhomItsLogHasYetToEntitle(t *testing.T) {
	for leader, lag := range map[int]time.Duration{replica.NoLeader: time.Minute, 1: overdue - time.Second} {
		for _, isReinstated := range []bool{true, false} {
			d := newDesk(t, leader)
			officials := recordtest.NewDesk(d.town, 0, 0)
			d.apply(ballotbox.OrderEntry(officials.Cancellation(0, public.Cancellation{Cause: public.Died})))
			d.book.Enter(d.join(0), func() {})
			if d.clock.Run(lag); isReinstated {
				d.apply(ballotbox.OrderEntry(officials.Listing(0, 0)))
			}
			d.book.Follow(1, 2)
			d.clock.Run(overdue)
			if isKept := len(d.book.Requests(0)) == 1; isKept != isReinstated {
				t.Errorf("with the leader %d she is reinstated: %v, and the book has her join: %v", leader, isReinstated, isKept)
			}
		}
	}
}

func TestAJoinIsKeptOnceAMajorityOfTheBooksHasIt(t *testing.T) {
	d, kept := newDesk(t, 1), 0
	d.book.Enter(d.join(0), func() { kept++ })
	d.acknowledge(3, d.join(0))
	d.acknowledge(1, d.join(1))
	if d.clock.Run(time.Second); kept != 0 {
		t.Error("its own book is enough, or the word of an added door, or a word about another join")
	}
	d.acknowledge(1, d.join(0))
	if d.acknowledge(2, d.join(0)); kept != 1 {
		t.Errorf("it has been reported %d times", kept)
	}
}

func TestAFollowerSecondsOnlyItsLeadersMotionAndNotEarly(t *testing.T) {
	for name, c := range map[string]struct {
		from          int
		term          uint64
		isEarly, want bool
	}{
		"its leader's":      {1, 1, false, true},
		"another replica's": {2, 1, false, false},
		"for a later term":  {1, 2, false, false},
		"before it is due":  {1, 1, true, false},
	} {
		d := newDesk(t, 1)
		d.isEarly = c.isEarly
		d.book.Note(1, c.from, door.Note{Kind: door.Closing, Body: ballotbox.Motion{Term: c.term, Closes: federationtest.Closes}.Append(nil)})
		if got := len(d.book.Outbox.Take(1)) > 0; got != c.want {
			t.Errorf("%s: it is seconded: %v", name, got)
		}
	}
}

// second has a follower second the leader's close of lane 0.
func (d *desk) second(from int, motion ballotbox.Motion, requests ...federation.Request) {
	d.book.Note(1, from, door.Note{Kind: door.Seconded, Body: ballotbox.AppendSecond([]byte{0}, motion.Second(d.town.Signer(0, from), requests))})
}

func TestALeaderPursuesACloseUntilItHasTakenEffect(t *testing.T) {
	d := newDesk(t, 0)
	c := &ballotbox.Close{Closes: federationtest.Closes, At: federationtest.Closes}
	d.book.Propose(c)
	d.second(1, c.Motion(2))
	d.expectProposed(0, "with a second for another term")
	if asked := len(d.book.Outbox.Take(1)); asked < 2 {
		t.Errorf("it has asked %d times", asked)
	}
	d.second(1, c.Motion(1))
	d.expectProposed(1, "with a true second")
	d.applied = d.last
	d.clock.Run(time.Second)
	unserved := d.join(0).Request
	forged := d.join(1).Request
	forged.Rest[0]++
	d.second(2, c.Motion(1), unserved, forged)
	d.expectProposed(2, "after the first has had no effect")

	box := d.book.Box
	if box.Judge(replica.Entry{Term: 2, Data: d.proposed[1]}) != nil {
		t.Error("the seconds count in a later term")
	}
	d.apply(d.proposed[1])
	listed := func(q federation.Request) bool {
		voter, _ := d.book.Roll.Index(q.Credential)
		return box.Listed(voter) != 0
	}
	if box.Closed() != 1 || !listed(unserved) || listed(forged) {
		t.Errorf("lanes %b are closed, and the genuine and the forged request are listed: %v, %v", box.Closed(), listed(unserved), listed(forged))
	}
	if !ballotbox.Due(d.proposed[1]).Equal(c.Closes) {
		t.Error("the close is not due at its closing time")
	}
	d.applied = d.last
	d.expectProposed(2, "once the lane is closed")
}

// In an overload a follower's book has more than its second can hold, and the leader has seen none of those.
func TestACloseListsTheJoinsThatASecondHasNoRoomFor(t *testing.T) {
	const voters = ballotbox.MaxSeconded + 10
	town := federationtest.New(federationtest.Flat(voters, 40))
	leader, follower := deskOf(t, town, 0, 0), deskOf(t, town, 1, 0)
	for voter := range voters {
		follower.book.Enter(follower.join(voter), func() {})
	}
	leader.book.Propose(&ballotbox.Close{Closes: federationtest.Closes, At: federationtest.Closes})
	for _, note := range leader.book.Outbox.Take(1) {
		follower.book.Note(1, 0, note)
	}
	for _, note := range follower.book.Outbox.Take(0) {
		leader.book.Note(1, 1, note)
	}
	leader.apply(leader.proposed[0])
	for voter := range voters {
		if leader.book.Box.Listed(voter) == 0 {
			t.Fatalf("voter %d is not listed", voter)
		}
	}
}

func FuzzNotes(f *testing.F) {
	f.Add(byte(door.Unlogged), true, wire.AppendList(nil, []record{{}}, appendRecord))
	f.Add(byte(door.Entered), true, appendRecord(nil, record{}))
	f.Add(byte(door.Kept), false, make([]byte, len(tag{})))
	f.Add(byte(door.Closing), false, ballotbox.Motion{Term: 1}.Append(nil))
	f.Add(byte(door.Seconded), true, ballotbox.AppendSecond([]byte{0}, ballotbox.Second{ReplicaSignature: federation.ReplicaSignature{Replica: 1}}))
	f.Fuzz(func(t *testing.T, kind byte, leads bool, body []byte) {
		d := newDesk(t, map[bool]int{true: 0, false: 1}[leads])
		if leads {
			d.book.Propose(&ballotbox.Close{Closes: federationtest.Closes})
		}
		d.book.Note(1, 1, door.Note{Kind: door.Kind(kind), Body: body})
		d.expectProposed(0, "after a note that nobody has signed")
	})
}
