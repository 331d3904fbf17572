package room

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/protocol"
)

const capacity = 240

// A model is an office that serves its capacity, and nobody in her first second. A voter joins a way after a sheet has called her.
type model struct {
	perSecond int                         // who come, for a minute
	billboard func(at time.Duration) bool // whether it takes sheets
	wide      bool                        // its links have room, and its processors let in only a second's voters at a time
}

// play returns the number in hand at each tick until all are served, and the sheets.
func (m model) play() (inHand []int, sheets []protocol.Sheet) {
	start, random := federationtest.Opens, rand.New(rand.NewPCG(1, 2))
	type comer struct{ began, turn time.Time }
	var waiting []comer
	for i := range 60 * m.perSecond {
		began := start.Add(time.Duration(i) * time.Second / time.Duration(m.perSecond))
		waiting = append(waiting, comer{began, began.Add(time.Duration(random.Int64N(int64(protocol.TurnSpread))))})
	}
	c, read, out := Caller{Batch: 100}, make([]protocol.Sheet, way/Tick), protocol.Sheet{}
	var seated []time.Time
	for now := start; len(waiting)+len(seated) > 0 && len(inHand) < 10_000; now = now.Add(Tick) {
		called := now.Add(protocol.TurnSpread)
		if sheet := read[len(read)-int(way/Tick)]; sheet.Lag > 0 {
			called = calledBy(sheet, now.Add(-way))
		}
		strained := false
		waiting = slices.DeleteFunc(waiting, func(v comer) bool {
			joins := v.began.Before(now) && !v.turn.After(called)
			if joins && m.wide && len(seated) >= capacity {
				joins, strained = false, true
			}
			if joins {
				c.Admit(v.began, v.turn)
				seated = append(seated, now)
			}
			return joins
		})
		for n := 0; n < capacity/int(time.Second/Tick) && len(seated) > 0 && now.Sub(seated[0]) >= 3*Tick; n++ {
			c.Served(min(now.Sub(seated[0]), time.Second))
			seated = seated[1:]
		}
		if sheet, full := c.Call(Sight{now, len(seated), strained || len(seated) > 4*capacity, !m.wide}, func(time.Time) time.Duration { return 30 * time.Second }); full {
			if sheets = append(sheets, sheet); m.billboard == nil || m.billboard(now.Sub(start)) {
				c.Published(sheet.At)
				out = sheet
			}
		}
		read, inHand = append(read, out), append(inHand, len(seated))
	}
	return inHand, sheets
}

func TestACalmOfficeNeverCalls(t *testing.T) {
	if _, sheets := (model{perSecond: 200}).play(); len(sheets) > 0 {
		t.Error("it has put a sheet on the billboard")
	}
}

func TestAFullOfficeKeepsItsSeatsFilledHoweverManyWait(t *testing.T) {
	blinks := func(at time.Duration) bool { return at < 40*time.Second || at >= 50*time.Second }
	for _, m := range []model{{perSecond: 300}, {perSecond: 720}, {perSecond: 2400}, {perSecond: 720, billboard: blinks}} {
		inHand, _ := m.play()
		took, least := time.Duration(len(inHand))*Tick, 60*time.Second*time.Duration(m.perSecond)/capacity
		if most := slices.Max(inHand[30*time.Second/Tick:]); most > 4*capacity || took > least*5/4 {
			t.Errorf("at %d a second it had up to %d in hand after the onset, and took %v of at least %v", m.perSecond, most, took, least)
		}
	}
}

// Where the processors are the limit, a dial that is dropped costs next to nothing, so the gate alone keeps an office at its capacity.
func TestARoomServesAsManyAsTheGateWhereProcessorsAreTheLimit(t *testing.T) {
	expectTheGatesRate(t, true)
}

// The links may show queues or losses for another cause, and then a room opens although the gate alone would do.
func TestARoomThatOpensNeedlesslyServesAsManyAsTheGate(t *testing.T) {
	expectTheGatesRate(t, false)
}

func expectTheGatesRate(t *testing.T, wide bool) {
	t.Helper()
	for _, perSecond := range []int{300, 720} {
		inHand, _ := model{perSecond: perSecond, wide: wide}.play()
		took, least := time.Duration(len(inHand))*Tick, 60*time.Second*time.Duration(perSecond)/capacity
		if took > least*21/20 {
			t.Errorf("at %d a second it took %v, and the gate %v", perSecond, took, least)
		}
	}
}

// On full links each voter stays for as long as it takes to serve all who are in hand.
func TestSeatsDoNotGrowWithTheStaysThatTheyCause(t *testing.T) {
	c, start := Caller{Batch: 100}, federationtest.Opens
	c.Inherit(protocol.Sheet{At: start, Lag: time.Hour, Life: time.Minute}, capacity, time.Second, start)
	for since := Tick; since < 10*time.Minute; since += Tick {
		for range capacity / int(time.Second/Tick) {
			c.Served(time.Duration(c.Seats()) * time.Second / capacity)
		}
		sheet, _ := c.Call(Sight{start.Add(since), int(c.Seats()), false, true}, func(time.Time) time.Duration { return time.Minute })
		if c.Published(sheet.At); c.Seats() > 2*capacity {
			t.Fatalf("after %v it has %.0f seats", since, c.Seats())
		}
	}
}

// The links still carry as many, but each voter now stays for 4 s, as when the ways between the replicas have become long.
func TestSeatsGrowWithStaysThatHaveAnotherCause(t *testing.T) {
	const longStay = 4 * time.Second
	c, start := Caller{Batch: 100}, federationtest.Opens
	c.Inherit(protocol.Sheet{At: start, Lag: time.Hour, Life: time.Minute}, capacity, time.Second, start)
	done := 0.0
	for since := Tick; since < 5*time.Minute; since += Tick {
		stay := max(longStay, time.Duration(c.Seats())*time.Second/capacity)
		for done += c.Seats() * Tick.Seconds() / stay.Seconds(); done >= float64(c.Batch); done -= float64(c.Batch) {
			for range c.Batch {
				c.Served(stay)
			}
		}
		sheet, _ := c.Call(Sight{start.Add(since), int(c.Seats()), false, true}, func(time.Time) time.Duration { return time.Minute })
		c.Published(sheet.At)
	}
	if needed := 0.8 * capacity * longStay.Seconds(); c.Seats() < needed {
		t.Errorf("it has %.0f seats, and needs %.0f", c.Seats(), needed)
	}
}

func TestAnOfficeWithoutABillboardActsAsIfItHadNoRoom(t *testing.T) {
	c, now := Caller{Batch: 100}, federationtest.Opens
	for range 100 {
		now = now.Add(Tick)
		if _, full := c.Call(Sight{now, 1000, true, true}, func(time.Time) time.Duration { return time.Minute }); !full {
			t.Fatal("it has stopped trying the billboard")
		}
		if c.IsCalling() || !c.Admit(now, now.Add(protocol.TurnSpread)) {
			t.Fatal("it goes by sheets that no voter has")
		}
	}
}

func signedBy(f *federationtest.Federation, sheet protocol.Sheet, office int, replicas ...int) federation.Statement {
	signed := federation.Statement{Office: office, Body: sheet.Body()}
	for _, replica := range replicas {
		signed.Signatures = append(signed.Signatures, f.Signer(office, replica).Statement(protocol.PurposeSheet, signed.Body).Signatures...)
	}
	return signed
}

func TestTheBillboardHasOnlyAnOfficesOwnLatestSheet(t *testing.T) {
	f := federationtest.New(federationtest.Flat(40))
	billboard := &Billboard{Manifest: f.Manifest}
	ask := func(method string, body []byte) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		billboard.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), method, "/turns", bytes.NewReader(body)))
		return w
	}
	at := func(after time.Duration) protocol.Sheet { return protocol.Sheet{At: federationtest.Opens.Add(after)} }
	ask(http.MethodPost, signedBy(f, at(time.Minute), 0, 0, 1).Append(nil))
	ask(http.MethodPost, signedBy(f, at(time.Second), 0, 0, 2).Append(nil))
	foreign, unknown := signedBy(f, at(time.Hour), 1, 0, 1), signedBy(f, at(time.Hour), 0, 0, 1)
	foreign.Office, unknown.Office = 0, 99
	for _, forged := range []federation.Statement{foreign, unknown, signedBy(f, at(time.Hour), 0, 0), signedBy(f, at(time.Hour), 0, 1, 1)} {
		if ask(http.MethodPost, forged.Append(nil)).Code != http.StatusBadRequest {
			t.Errorf("it took %+v", forged)
		}
	}
	if got := protocol.FindSheet(f.Manifest, 0, ask(http.MethodGet, nil).Body.Bytes(), nil); !got.At.Equal(at(time.Minute).At) {
		t.Errorf("it has %+v", got)
	}
	if len(billboard.File(time.Now().Add(pinnedFor))) > 0 {
		t.Error("it keeps the sheet of an office that has fallen silent")
	}
}

func FuzzFindSheet(f *testing.F) {
	all := federationtest.New(federationtest.Flat(40))
	f.Add(signedBy(all, protocol.Sheet{At: federationtest.Opens}, 0, 0, 1).Append(nil))
	f.Fuzz(func(t *testing.T, file []byte) {
		if s := protocol.FindSheet(all.Manifest, 0, file, nil); !s.At.IsZero() && !s.At.Equal(federationtest.Opens) {
			t.Errorf("nobody signed %+v", s)
		}
		(&Billboard{Manifest: all.Manifest}).Pin(file, federationtest.Opens)
	})
}

// Nobody gets past the doors. The leader calls only a few, but it never stops, since the strain may have another cause than its own crowd.
func TestAFloodSlowsTheCallingAndNeverStopsIt(t *testing.T) {
	c, now := Caller{Batch: 100}, federationtest.Opens
	for tick := range int(10 * time.Minute / Tick) {
		now = now.Add(Tick)
		strained := tick%20 != 19
		sheet, _ := c.Call(Sight{now, 150, strained, true}, func(time.Time) time.Duration { return time.Minute })
		if c.Published(sheet.At); sheet.Pace == 0 {
			t.Fatalf("it paused at tick %d", tick)
		}
		if strained && c.coming > float64(c.Batch) {
			t.Fatalf("at tick %d it calls %.0f voters a second", tick, c.coming)
		}
	}
}

// An office whose replicas have all restarted knows nothing of its last sheet, and may be idle.
func TestASheetThatNobodyRenewsSoonHoldsNoNewcomer(t *testing.T) {
	f, now := federationtest.New(federationtest.Flat(40)), federationtest.Opens
	billboard := &Billboard{Manifest: f.Manifest}
	billboard.Pin(signedBy(f, protocol.Sheet{At: now, Lag: time.Minute, Life: protocol.LongestLife}, 0, 0, 1).Append(nil), now)
	if len(billboard.File(now.Add(pinnedFor))) > 0 {
		t.Error("the billboard still shows it")
	}
}

func TestSeatsOutlastTheRoomUntilTheLineIsShort(t *testing.T) {
	c, now := Caller{Batch: 100}, federationtest.Opens
	c.Inherit(protocol.Sheet{At: now, Lag: time.Hour, Life: 10 * time.Second}, capacity, time.Second, now)
	tick := func(inHand int) {
		now = now.Add(Tick)
		c.Call(Sight{Now: now, InHand: inHand}, func(time.Time) time.Duration { return time.Minute }) // the billboard takes none
	}
	for range time.Minute / Tick {
		tick(20_000)
	}
	if c.IsCalling() || !c.KeepsToSeats() {
		t.Errorf("with a crowd in line, it calls: %t, and keeps to its seats: %t", c.IsCalling(), c.KeepsToSeats())
	}
	if tick(100); c.KeepsToSeats() {
		t.Error("it keeps to its seats with a short line and no room")
	}
}
