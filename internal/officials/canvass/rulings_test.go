package canvass_test

import (
	"maps"
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

const rulingHeader = "town,received,yes,no,blank,invalid,contested,counted_with,unopened,reason\n"

func sealedVillages(withdrawnAt ...int) *offices {
	o := newVillages()
	o.seal(villages(), withdrawnAt...)
	return o
}

// seal gives every office a seal without ballots.
func (o *offices) seal(f *federationtest.Federation, withdrawnAt ...int) {
	o.sealed = maps.Collect(slices.All(recordtest.RollUp(f, 0, func(office int) record.Filling {
		if !o.m.Offices[office].Municipal() {
			return record.Filling{}
		}
		seal := *recordtest.Sealed(f, 0, office, 0, 0, 0).Seal.Seal
		if slices.Contains(withdrawnAt, office) {
			seal.Uncounted, seal.Withdrawn = seal.Electorate, seal.Electorate
		}
		return record.Filling{Seal: recordtest.Sign(f, &seal)}
	})))
}

func TestAnAppealShowsNoRejectedEnvelope(t *testing.T) {
	t.Parallel()
	o := newVillages()
	must.Do(o.enter(t, rulingHeader+"M0,60,49,10,0,0,1,,,\n", false))
	must.Do(o.enter(t, rulingHeader+"M0,60,49,10,0,1,0,,,Rejected\n", true))
	o.expectRefusal(t, rulingHeader+"M0,60,49,11,0,0,0,,,Admitted on appeal\n", true, "would show how those were cast")

	fromTheBox := newVillages()
	must.Do(fromTheBox.enter(t, rulingHeader+"M0,60,49,10,0,1,0,,,\n", false))
	must.Do(fromTheBox.enter(t, rulingHeader+"M0,60,49,11,0,0,0,,,Its mark is clear\n", true))
}

func TestRejectedEnvelopesFillNoFloor(t *testing.T) {
	t.Parallel()
	o := newVillages()
	o.registered["M2"] = 30
	must.Do(o.enter(t, rulingHeader+"M2,30,,,,,28,,30,\n", false))
	o.expectRefusal(t, rulingHeader+"M2,30,0,2,0,28,0,,,Rejected\n", true, "without the rejected envelopes there are 2")
	must.Do(o.enter(t, rulingHeader+"M2,30,20,10,0,0,0,,,Admitted\n", true))
}

func TestAGuestsDecisiveEnvelopeNeedsNoJointSheet(t *testing.T) {
	t.Parallel()
	o := sealedVillages()
	must.Do(o.enter(t, rulingHeader+"M1,7,,,,,1,M0,,\nM0,94,50,50,0,,,,,\n", false))
	must.Do(o.enter(t, rulingHeader+"M1,7,,,,,,M0,,Admitted\n", true))
	must.Do(o.enter(t, rulingHeader+"M0,94,51,50,0,,,,,Admitted\n", true))
}

func TestAHostsFirstCountAgreesWithItsGuestsRecount(t *testing.T) {
	t.Parallel()
	o := newVillages()
	o.registered["M2"] = 30
	must.Do(o.enter(t, rulingHeader+"M2,29,,,,,,M0,,\n", false))
	must.Do(o.enter(t, rulingHeader+"M2,30,,,,,,M0,,Stuck together\n", true))
	must.Do(o.enter(t, rulingHeader+"M0,71,51,50,0,,,,,\n", false))
	if got := o.total(); got != "101 {[51 50 0] 0 0 0}" {
		t.Errorf("the total is %s", got)
	}
}

func TestNoReturnPassesByATownThatMayHaveWithdrawn(t *testing.T) {
	t.Parallel()
	const header = "town,registered,received,yes,no,blank,via,reason\n"
	o := sealedVillages(2)
	o.down[2] = true
	o.expectRefusal(t, header+"M2,40,40,30,10,0,TOP,Off\n", false, "has 0 residents registered")
	o.sealed[2] = record.Filling{} // as under a silent province
	for _, row := range []string{"M2,40,40,30,10,0,TOP,Off\n", "M2,0,0,0,0,0,TOP,Off\n"} {
		o.expectRefusal(t, header+row, false, "whether it is among them")
	}
}

// No program can tell a late envelope from a ballot that was mixed in the box, so officials must say which it is.
func TestOneMoreBallotIsShownOnlyOnTheOfficialsWordThatItWasMiscounted(t *testing.T) {
	t.Parallel()
	o := newVillages()
	must.Do(o.enter(t, recountHeader+"M0,1101,600,500,0,1,,\n", false))
	for _, miscounted := range []string{"", "2"} {
		if o.enter(t, recountHeader+"M0,1101,601,500,0,0,"+miscounted+",The late envelope\n", true) == nil {
			t.Fatalf("the recount was filed with %q as miscounted", miscounted)
		}
	}
	must.Do(o.enter(t, recountHeader+"M0,1101,601,500,0,0,1,It was in the box\n", true))
}

func TestNoRecountIsMadeOfAReturnThatCannotBeRead(t *testing.T) {
	t.Parallel()
	o := newVillages()
	must.Do(o.enter(t, viaHeader+"M0,,1199,700,499,0,TOP,A power cut\n", false))
	o.down[o.m.Top] = true
	o.expectRefusal(t, viaHeader+"M0,,1200,700,500,0,,A late envelope\n", true, "could show a choice")
}

func TestAWithdrawalInAnotherProvinceBarsNoReturn(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.Tree(100, 2, 1))
	o := newOffices(f.Manifest, f.Officials[f.Manifest.OrderSigners(f.Office("O-1-0"))], nil)
	o.seal(f, f.Office("O-0-0"))
	o.down[f.Office("O-1")], o.down[f.Office("O-1-0")] = true, true
	must.Do(o.enter(t, "town,registered,received,yes,no,blank,via,reason\nO-1-0,40,40,30,10,0,TOP,Off\n", false))
}

func TestEqualFiguresCorrectAGuestOnlyIfOfficialsSaySo(t *testing.T) {
	t.Parallel()
	const header = "town,received,yes,no,blank,counted_with,unopened,miscounted,reason\n"
	o := newVillages()
	o.registered["M2"] = 7
	must.Do(o.enter(t, header+"M0,60,41,20,0,,,,\nM1,1,,,,M0,,,\n", false))
	const exchange = header + "M1,1,,,,,1,,Wrong\nM2,1,,,,M0,,,\nM0,60,41,20,0,,,"
	o.expectRefusal(t, exchange+",Wrong\n", true, "give 1 as miscounted")
	must.Do(o.enter(t, exchange+"1,Wrong\n", true))
}

func TestASheetHasNoRulingThatItsFirstMakesNeedless(t *testing.T) {
	t.Parallel()
	o := sealedVillages()
	o.registered["M1"] = 41
	must.Do(o.enter(t, rulingHeader+"M0,41,20,20,0,0,1,,,\nM1,41,20,20,0,0,1,,,\n", false))
	const first = rulingHeader + "M0,41,20,21,0,0,0,,,Admitted\n"
	o.expectRefusal(t, first+"M1,41,21,20,0,0,0,,,Admitted\n", true, "would show how those were cast")
	must.Do(o.enter(t, first, true))
}

func TestNoRecountPassesByTheOnlyOfficeThatHasTheReturn(t *testing.T) {
	t.Parallel()
	o := newVillages()
	o.down[o.m.Top] = true
	must.Do(o.enter(t, viaHeader+"M0,,1199,700,499,0,,\n", false))
	o.down = map[int]bool{0: true}
	o.expectRefusal(t, viaHeader+"M0,1200,1200,700,500,0,TOP,A late envelope\n", true, "could show a choice")
}

func TestAHostKeepsItsGuestsWhileTheDistrictIsDown(t *testing.T) {
	t.Parallel()
	const host = rulingHeader + "M0,94,51,50,0,,,,,\n"
	o := newVillages()
	must.Do(o.enter(t, rulingHeader+"M1,7,,,,,,M0,,\n", false))
	o.down[o.m.Top] = true
	o.expectRefusal(t, host, false, "TOP cannot be asked")
	o.down[o.m.Top] = false
	must.Do(o.enter(t, host, false))
	o.down[o.m.Top] = true
	if err := o.enter(t, host, false); err != nil {
		t.Errorf("the same return again: %v", err)
	}
}
