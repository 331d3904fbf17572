package keeper_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/node/keeping"
	"referendum/sig"
)

// The town is office 0, and its parent keeps it.
var (
	town     = federationtest.New(federationtest.Flat(40, 40))
	leader   = federation.ReplicaID{}
	follower = federation.ReplicaID{Replica: 1}
	stranger = federation.ReplicaID{Office: 1}
	memo     = sig.NewMemo(1 << 10)
)

const incarnation = 7

// A log is a chain as a keeper gets it. Its entries need not be encrypted, since a keeper cannot tell.
type log []keeper.Sealed

// with returns the log with more entries of one term.
func (l log) with(term uint64, entries ...string) log {
	for _, e := range entries {
		l = append(slices.Clip(l), keeper.Sealed{Term: term, Bytes: []byte(e)})
	}
	return l
}

func (l log) end() (head chain.Head) {
	for _, e := range l {
		head = chain.Next(head, e.Term, e.Bytes)
	}
	return head
}

func noteOf(head chain.Head) keeping.Note { return noteBy(leader.Office, head) }

func noteBy(office int, head chain.Head) keeping.Note {
	n := keeping.Note{Head: head, Incarnation: incarnation, Signers: 2}
	for i := range n.Signers {
		n.Acks[i] = keeping.SignAck(town.Signer(office, i), head, incarnation)
	}
	return n
}

// tell returns the note of the log's end, with the entries between two indexes.
func (l log) tell(after, upTo int) keeper.Tell { return l.tellOf(leader.Office, after, upTo) }

func (l log) tellOf(office, after, upTo int) keeper.Tell {
	return keeper.Tell{Goal: keeper.Goal{Note: noteBy(office, l.end())}, Piece: keeper.Piece{After: l[:after].end(), Entries: l[after:upTo]}}
}

// A bench is one keeper's replica in a simulated world, whose messages go nowhere.
type bench struct {
	*world.World
	t       testing.TB
	machine *world.Machine
	sent    []any
}

type program struct{ *keeper.Keeper }

func (program) Peer(federation.ReplicaID, host.Kind, []byte) {}
func (program) LinkDown(federation.ReplicaID)                {}
func (program) Err() error                                   { return nil }

func newBench(t testing.TB, seed uint64, quota int64) *bench {
	b, top, unused := &bench{World: world.New(seed, federationtest.Opens), t: t}, town.Manifest.Top, true
	b.machine = b.Add(federation.ReplicaID{Office: top}, func(h host.Host, disk disklog.Disk) (world.Program, error) {
		k, err := keeper.Open(keeper.Config{
			Host: h, Signer: town.Signer(top, 0), Disk: disk, Memo: memo, Unused: unused, Whole: true, Quota: func(int) int64 { return quota },
			OwnLog: func() int64 { return 0 },
		})
		return program{k}, err
	})
	b.Drop = func(e world.Event) bool {
		b.sent = append(b.sent, must.Get(keeper.Decode(e.Body)))
		return true
	}
	for _, id := range []federation.ReplicaID{
		leader, follower, {Replica: 2}, stranger, {Office: 1, Replica: 1}, {Office: 1, Replica: 2}, {Office: top, Replica: 1}, {Office: top, Replica: 2},
	} {
		b.Add(id, nil)
	}
	b.machine.Start()
	unused = false
	return b
}

func (b *bench) keeper() *keeper.Keeper { return b.machine.Program().(program).Keeper }

// exchange returns the keeper's last reply of some type to some messages, or the zero value.
func exchange[T any](b *bench, from federation.ReplicaID, messages ...any) (reply T) {
	b.sent = nil
	for _, m := range messages {
		b.machine.Turn(func() { _ = b.keeper().Receive(from, m) }) // one that is refused gets no reply
	}
	b.Run(20 * time.Millisecond)
	for _, m := range b.sent {
		if m, ok := m.(T); ok {
			reply = m
		}
	}
	return reply
}

func (b *bench) send(messages ...any) keeper.Answer {
	return exchange[keeper.Answer](b, leader, messages...)
}

// expectToHold checks that the keeper holds a log's note and gives back just that log, also after a power cut.
func (b *bench) expectToHold(l log) {
	b.t.Helper()
	for range 2 {
		held, fetched := b.send(keeper.Ask{}).Kept, exchange[keeper.Fetched](b, leader, keeper.Fetch{})
		if held != l.end() || log(fetched.Piece.Entries).end() != l.end() {
			b.t.Fatalf("it holds %v and gives %d entries, in place of %v", held.Position, len(fetched.Piece.Entries), l.end().Position)
		}
		b.machine.CutPower()
		b.machine.Start()
	}
}

func (b *bench) fileSize() int { return len(b.machine.Disk.Bytes(keeper.FileName(0))) }

const roomy = 1 << 30

func TestNoteIsHeldOnlyWithAllItsEntries(t *testing.T) {
	b, l := newBench(t, 1, roomy), log{}.with(1, "a", "b", "c")
	onlyTheClaim := disklog.Position{Term: 1}
	if a := b.send(l.tell(2, 3)); !a.Missed || a.HeldFor(incarnation) != onlyTheClaim {
		t.Fatalf("to a piece behind a gap it answers %+v", a)
	}
	if a := b.send(l.tell(0, 2)); a.Missed || a.HeldFor(incarnation) != onlyTheClaim || a.Memory.Reached.Index > 0 {
		t.Fatalf("to the first piece it answers %+v", a)
	}
	if a := b.send(l.tell(2, 3)); a.HeldFor(incarnation) != l.end().Position {
		t.Fatalf("to the last piece it answers %+v", a)
	}
	b.expectToHold(l)
}

func TestNoteFromAPeerIsNotHeldUntilItsEntriesHaveCome(t *testing.T) {
	b, l := newBench(t, 1, roomy), log{}.with(1, "a", "b")
	theirs := b.keeper().Memories()
	theirs[slices.Index(town.Manifest.KeptBy(b.machine.ID), 0)] = keeping.Memory{Claim: noteOf(l.end()), Reached: noteOf(l.end())}
	b.machine.Turn(func() { b.keeper().Merge(theirs) })
	if a := b.send(keeper.Ask{}); a.Memory.Reached.Head != l.end() || a.HeldFor(incarnation).Index > 0 {
		t.Fatalf("it answers %+v", a)
	}
	peer := federation.ReplicaID{Office: b.machine.ID.Office, Replica: 1}
	exchange[keeper.Fetch](b, peer, keeper.Fetched{Piece: keeper.Piece{Entries: log{}.with(1, "a", "a lie")}})
	b.expectToHold(nil)
	exchange[keeper.Fetch](b, peer, keeper.Fetched{Piece: keeper.Piece{Entries: l}})
	b.expectToHold(l)
}

// A follower has its leader's note, and sends other entries with it.
func TestEntriesWithoutTheirNoteReplaceNothingAndUseUpNoRoom(t *testing.T) {
	b, l := newBench(t, 1, roomy), log{}.with(1, "a", "b")
	b.send(l.tell(0, 2))
	for term := uint64(2); term < 12; term++ {
		next := l.with(term, "c", "d")
		lie := next.tell(0, 0)
		lie.Piece.Entries = log{}.with(term, strings.Repeat("rubbish", 10_000))
		exchange[keeper.Answer](b, follower, lie)
		if term%2 == 0 {
			b.expectToHold(l)
		}
		b.send(keeper.Tell{Goal: keeper.Goal{Note: noteOf(keeping.ClaimOf(term)), IsFence: true}}, next.tell(len(l), len(next)))
		l = next
	}
	if b.expectToHold(l); b.fileSize() > 20_000 {
		t.Errorf("the file has %d bytes", b.fileSize())
	}
}

func TestOnlyALaterTermReplacesEntries(t *testing.T) {
	b, trunk := newBench(t, 1, roomy), log{}.with(1, "a")
	first, fork, later := trunk.with(1, "b"), trunk.with(1, "other", "longer"), trunk.with(2, "c")
	b.send(first.tell(0, 2))
	b.send(fork.tell(1, 2), fork.tell(2, 3))
	b.send(fork.tell(1, 3))
	b.expectToHold(first)
	b.send(later.tell(1, 2))
	b.send(fork.tell(1, 3))
	b.expectToHold(later)
}

func TestFullCopyRaisesAnAlarmAndStillTakesClaimsAndGivesBack(t *testing.T) {
	const quota = 10_000
	b, l := newBench(t, 1, quota), log{}.with(1, strings.Repeat("a", quota/2))
	b.send(l.tell(0, 1))
	if a := b.send(l.with(1, strings.Repeat("b", quota/2)).tell(1, 2)); !a.Stuck || a.HeldFor(incarnation).Index != 1 || b.fileSize() > quota {
		t.Errorf("the file has %d bytes, and it answers %+v", b.fileSize(), a)
	}
	if a := b.send(keeper.Tell{Goal: keeper.Goal{Note: noteOf(keeping.ClaimOf(2))}}); a.Memory.Claim.Term != 2 || !a.Stuck {
		t.Errorf("to a claim it answers %+v", a)
	}
	if alarm := b.keeper().Alarm(); !strings.Contains(alarm, "quota") {
		t.Errorf("the alarm is %q", alarm)
	}
	if a := exchange[keeper.Answer](b, stranger, keeper.Ask{}); a.Stuck || !a.Memory.Known {
		t.Errorf("of another office's copy it says %+v", a)
	}
	b.expectToHold(l)
}

// One office sends entries, and then claims, without end. Its quota is far above the keeper's disk.
func TestCopiesLeaveTheDiskToTheKeepersOwnOfficeAndToEachOther(t *testing.T) {
	t.Parallel()
	m, b := town.Manifest, newBench(t, 1, roomy)
	disk := b.machine.Disk
	disk.Capacity = m.Room(m.Top) + 1<<20
	entry := strings.Repeat("a", 1<<18)
	sendUntilStuck := func(from federation.ReplicaID) (l log) {
		for len(l) < 40 && !exchange[keeper.Answer](b, from, l.with(1, entry).tellOf(from.Office, len(l), len(l)+1)).Stuck {
			l = l.with(1, entry)
		}
		return l
	}
	liars := sendUntilStuck(leader)
	if alarm := b.keeper().Alarm(); !strings.Contains(alarm, "Free some of the disk") {
		t.Errorf("the alarm is %q", alarm)
	}
	if others := sendUntilStuck(stranger); int64(len(others)+2)*int64(len(entry)) < m.LogSize(stranger.Office) {
		t.Errorf("another office's copy takes only %d entries", len(others))
	}
	if free := must.Get(disk.Free()); free < m.OwnRoom(m.Top, 0)+federation.SpareRoom {
		t.Errorf("the copies leave %d bytes", free)
	}
	claim := keeper.Tell{Goal: keeper.Goal{Note: noteOf(keeping.ClaimOf(2))}}
	if a := b.send(claim); a.Memory.Claim.Term != 2 || !a.Stuck {
		t.Errorf("to a claim it answers %+v", a)
	}

	disk.Capacity -= federation.SpareRoom
	b.expectToHold(liars)
	claim.Note = noteOf(keeping.ClaimOf(3))
	if a := b.send(claim); a.Memory.Claim.Term != 2 || !a.Stuck {
		t.Errorf("with nothing to spare it answers a claim with %+v", a)
	}
	disk.Capacity = 0
	if a := b.send(liars.with(3, entry).tell(len(liars), len(liars)+1)); a.Stuck || a.Kept != liars.with(3, entry).end() {
		t.Errorf("with a larger disk it answers %+v", a)
	}
}

func TestOnlyItsOfficeAndTheKeepersPeersGetACopy(t *testing.T) {
	b := newBench(t, 1, roomy)
	b.send(log{}.with(1, "a").tell(0, 1))
	if exchange[keeper.Fetched](b, stranger, keeper.Fetch{}); len(b.sent) > 0 {
		t.Errorf("another office was sent %+v", b.sent)
	}
}

// Whatever goes wrong at whichever step, the keeper has all that it has answered for, and then takes the rest.
func TestEachDiskOperationGoesWrong(t *testing.T) {
	first := log{}.with(1, "a", "b", "c")
	second := first[:2].with(2, "d", "e")
	tells := []keeper.Tell{first[:1].tell(0, 1), first.tell(1, 2), first.tell(2, 3), first.with(1, "x", "y").tell(3, 4), second.tell(2, 3), second.tell(3, 4)}
	for _, mishap := range []world.Mishap{world.Fail, world.KillBefore, world.KillAfter, world.PowerCutBefore, world.PowerCutAfter} {
		for op := range 24 {
			t.Run(fmt.Sprint(mishap, " in ", op), func(t *testing.T) {
				b, left := newBench(t, uint64(op), roomy), op
				b.machine.Disk.Mishap = func(string, world.Op) world.Mishap {
					if left--; left == -1 {
						return mishap
					}
					return world.None
				}
				var answered chain.Head
				for _, tell := range tells {
					if a := b.send(tell); a.Kept.Index > 0 {
						answered = a.Kept
					}
					if left < 0 {
						break
					}
				}
				b.machine.Disk.Mishap = nil
				b.expectToRemember(answered)
				b.send(second.tell(0, 4))
				b.expectToHold(second)
			})
		}
	}
}

// expectToRemember checks that the keeper has come as far as a head, and that no power cut takes back what it then says.
func (b *bench) expectToRemember(answered chain.Head) {
	b.t.Helper()
	for range 2 {
		b.machine.Start()
		b.Run(time.Second) // in which a copy that has failed is not tried again
		a := b.send(keeper.Ask{})
		if a.Kept.Compare(answered.Position) < 0 || !a.Memory.Known || a.Kept != a.Memory.Reached.Head {
			b.t.Fatalf("it had answered for %v, and now says %+v", answered.Position, a)
		}
		answered = a.Kept
		b.machine.CutPower()
	}
	b.machine.Start()
}

// Damage in the last write looks like a power cut. Before that, the keeper must know that it has lost something.
func TestDamagedOrMissingCopySaysSo(t *testing.T) {
	b, l := newBench(t, 1, roomy), log{}.with(1, "first", "second", "third")
	for i := range l {
		b.send(l[:i+1].tell(i, i+1))
	}
	image, name := b.machine.Disk.Image(), keeper.FileName(0)
	for at := -1; at < bytes.Index(image[name], []byte("second")); at += 7 {
		if b.machine.Disk.Restore(image); at < 0 {
			b.machine.Disk.Restore(nil)
		} else {
			b.machine.Disk.Flip(name, 8*at)
		}
		b.machine.Start()
		b.machine.CutPower()
		b.machine.Start()
		if a := b.send(keeper.Ask{SentAt: 1}); a.Memory.Known || a.SentAt != 1 {
			t.Fatalf("with byte %d damaged it says %+v", at, a)
		}
		if a := b.send(l.tell(0, 3)); !a.Memory.Known {
			t.Fatalf("with byte %d mended it says %+v", at, a)
		}
		b.expectToHold(l)
	}
}

func TestDamageThatAFetchFindsIsMended(t *testing.T) {
	b, l := newBench(t, 1, roomy), log{}.with(1, "first", "second")
	b.send(l[:1].tell(0, 1))
	b.send(l.tell(1, 2))
	name := keeper.FileName(0)
	b.machine.Disk.Flip(name, 8*bytes.Index(b.machine.Disk.Bytes(name), []byte("first")))
	if exchange[keeper.Fetched](b, leader, keeper.Fetch{}); len(b.sent) > 0 || b.keeper().Alarm() == "" {
		t.Fatalf("it sends %+v, with the alarm %q", b.sent, b.keeper().Alarm())
	}
	if a := b.send(l.tell(2, 2)); !a.Missed || a.Kept.Index > 0 {
		t.Fatalf("it then says %+v", a)
	}
	b.send(l.tell(0, 2))
	b.expectToHold(l)
}

// No message crashes a keeper, or takes from it what it holds.
func FuzzMessage(f *testing.F) {
	l := log{}.with(1, "a", "b")
	tell := l.with(1, "c").tell(1, 2)
	for _, m := range []interface{ Encode() []byte }{
		keeper.Ask{}, tell, keeper.PassedOn{Tell: tell}, keeper.Fetched{Piece: tell.Piece},
		keeper.Fetch{Landmarks: keeper.Landmarks{l.end()}}, keeper.Answer{Report: new(keeping.Report)},
		keeper.Enquiry{}, keeper.Testified{},
	} {
		f.Add(m.Encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		message, err := keeper.Decode(body)
		if err != nil {
			return
		}
		b := newBench(t, 1, roomy)
		b.send(l.tell(0, 2))
		b.send(message)
		exchange[keeper.Answer](b, federation.ReplicaID{Office: b.machine.ID.Office, Replica: 1}, message)
		b.expectToHold(l)
	})
}
