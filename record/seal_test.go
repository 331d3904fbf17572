package record_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

func withFailed(office int) map[int]record.Filling {
	return map[int]record.Filling{office: recordtest.Failed(fed, 0, office, "flooded")}
}

func TestATotalIsTheSumOfItsChildrenAndNamesItsGaps(t *testing.T) {
	seal := rollUp(withFailed(town))[top].Seal
	blank := uint64(fed.Office("O-0-1") + fed.Office("O-1-0") + fed.Office("O-1-1"))
	if !slices.Equal(seal.Counts, []uint64{90, 60, blank}) || seal.Electorate != 400 ||
		!slices.Equal(seal.Gaps, []record.Gap{{Office: town, Electorate: 100}}) {
		t.Errorf("sealed\n%s", seal.Statement.Body)
	}
}

func TestCombineRefusesAMissingOrRepeatedChild(t *testing.T) {
	a, b := recordtest.Sealed(fed, 0, town, 1, 2, 3), recordtest.Sealed(fed, 0, fed.Office("O-0-1"), 1, 2, 3)
	if _, err := record.Combine(manifest, 0, province, []record.Filling{a, {}}); !errors.Is(err, record.ErrWaiting) {
		t.Errorf("with an empty slot: %v", err)
	}
	for _, fillings := range [][]record.Filling{{a}, {a, a}, {b, a}, {a, b, b}, {a, withFailed(town)[town]}} {
		if _, err := record.Combine(manifest, 0, province, fillings); !errors.Is(err, record.ErrInconsistent) {
			t.Errorf("with %v: %v", fillings, err)
		}
	}
}

func TestASealThatDoesNotAddUpIsRefusedWhoeverSigned(t *testing.T) {
	all := rollUp(withFailed(town))
	leaf := fed.Office("O-1-0")
	for name, c := range map[string]struct {
		office int
		change func(*record.Seal)
	}{
		"a wrong sum":               {top, func(s *record.Seal) { s.Counts[0]-- }},
		"a child twice":             {top, func(s *record.Seal) { s.Slots[1] = s.Slots[0] }},
		"a child left out":          {top, func(s *record.Seal) { s.Slots, s.Tally = s.Slots[:1], s.Slots[0].Tally }},
		"a wrong root":              {top, func(s *record.Seal) { s.Root[0]++ }},
		"a gap twice":               {top, func(s *record.Seal) { s.Gaps = append(s.Gaps, s.Gaps[0]) }},
		"a gap made smaller":        {top, func(s *record.Seal) { s.Gaps[0].Electorate-- }},
		"a hidden failure":          {province, func(s *record.Seal) { s.Gaps = nil }},
		"a gap elsewhere":           {province, func(s *record.Seal) { s.Gaps = append(s.Gaps, record.Gap{Office: leaf, Electorate: 100}) }},
		"a wrong electorate":        {leaf, func(s *record.Seal) { s.Electorate++ }},
		"more ballots than tokens":  {leaf, func(s *record.Seal) { s.Tokens-- }},
		"more tokens than voters":   {leaf, func(s *record.Seal) { s.Tokens = 101 }},
		"counts that wrap":          {leaf, func(s *record.Seal) { s.Counts = []uint64{math.MaxUint64, 2, 0} }},
		"no answer without a token": {leaf, func(s *record.Seal) { s.NoAnswer, s.Size = 1, s.Size+1 }},
		"too many not served":       {leaf, func(s *record.Seal) { s.NotServed, s.Size = 101-s.Tokens, s.Size+100 }},
		"not served, in no slot":    {top, func(s *record.Seal) { s.NotServed++ }},
		"a log too long":            {leaf, func(s *record.Seal) { s.Size = math.MaxInt64 }},
		"a log too short":           {leaf, func(s *record.Seal) { s.Size = 3 }},
	} {
		seal := must.Get(record.ParseSeal(manifest, all[c.office].Seal.Statement.Body))
		c.change(seal)
		signed := fed.Majority(c.office, record.PurposeSeal, seal.Text(manifest))
		if _, err := record.OpenSeal(manifest, signed, sig.NewMemo(1)); !errors.Is(err, record.ErrInconsistent) {
			t.Errorf("%s: %v", name, err)
		}
	}
	stolen := fed.Majority(province, record.PurposeSeal, all[leaf].Seal.Statement.Body)
	if _, err := record.OpenSeal(manifest, stolen, nil); err == nil {
		t.Error("a parent sealed for its child")
	}
}

func TestADeclarationTakesTwoOfTheParentsOfficials(t *testing.T) {
	d := must.Get(record.NewDeclaration(manifest, 0, town, "flooded"))
	if err := d.Sign(manifest, &fed.Officials[top][0]); !errors.Is(err, record.ErrNotOfficial) {
		t.Errorf("an official of another office: %v", err)
	}
	open := func(b []byte) error {
		_, err := record.OpenDeclaration(manifest, b)
		return err
	}
	if err := errors.Join(d.Sign(manifest, &fed.Officials[province][2]), d.Sign(manifest, &fed.Officials[province][2])); err != nil {
		t.Fatal(err)
	}
	text := string(d.Encode())
	if d.Signatures = slices.Repeat(d.Signatures, 2); open([]byte(text)) == nil || open(d.Encode()) == nil {
		t.Error("one official was enough")
	}
	d = must.Get(record.ParseDeclaration(manifest, []byte(text)))
	if err := d.Sign(manifest, &fed.Officials[province][0]); err != nil {
		t.Fatal(err)
	}
	refusesEveryChange(t, d.Encode(), open)
	for office, reason := range map[int]string{top: "nobody is above", town: "two\nlines", province: ""} {
		if _, err := record.NewDeclaration(manifest, 0, office, reason); !errors.Is(err, record.ErrMalformed) {
			t.Errorf("%q: %v", reason, err)
		}
	}
}

// provenBallot returns a ballot's inclusion in the log of town, and that log's seal.
func provenBallot() (record.Inclusion, record.Filling) {
	box, sample := filledBox(60)
	log := box.Seal()
	in, _ := log.Prove(sample[0].Run, sample[0].Token)
	return in, record.Filling{Seal: recordtest.Sign(fed, recordtest.Counted(fed, log))}
}

func proofOf(in record.Inclusion, seals ...record.Filling) *record.Proof {
	statements := make([]federation.Statement, len(seals))
	for i, f := range seals {
		statements[i] = f.Seal.Statement
	}
	return &record.Proof{Inclusion: in, Seals: statements}
}

func TestAProofSaysHowFarTheBallotWasCounted(t *testing.T) {
	in, own := provenBallot()
	whole := rollUp(map[int]record.Filling{town: own})
	noTown, noProvince := rollUp(withFailed(town)), rollUp(withFailed(province))
	for name, c := range map[string]struct {
		seals   []record.Filling
		counted int
		gap     int
	}{
		"to the top":                   {[]record.Filling{own, whole[province], whole[top]}, 3, -1},
		"the top to come":              {[]record.Filling{own, whole[province]}, 2, -1},
		"its office failed":            {[]record.Filling{own, noTown[province], noTown[top]}, 1, town},
		"its province sealed too late": {[]record.Filling{own, whole[province], noProvince[top]}, 2, province},
		"its province never sealed":    {[]record.Filling{own, noProvince[top]}, 1, province},
	} {
		chain, err := proofOf(in, c.seals...).Check(manifest, nil)
		gap := -1
		if chain.Gap != nil {
			gap = chain.Gap.Office
		}
		if err != nil || len(chain.Seals) != c.counted || chain.Final != (c.counted == 3) || gap != c.gap {
			t.Errorf("%s: %+v, %v", name, chain, err)
		}
	}
	for name, seals := range map[string][]record.Filling{
		"no seal":                     nil,
		"a level skipped":             {own, whole[top]},
		"a parent in the log's place": {whole[province], whole[top]},
		"another seal in the slot":    {own, rollUp(nil)[province]},
		"another province":            {own, whole[fed.Office("O-1")], whole[top]},
	} {
		if _, err := proofOf(in, seals...).Check(manifest, nil); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestAProofCannotBeAltered(t *testing.T) {
	in, own := provenBallot()
	all, memo := rollUp(map[int]record.Filling{town: own}), sig.NewMemo(1<<16)
	refusesEveryChange(t, proofOf(in, own, all[province], all[top]).Encode(), func(b []byte) error {
		p, err := record.ParseProof(b)
		if err == nil {
			_, err = p.Check(manifest, memo)
		}
		return err
	})
}

func TestAParentCannotMisquoteAChild(t *testing.T) {
	all := rollUp(withFailed(town))
	for name, change := range map[string]func(*record.Seal){
		"counts": func(s *record.Seal) { s.Slots[0].Counts[0]++ },
		"gaps":   func(s *record.Seal) { s.Gaps = nil },
	} {
		seal := must.Get(record.ParseSeal(manifest, all[top].Seal.Statement.Body))
		if change(seal); seal.CheckChild(manifest, all[province].Seal) == nil {
			t.Errorf("other %s passed", name)
		}
	}
}
