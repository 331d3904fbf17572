package guestbook

import (
	"log/slog"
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
	"referendum/protocol"
)

// A desk is the book of replica 0, with a host and a log that a test controls.
type desk struct {
	host.Host
	*testing.T
	clock *world.World
	town  *federationtest.Federation
	book  *Book

	shut          federation.Lanes
	applied, last uint64
	proposed      [][]byte
	unseatings    int
}

func (d *desk) Now() time.Duration                         { return d.clock.Now() }
func (d *desk) After(wait time.Duration, fn func()) func() { return d.clock.After(wait, fn) }
func (d *desk) Work(work, done func())                     { d.After(0, func() { work(); done() }) }
func (d *desk) Log() *slog.Logger                          { return slog.New(slog.DiscardHandler) }
func (d *desk) Progress() (applied, last uint64)           { return d.applied, d.last }
func (d *desk) Unseat()                                    { d.unseatings++ }

func (d *desk) ProposeUnhurried(entry []byte) error {
	d.proposed, d.last = append(d.proposed, entry), d.last+1
	return nil
}

func newDesk(t *testing.T, version, leader int, now time.Time) *desk {
	spec := federationtest.Flat(60, 40)
	spec.Version = version
	f := federationtest.New(spec)
	d := &desk{T: t, clock: world.New(1, now), town: f}
	d.book = must.Get(Open(Config{
		Host: d, Signer: f.Signer(0, 0), Roll: f.Rolls[0], Box: ballotbox.New(f.Manifest, 0, f.Rolls[0], f.Secrets[0][0].Gateway),
		Log: d, Outbox: &door.Outbox{}, Clock: d.clock.Wall, Shut: func() federation.Lanes { return d.shut },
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
	d.book.Note(1, from, door.Note{Kind: door.Unlogged, Body: ballotbox.WaitersEntry([]ballotbox.Waiter{w})})
}

// expectProposed lets a minute pass, by the end of which the book must have proposed so many entries in all.
func (d *desk) expectProposed(want int, when string) {
	d.Helper()
	if d.clock.Run(time.Minute); len(d.proposed) != want {
		d.Fatalf("%s there are %d entries, want %d", when, len(d.proposed), want)
	}
}

func TestALeaderProposesAJoinUntilTheLogHasIt(t *testing.T) {
	d := newDesk(t, 0, 0, federationtest.Opens)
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
		d := newDesk(t, 0, 0, federationtest.Opens)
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

func TestASlowLogCausesNoWork(t *testing.T) {
	d := newDesk(t, 0, 1, federationtest.Opens)
	d.last++
	d.book.Enter(d.join(0), func() {})
	d.handIn(3, d.join(1))
	if d.clock.Run(time.Minute); len(d.book.Outbox.Take(1)) > 0 || len(d.book.joins) != 1 {
		t.Errorf("while an entry waits, the book sends notes or takes in an added door's joins")
	}
	d.applied++
	if d.clock.Run(lookEvery); len(d.book.Outbox.Take(1)) == 0 || len(d.book.joins) != 2 {
		t.Errorf("the entry had neither join, and they are not both handed in")
	}
}

func TestALeaderIsUnseatedOnlyByAMajorityAndForAJoinThatItOwes(t *testing.T) {
	const opens, latest = 0, federation.LineageVersion
	closes := federationtest.Closes.Sub(federationtest.Opens)
	for name, c := range map[string]struct {
		version, seconder int
		at                time.Duration
		want              bool
	}{
		"both followers complain":   {latest, 2, opens, true},
		"an added door seconds one": {latest, 3, opens, false},
		"the doors may have shut":   {latest, 2, closes - patience*lookEvery, false},
		"under manifest 5":          {latest - 1, 2, opens, false},
	} {
		d := newDesk(t, c.version, 1, federationtest.Opens.Add(c.at))
		d.book.Enter(d.join(0), func() {})
		for range 60 {
			d.book.Note(1, c.seconder, door.Note{Kind: door.Complaint})
			d.clock.Run(time.Second)
		}
		if d.unseatings > 0 != c.want {
			t.Errorf("%s: the leader was unseated %d times", name, d.unseatings)
		}
	}
}
