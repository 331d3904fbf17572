package relay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
)

// gather is how long a status has the relay keep keys back.
const gather = 320 * ms

// withMissing returns the first relay of a real run, whose status is ready.
func withMissing(t *testing.T, missing ...int) (*script, *shuffletest.Batch) {
	batch := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: testFederation(), Voters: shuffletest.First(ring)}))
	batch.Run.Gather = gather
	if batch.Commit() != nil || batch.Vector(missing...) != nil {
		t.Fatal("the run failed")
	}
	return newScript(t, batch.Roster.Run, 0, 0), batch
}

// giveShares has the places in [from, to) answer the status, if they were sent it.
func (s *script) giveShares(batch *shuffletest.Batch, voters []host.Conn, from, to int) {
	for place := from; place < to; place++ {
		if told := s.told(voters[place], protocol.KindStatus); len(told) > 0 && batch.Run.Members().Has(place) {
			s.Frame(voters[place], protocol.Frame(protocol.KindShares, must.Get(batch.Seats[place].Shares(told[0]))))
		}
	}
}

func TestOnlyWholeKeysReachTheOfficeAndAllAtOnce(t *testing.T) {
	s, batch := withMissing(t, 3, 20)
	voters := s.fill(1)
	s.push(1, protocol.TopicStatus, batch.Status)
	s.giveShares(batch, voters, 0, ring)
	s.until(1100 * ms)
	s.expect(protocol.TopicKeys, "320ms to 1: 2", "1s to 1: 2") // again, since no outcome came
	for _, key := range s.got(protocol.TopicKeys)[0].Items {
		if err := batch.Run.AddKey(key); err != nil {
			t.Error(err)
		}
	}
	if _, _, err := batch.Decode(); err != nil {
		t.Errorf("with the relay's keys: %v", err)
	}
	s.expectIdle()
}

// When a key became whole would tell the office which neighbours were still there.
func TestKeysWaitForTheirStatedTimeAndThenForAFixedStep(t *testing.T) {
	for whole, want := range map[time.Duration]string{
		0: "320ms", gather - ms: "320ms", gather + ms: "350ms", 349 * ms: "350ms", 351 * ms: "400ms",
	} {
		s, batch := withMissing(t, 3)
		voters := s.fill(1)
		s.push(0, protocol.TopicStatus, batch.Status)
		s.giveShares(batch, voters, 0, 12) // one too few
		s.until(whole)
		s.giveShares(batch, voters, 12, ring)
		s.push(0, protocol.TopicLeads) // nor can the office hurry them by making the relay ask
		s.until(900 * ms)
		s.expect(protocol.TopicKeys, want+" to 0: 1")
	}
}

func TestAFalseShareIsReportedAsDoubt(t *testing.T) {
	s, batch := withMissing(t, 3)
	conn := s.fill(1)[4]
	s.push(0, protocol.TopicStatus, batch.Status)
	s.until(time.Second)
	shares := must.Get(batch.Seats[4].Shares(batch.Status))
	shares[len(shares)-1] ^= 1
	s.Frame(conn, protocol.Frame(protocol.KindShares, shares))
	s.until(2 * time.Second)
	s.expect(protocol.TopicDoubt, "2s to 0: 0")
	s.Frame(conn, protocol.Frame(protocol.KindShares, shares[1:]))
	s.expectTold(conn, "held status hangup")
}

func TestAStatusGoesToThoseWhomItMayConcern(t *testing.T) {
	s, batch := withMissing(t, 3)
	voters, stranger := s.fill(1), s.watcher()
	s.push(0, protocol.TopicStatus, batch.Status)
	s.push(0, protocol.TopicStatus, batch.Status)
	for place, conn := range voters {
		if place <= 3+12 || place >= ring+3-12 { // the missing place and its neighbours
			s.expectTold(conn, "held status")
		} else {
			s.expectTold(conn, "held")
		}
	}
	s.expectTold(stranger, "status")
	s.expectTold(s.watcher(), "status")
}

func TestOpeningsGoOnlyDuringBlameAndOnceForEachVoter(t *testing.T) {
	s := firstRelay(t)
	open := func(conn host.Conn, fill byte) {
		s.Frame(conn, protocol.Frame(protocol.KindOpening, bytes.Repeat([]byte{fill}, shuffle.OpeningSize)))
	}
	a, b, c := s.watcher(), s.watcher(), s.watcher()
	open(a, 9)
	s.announce(record.Blame)
	s.announce(record.Blame)
	open(a, 2)
	open(a, 3)
	open(b, 2)
	open(c, 1)
	s.until(100 * ms)
	s.announce(record.Verdict)
	s.announce(record.Blame) // a late copy
	open(b, 4)
	s.until(5 * time.Second)
	s.expect(protocol.TopicOpenings, "50ms to 0: 2")
	if items := s.got(protocol.TopicOpenings)[0].Items; items[0][0] != 1 || items[1][0] != 2 {
		t.Errorf("want them sorted, and not in the order of their coming: %v", items)
	}
	if early, late := s.told(a, protocol.KindOutcome), s.told(s.watcher(), protocol.KindOutcome); len(early) != 2 || len(late) != 1 || !bytes.Equal(late[0], early[1]) {
		t.Errorf("an early watcher got %d outcomes and a late one %d", len(early), len(late))
	}
}

func TestJunkDoesNotCrowdOutAnOpening(t *testing.T) {
	s := firstRelay(t)
	s.announce(record.Blame)
	var last []byte
	for i := range maxOpenings + 1 {
		last = fmt.Appendf(nil, "%0*d", shuffle.OpeningSize, i)
		s.Frame(s.watcher(), protocol.Frame(protocol.KindOpening, last))
	}
	s.until(100 * ms)
	passedOn := func(m sent) bool { return bytes.Equal(m.Items[len(m.Items)-1], last) }
	if !slices.ContainsFunc(s.got(protocol.TopicOpenings), passedOn) {
		t.Error("the last opening did not reach the office")
	}
	if kept := len(s.runList[0].recovery.openings.items); kept > maxOpenings {
		t.Errorf("the relay keeps %d openings", kept)
	}
}
