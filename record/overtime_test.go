package record_test

import (
	"bytes"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/record"
)

func TestASealOwnsUpToALineThatItCouldNotCount(t *testing.T) {
	m := federationtest.New(federationtest.Flat(50)).Manifest
	at := federationtest.Opens.Add(90*time.Minute + time.Millisecond)
	for counted, want := range map[bool]uint64{true: 0, false: 50} {
		box := record.NewBox(m, 0, 0)
		box.Close(at, counted)
		text := box.Seal().Seal().Text(m)
		seal, err := record.ParseSeal(m, text)
		if err != nil {
			t.Fatal(err)
		}
		if seal.Uncounted != want || !seal.Closed.Equal(at.Truncate(time.Second)) {
			t.Errorf("counted %v: the seal has %d uncounted, and closed at %v", counted, seal.Uncounted, seal.Closed)
		}
		if d := record.Decide(m, seal); d.NotServedCouldChange == counted {
			t.Errorf("counted %v: those not served could change the outcome: %v", counted, d.NotServedCouldChange)
		}
	}
}

func TestASealSaysThatItsWaitWasCutShort(t *testing.T) {
	m := federationtest.New(federationtest.Flat(50)).Manifest
	box := record.NewBox(m, 0, 0)
	box.Close(federationtest.Closes, true)
	box.CutShort()
	text := box.Seal().Seal().Text(m)
	if seal, err := record.ParseSeal(m, text); err != nil || seal.CutShort != 1 || !record.Decide(m, seal).CouldChange {
		t.Fatalf("the seal is %+v, with the error %v", seal, err)
	}
	for _, wrong := range []string{"cut-short 0", "cut-short 2"} {
		if _, err := record.ParseSeal(m, bytes.Replace(text, []byte("cut-short 1"), []byte(wrong), 1)); err == nil {
			t.Errorf("a town's seal may say %q", wrong)
		}
	}
}

func TestAMarkWeighsAsItsOwnOfficesEntitledNonVoters(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 2000))
	m := f.Manifest
	for _, counted := range []bool{true, false} {
		box := record.NewBox(m, 0, 0)
		if box.Close(federationtest.Closes, counted); counted {
			box.CutShort()
		}
		box.Weigh(28)
		hamlet, err := record.ParseSeal(m, box.Seal().Seal().Text(m))
		if err != nil {
			t.Fatal(err)
		}
		total := &record.Seal{Office: m.Top, Electorate: 2030, Tally: record.Tally{Tokens: 29, Counts: []uint64{29, 0, 0}}}
		if err := total.Add(hamlet.Tally); err != nil {
			t.Fatal(err)
		}
		if leftOut := record.NewBook(m, m.Top, 0).Canvass().Turnout(m, total, m.Top).NotServed; leftOut != 28 {
			t.Errorf("counted %v: the mark weighs as %d voters", counted, leftOut)
		}
		if sum := (record.Canvass{}).SumKeptOut(m, total, map[int]uint64{0: 5, 1: 0}, 0); sum.Notices != 5 || sum.CouldChange {
			t.Errorf("counted %v: notices under the mark give %+v", counted, sum)
		}
	}
}

// The towns have 450 voters, of whom 220 have voted for the proposal.
func TestOfficesThatWereCutShortAreTakenToBeTheLargest(t *testing.T) {
	m := federationtest.New(federationtest.Flat(100, 200, 150)).Manifest
	for offices, want := range map[uint64]uint64{0: 0, 1: 200, 2: 230, 4: 230} {
		total := &record.Seal{Office: m.Top, Electorate: 450, Tally: record.Tally{Tokens: 220, Counts: []uint64{220, 0, 0}, CutShort: offices}}
		leftOut := record.NewBook(m, m.Top, 0).Canvass().Turnout(m, total, m.Top).NotServed
		if could := record.Decide(m, total).CouldChange; leftOut != want || could != (want >= 220) {
			t.Errorf("%d offices leave out up to %d voters, who could change the outcome: %v", offices, leftOut, could)
		}
	}
}
