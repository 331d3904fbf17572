package letters

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"html"
	"image/png"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	qr "github.com/piglig/go-qr"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/residents"
)

const list = "Nr,name,street,zip,town\n007,<b>Anna</b>,1 Quay,0815,Port\n008,Li Wei,2 Quay,0815,Port\n"

var address = []string{"street", "ZIP+town"}

func draw(t *testing.T) (dir string, roll *federation.Roll) {
	dir = filepath.Join(t.TempDir(), "voters")
	must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader(list), Office: "M0", Columns: residents.Columns{ID: "Nr"}}, 1, dir))
	return dir, must.Get(federation.ParseRoll(must.Get(os.ReadFile(filepath.Join(dir, residents.RollName)))))
}

func read(codes Codes) (all []*Letter, err error) {
	err = codes.Visit(func(l *Letter) error {
		all = append(all, l)
		return nil
	})
	return all, err
}

func TestALetterHasAllThatAVoterNeeds(t *testing.T) {
	dir, roll := draw(t)
	codes := Codes{dir, roll, address}
	all := must.Get(read(codes))
	voters, spares := all[:2], all[2:]
	m := federationtest.New(federationtest.Flat(2)).Manifest
	if _, err := NewMailing(m, 0, "M0", Pages{Voting: "https://vote.example.org/"}, "de", time.Time.UTC); err == nil {
		t.Error("the letters would be in another language than was asked for")
	}
	mailing, out := must.Get(NewMailing(m, 0, "M0", Pages{Voting: "https://vote.example.org/"}, "", time.Time.UTC)), filepath.Join(t.TempDir(), "letters")
	for want, template := range map[string]string{
		"must print":         "{{range .Letters}}{{.Code}}{{end}}",
		`no column "county"`: `{{range .Letters}}{{.Column "county"}}{{.Code}}{{$.Fingerprint}}{{end}}`,
	} {
		if _, err := mailing.Print(t.Context(), template, codes, out); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	must.Get(mailing.Print(t.Context(), Template, codes, out))
	text := string(must.Get(os.ReadFile(filepath.Join(out, "letters-0001.html"))))
	lastCall := Moment{m.Referenda[0].Closes.Add(-m.Mixing.LastCall).UTC()}
	for _, want := range []string{"&lt;b&gt;Anna&lt;/b&gt;<br>1 Quay<br>0815 Port", voters[1].Code, m.Fingerprint(), m.Referenda[0].Question, lastCall.String()} {
		if !strings.Contains(text, want) {
			t.Errorf("the letters lack %q", want)
		}
	}
	picture := must.Get(base64.StdEncoding.DecodeString(html.UnescapeString(regexp.MustCompile(`base64,([^"]+)`).FindStringSubmatch(text)[1])))
	if got, err := qr.Decode(must.Get(png.Decode(bytes.NewReader(picture)))); got != "https://vote.example.org/" {
		t.Errorf("the QR code reads %q, %v", got, err)
	}
	if strings.Contains(text, spares[0].Code) || !bytes.Contains(must.Get(os.ReadFile(filepath.Join(out, "reserve-0001.html"))), []byte("reserve-1")) {
		t.Error("the spare must be in a file of its own, with its id")
	}
}

func TestALetterSaysWhereToCheckTheVote(t *testing.T) {
	const page = "https://vote.example.org/"
	dir, roll := draw(t)
	for planned, want := range map[string]string{"": page, "https://check.example.net/": "https://check.example.net/"} {
		m, out := federationtest.New(federationtest.Flat(2)).Manifest, filepath.Join(t.TempDir(), "letters")
		m.SecondPage = planned
		must.Get(must.Get(NewMailing(m, 0, "M0", Pages{Voting: page}, "", time.Time.UTC)).Print(t.Context(), Template, Codes{dir, roll, address}, out))
		if text := string(must.Get(os.ReadFile(filepath.Join(out, "letters-0001.html")))); !strings.Contains(text, "at this address only: <strong>"+want+"<") {
			t.Errorf("the letter does not send its reader to %s:\n%s", want, text)
		}
	}
}

func TestNoLetterIsPrintedFromCodesThatWereSpoilt(t *testing.T) {
	dir, roll := draw(t)
	path := filepath.Join(dir, residents.LettersName)
	sound := string(must.Get(os.ReadFile(path)))
	lines := strings.SplitAfter(sound, "\n")
	other, _ := draw(t)
	for want, text := range map[string]string{
		"has 1 codes, but the roll has 2": lines[0] + lines[1],
		"stands twice":                    sound + lines[1],
		"sorted one column alone":         strings.NewReplacer("007,", "008,", "008,", "007,").Replace(sound),
		"not on the roll":                 string(must.Get(os.ReadFile(filepath.Join(other, residents.LettersName)))),
		"the code is damaged":             strings.Replace(sound, "M0-", "M1-", 1),
	} {
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		if _, err := read(Codes{dir, roll, address}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestNoLetterGivesVotersTheClerksLastMoment(t *testing.T) {
	dir, roll := draw(t)
	m, out := federationtest.New(federationtest.Flat(2)).Manifest, filepath.Join(t.TempDir(), "letters")
	m.Referenda[0].PaperCloses = time.Date(2031, 4, 6, 12, 0, 0, 0, time.UTC)
	mailing := must.Get(NewMailing(m, 0, "M0", Pages{Voting: "https://vote.example.org/"}, "", time.Time.UTC))
	must.Get(mailing.Print(t.Context(), Template, Codes{dir, roll, address}, out))
	if text := string(must.Get(os.ReadFile(filepath.Join(out, "letters-0001.html")))); strings.Contains(text, "6 April 2031") || !strings.Contains(text, "also vote on paper") {
		t.Errorf("the letter is\n%s", text)
	}
}

func TestAnOwnTemplateHasATimeForPaperUnderAnyPlanWithPaperPolls(t *testing.T) {
	dir, roll := draw(t)
	m, closes := federationtest.New(federationtest.Flat(2)).Manifest, time.Date(2031, 4, 6, 12, 0, 0, 0, time.UTC)
	own := "{{range .Referenda}}Post it by {{.PaperCloses}}.{{end}}{{range .Letters}}{{.Code}} {{$.Fingerprint}}{{end}}"
	for want, deadline := range map[string]time.Time{"6 April 2031, 12:00": {}, "6 April 2031, 11:00": closes.Add(-time.Hour)} {
		m.Referenda[0].PaperCloses, m.Referenda[0].PaperDeadline = closes, deadline
		mailing, out := must.Get(NewMailing(m, 0, "M0", Pages{Voting: "https://vote.example.org/"}, "", time.Time.UTC)), filepath.Join(t.TempDir(), "letters")
		must.Get(mailing.Print(t.Context(), own, Codes{dir, roll, address}, out))
		if text := string(must.Get(os.ReadFile(filepath.Join(out, "letters-0001.html")))); !strings.Contains(text, want) {
			t.Errorf("the letter lacks %q:\n%s", want, text)
		}
	}
}

func TestALetterIsWhollyInItsLanguage(t *testing.T) {
	dir, roll := draw(t)
	m := federationtest.New(federationtest.Flat(2)).Manifest
	m.Referenda[0].PaperDeadline = time.Date(2031, 4, 6, 12, 0, 0, 0, time.UTC)
	m.Referenda[0].PaperCloses = m.Referenda[0].PaperDeadline.Add(3 * time.Hour)
	mailing := must.Get(NewMailing(m, 0, "M0", Pages{Voting: "https://vote.example.org/"}, "", time.Time.UTC))
	own := func(text string) fstest.MapFS { return fstest.MapFS{"sl.json": {Data: []byte(text)}} }
	slovene := own(`{"paper": "Na papirju do: {paperCloses}.", "date.weekdays": "nedelja, ponedeljek, torek, sreda, četrtek, petek, sobota"}`)
	for language, want := range map[string]string{
		"":      "On paper, you can vote until Sunday 6 April 2031, 12:00 UTC.",
		"it-CH": "fino a domenica 6 aprile 2031, ore 12:00 UTC.",
		"sl":    "Na papirju do: nedelja 6 April 2031",
	} {
		found, out := must.Get(mailing.Translate(language, slovene)), filepath.Join(t.TempDir(), "letters")
		must.Get(mailing.Print(t.Context(), Template, Codes{dir, roll, address}, out))
		if text := string(must.Get(os.ReadFile(filepath.Join(out, "letters-0001.html")))); !found || !strings.Contains(text, want) {
			t.Errorf("the letter in %q lacks %q", language, want)
		}
	}
	if must.Get(mailing.Translate("sl", nil)) {
		t.Error("an English letter passes for a Slovene one")
	}
	for text, want := range map[string]string{`{"date.months": "januar"}`: "12", `{"wait.title": "x"}`: "letters texts"} {
		if _, err := mailing.Translate("sl", own(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
