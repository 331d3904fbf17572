package setup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestOfACorrectionAndAnEarlyCancellationOnlyTheFirstGoesAhead(t *testing.T) {
	f := federationtest.New(federationtest.Flat(3))
	first, opens := f.Manifest, f.Manifest.Referenda[0].Opens
	corrected := federationtest.New(federationtest.Spec{Offices: federationtest.Flat(3).Offices, Referenda: []federation.DraftReferendum{{ID: "park"}}}).Manifest
	early := opens.Add(-time.Hour)
	roll := filepath.Join(t.TempDir(), "roll")
	serving := func(m *federation.Manifest) error {
		return NoteServing(roll, roll, f.Rolls[0], m, []int{0, 1, 2}, early)
	}

	if NoteCancelling(roll, first, 0, early) == nil || NoteCancelling(roll, first, 0, opens) != nil {
		t.Error("with no record at hand, a cancellation must wait for the opening, and no longer")
	}
	must.Do(NoteServing(roll, roll, f.Rolls[0], first, []int{0}, early))
	if NoteCancelling(roll, first, 0, early) == nil {
		t.Error("a credential may be cancelled where one replica was made, while the two others could take a correction")
	}
	must.Do(serving(first))
	keys, copied := filepath.Join(t.TempDir(), "rolls"), filepath.Join(t.TempDir(), "roll")
	must.Do(NoteServing(keys, roll, f.Rolls[0], first, []int{0, 1, 2}, early))
	must.Do(os.WriteFile(copied+servedSuffix, must.Get(os.ReadFile(roll+servedSuffix)), 0o600))
	if NoteServing(keys, copied, f.Rolls[0], corrected, []int{0, 1, 2}, early) == nil || NoteServing(copied, copied, f.Rolls[0], corrected, []int{0, 1, 2}, early) == nil || NoteCancelling(copied, first, 0, early) == nil {
		t.Error("a copy of the roll, or of its record, decides too")
	}
	must.Do(serving(corrected))
	if NoteCancelling(roll, first, 0, early) == nil {
		t.Error("a credential may be cancelled under a manifest that was corrected")
	}
	must.Do(NoteCancelling(roll, corrected, 0, early))
	must.Do(serving(corrected))
	if serving(first) == nil {
		t.Error("another manifest may undo a cancellation")
	}
}

func FuzzParseServed(f *testing.F) {
	f.Add(servedHeaderV1 + "0a 0b 1 2\n")
	f.Add(servedHeader + "0a 0b 1 2 true 0c 7\n")
	f.Fuzz(func(t *testing.T, text string) {
		all, err := parseServed([]byte(text))
		for _, s := range all {
			again, _ := parseServed(fmt.Appendf([]byte(servedHeader), servedLine, s.root, s.manifest, s.opens, s.closes, s.ordered, s.home, s.made))
			if err != nil || len(again) != 1 || again[0] != s {
				t.Errorf("%+v is written as %+v, %v", s, again, err)
			}
		}
	})
}

func TestARecordOfVersion1StillRefusesItsRoll(t *testing.T) {
	f, roll := federationtest.New(federationtest.Flat(3)), filepath.Join(t.TempDir(), "roll")
	root := f.Rolls[0].Root()
	must.Do(os.WriteFile(roll+servedSuffix, fmt.Appendf(nil, "referendum served rolls v1\n%x 0b 1 2\n", root[:]), 0o600))
	if all := must.Get(readServed(roll + servedSuffix)); len(all) != 1 || NoteServing(roll, roll, f.Rolls[0], f.Manifest, []int{0, 1, 2}, time.Unix(3, 0)) == nil {
		t.Errorf("the record reads %+v", all)
	}
}
