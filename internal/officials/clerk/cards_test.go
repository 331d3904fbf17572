package clerk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
	"golang.org/x/text/encoding/unicode"

	"referendum/api"
	"referendum/internal/base/must"
	"referendum/record"
)

const annsCard, bobsCard = "C000000000000000001", "C000000000000000002"

func pileOf(t *testing.T, list string) (*Pile, error) {
	book, path := filepath.Join(t.TempDir(), "pollbook.csv"), filepath.Join(t.TempDir(), "list")
	must.Do(os.WriteFile(book, fmt.Appendf(nil, "id,name,key,card\n1,Ann,%064x,%s\n2,Bob,%064x,%s\n", 1, annsCard, 2, bobsCard), 0o600))
	must.Do(os.WriteFile(path, []byte(list), 0o600))
	return ReadPile(path, []string{book})
}

func TestEveryLineOfAListOfCardsGetsAnAnswer(t *testing.T) {
	for list, want := range map[string]string{
		"\ufeff" + bobsCard + "\r\rc 000000000000000001\rsmudge": "[2 1 ]",
		bobsCard + "\n" + bobsCard + "\n":                        "[2 2]",
		"Tuesday\ntime;Card\n9:00;" + annsCard + "\n9:01;\n":     "[1 ]",
		"id,name\n2,Bob\n": "[2]",
		"id,name\n2,Ann\n": `and not of "Ann"`,
		"\n":               "lists no card",
		"1\n2\n":           "no line names the columns",
	} {
		pile, err := pileOf(t, list)
		var ids []string
		for i := 0; err == nil && i < len(pile.Scans); i++ {
			ids = append(ids, pile.Scans[i].Row.ID)
		}
		if got := fmt.Sprint(ids, err); !strings.Contains(got, want) {
			t.Errorf("%q gives %s, want %s", list, got, want)
		}
	}
}

func TestOnlyACardThatIsNewInEveryQuestionIsSimplyAccepted(t *testing.T) {
	fresh, earlier := api.CardFate{Outcome: api.Registered}, api.CardFate{Outcome: api.Repeated}
	for want, card := range map[string]api.Card{
		"ACCEPT  1: votes on paper in rail, road":                                       {"rail": fresh, "road": fresh},
		"PARTLY  1: votes on paper in road; no ballot for rail: has voted online":       {"rail": {Outcome: api.VotedOnline}, "road": fresh},
		"PARTLY  1: votes on paper in road; this tray was read before, and counts once": {"rail": earlier, "road": fresh},
		`REFUSE  1: no ballot for rail: the letter is cancelled, with the cause "died"`: {"rail": {Outcome: api.WasCancelled, Cause: record.Died}},
		"REFUSE  1: no ballot for rail: the poll book is another office's":              {"rail": {Outcome: api.NoVote}},
		"REFUSE  1: the letter is for other questions":                                  {},
	} {
		if _, got := (&Scan{Row: Row{ID: "1"}, Card: card}).Verdict(); !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestNoClerkIsToldToReadARefusedCardAgain(t *testing.T) {
	if verdict, line := (&Scan{Row: Row{ID: "1"}, Err: api.ErrRefused}).Verdict(); verdict != Unknown || !strings.Contains(line, "tell the officials") {
		t.Error(line)
	}
}

func FuzzReadPile(f *testing.F) {
	f.Add(annsCard + "\nx\n")
	f.Add("card\n\"" + annsCard + "\n" + bobsCard + "\"\n")
	f.Fuzz(func(t *testing.T, list string) {
		pile, err := pileOf(t, list)
		for i := 0; err == nil && i < len(pile.Scans); i++ {
			scan := pile.Scans[i]
			if _, line := scan.Verdict(); strings.ContainsAny(line, "\r\n\x1b") || !scan.ByID && scan.Row.ID != "" && plainCard(scan.Text) != scan.Row.Card {
				t.Errorf("%q gives %q", scan.Text, line)
			}
		}
	})
}

func TestACardIsReadHoweverItIsTyped(t *testing.T) {
	const card = "C012345678901234567"
	for text, want := range map[string]string{
		`Cà&é"'(-è_çà&é"'(-è`: card, `cà&é"'(§è!çà&é"'(§è`: card, "Cé+ěščřžýáíé+ěščřžý": card, "\u0421" + card[1:]: card,
		"]C0" + card: card, `9:00;"` + card + `"`: card, card + "\t7": card, "c 0123 4567 8901 2345 67": card,
		card[:18]: "", card[:18] + `"`: "", card + "8": "", card + card: "", card[1:]: "", "NOREAD": "",
	} {
		scan := Cards{}.Scan(text)
		if verdict, _ := scan.Verdict(); plainCard(text) != want || (verdict == Unknown) != (want == "") {
			t.Errorf("%q is read as %q, and an empty poll book gives %s", text, plainCard(text), verdict)
		}
	}
}

func TestAListIsTheSameTrayHoweverItIsSaved(t *testing.T) {
	const plain = annsCard + "\n" + bobsCard + "\n"
	book := excelize.NewFile()
	must.Do(book.SetSheetCol("Sheet1", "A1", &[]string{annsCard, bobsCard}))
	want := must.Get(pileOf(t, plain)).Name
	for _, list := range []string{
		annsCard + "\r\n" + bobsCard, bobsCard + "\n" + annsCard, `"` + annsCard + "\"\n\"" + bobsCard + `"`, "NOREAD\n" + plain, "card\n" + plain,
		must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)), must.Get(book.WriteToBuffer()).String(),
	} {
		if pile, err := pileOf(t, list); err != nil || pile.Name != want {
			t.Errorf("%.60q gives %v, %v", list, pile, err)
		}
	}
	if must.Get(pileOf(t, annsCard)).Name == want {
		t.Error("another list is the same tray")
	}
}

func TestAListWithTwoColumnsOfOneNameIsRefused(t *testing.T) {
	for _, list := range []string{"id,name,name\n2,Bob,Ann\n", "card,card\n" + annsCard + ",\n"} {
		if _, err := pileOf(t, list); !strings.Contains(fmt.Sprint(err), "two columns") {
			t.Errorf("%q gives %v", list, err)
		}
	}
}
