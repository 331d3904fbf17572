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
	monday := tray.Note(key)
	must.Do(monday.Add(card))
	must.Do(monday.Save(true))
	if tray.Note(key).Add(card) == nil {
		t.Error("a copy of the card passes for the first")
	}
}
