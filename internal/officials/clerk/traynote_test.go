package clerk

import (
	"path/filepath"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/sig"
)

func TestNoSecondCardBeginsAReusedTray(t *testing.T) {
	known.Bug(t, "second-card-begins-a-reused-tray", "passes for the first")
	tray, key, card := Tray{Name: NewTrayName()}, filepath.Join(t.TempDir(), "desk.key"), []Scan{{Row: Row{ID: "1", Key: sig.PublicKey{1}}}}
	monday := tray.Note(key, false)
	must.Do(monday.Add(card))
	must.Do(monday.Save(true))
	if tray.Note(key, true).Add(card) == nil {
		t.Error("a copy of the card passes for the first")
	}
}

func TestADeskThatTookATrayOverDisownsNoneOfItsCards(t *testing.T) {
	tray, key := Tray{Name: NewTrayName()}, filepath.Join(t.TempDir(), "desk.key")
	rest := tray.Note(key, true)
	must.Do(rest.Add([]Scan{{Row: Row{ID: "2", Key: sig.PublicKey{2}}}}))
	must.Do(rest.Save(true))
	must.Do(tray.Note(key, true).Add([]Scan{{Row: Row{ID: "1", Key: sig.PublicKey{1}}}}))
}
