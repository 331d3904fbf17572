package clerk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"referendum/api"
	"referendum/internal/base/must"
	"referendum/merkle"
	"referendum/sig"
)

func scansOf(cards ...byte) (scans []Scan) {
	for _, card := range cards {
		scans = append(scans, Scan{Row: Row{ID: "id", Key: sig.PublicKey{card}}})
	}
	return scans
}

func TestOnlyACardInDoubtIsSentUnderItsOldPile(t *testing.T) {
	key := filepath.Join(t.TempDir(), "desk.key")
	const accepted, unanswered, last = 1, 2, 3
	first := map[byte]merkle.Hash{}
	var monday Tray
	must.Do(monday.BeginScanner(key))
	for _, card := range []byte{accepted, unanswered, last} {
		scans := scansOf(card)
		must.Do(monday.NoteScans(scans))
		if first[card] = monday.pileOf(scans[0].Row.Key); card == unanswered {
			scans[0].Err = api.ErrUnreachable
		}
		monday.Shown(scans)
	}
	var beside Tray
	if beside.BeginScanner(key) == nil || beside.NoteScans(scansOf(last)) != nil || beside.pileOf(sig.PublicKey{last}) == first[last] {
		t.Error("a second session takes over the cards of one that is running")
	}
	must.Do(monday.doubts.lock.Close()) // the desk is killed

	for day, inDoubt := range []map[byte]bool{{unanswered: true, last: true}, {}} {
		var tray Tray
		must.Do(tray.BeginScanner(key))
		scans := scansOf(accepted, unanswered, last)
		must.Do(tray.NoteScans(scans))
		for card, pile := range first {
			if (tray.pileOf(sig.PublicKey{card}) == pile) != inDoubt[card] {
				t.Errorf("on day %d, card %d is in doubt: %v", day, card, !inDoubt[card])
			}
		}
		tray.Shown(scans)
		must.Do(tray.EndScanner())
	}
}

func TestAListGrowsOnlyWithAllItsCards(t *testing.T) {
	key, tray := filepath.Join(t.TempDir(), "desk.key"), Tray{Key: sig.NewKey([32]byte{1})}
	const monday, other = "list-0000000000000001", "list-0000000000000002"
	must.Do(tray.BeginList(key, &Pile{Name: monday, Scans: scansOf(1)}, ""))
	first := tray.pile
	if must.Do(tray.BeginList(key, &Pile{Name: other, Scans: scansOf(1, 2)}, monday)); tray.pile != first {
		t.Error("the list that has grown is another pile")
	}
	must.Do(tray.BeginList(key, &Pile{Name: monday, Scans: scansOf(1)}, ""))
	for desk, cards := range map[string][]Scan{key: scansOf(1, 3), key + "-2": scansOf(1, 2, 3)} {
		if err := tray.BeginList(desk, &Pile{Name: other, Scans: cards}, monday); !errors.Is(err, ErrOtherPile) {
			t.Errorf("%s: %v", desk, err)
		}
	}
}

func FuzzBeginScanner(f *testing.F) {
	f.Add([]byte(doubtsHeader + string(make([]byte, 64))))
	f.Fuzz(func(t *testing.T, note []byte) {
		key := filepath.Join(t.TempDir(), "desk.key")
		path := filepath.Join(key+TraysSuffix, doubtsName)
		must.Do(os.Mkdir(filepath.Dir(path), 0o700))
		must.Do(os.WriteFile(path, note, 0o600))
		var tray Tray
		err := tray.BeginScanner(key)
		if must.Do(tray.EndScanner()); err != nil && string(must.Get(os.ReadFile(path))) != string(note) {
			t.Error("a damaged note is overwritten")
		}
	})
}
