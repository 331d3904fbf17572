package clerkpage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"referendum/internal/officials/clerk"
)

// scansListed is how many of the latest scans the page lists, unless more have not been shown yet.
const scansListed = 10

// A scanner is the session of the desk's key, which lasts as long as the page.
type scanner struct {
	mu      sync.Mutex
	tray    *clerk.Tray
	latest  []scanned // the newest first
	unshown int       // how many of those no browser has fetched yet
	counts  map[clerk.Verdict]int
	notes   error // why the desk cannot keep its note of the cards in doubt
}

type scanned struct {
	clerk.Scan
	number int
	at     time.Time
}

func newScanner(tray *clerk.Tray, keyFile string) *scanner {
	return &scanner{tray: tray, counts: map[clerk.Verdict]int{}, notes: tray.BeginScanner(keyFile)}
}

func (s *scanner) end() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tray.EndScanner()
}

func (v *visit) scan() {
	directory, err := v.residents()
	defer v.redirect("scan")
	s, scans := v.scanner, []clerk.Scan{{Text: strings.TrimSpace(v.r.PostFormValue("card")), Err: err}}
	if s == nil || scans[0].Text == "" {
		return
	}
	if err == nil { // or else the card is listed as unknown, with that cause
		scans[0] = directory.Cards.Scan(scans[0].Text)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	number := 1
	if len(s.latest) > 0 {
		// Without the page's script, a scanner that presses Enter twice sends the form twice, and the browser drops the first answer.
		if s.unshown > 0 && s.latest[0].Text == scans[0].Text && !v.r.PostForm.Has("once") {
			return
		}
		number += s.latest[0].number
	}
	if err == nil {
		s.notes = cmp.Or(s.notes, s.tray.NoteScans(scans))
		s.tray.Register(v.r.Context(), scans)
	}
	verdict, _ := scans[0].Findings()
	s.counts[verdict]++
	s.latest = slices.Insert(s.latest[:min(len(s.latest), max(scansListed-1, s.unshown))], 0, scanned{scans[0], number, time.Now()})
	s.unshown = min(s.unshown+1, len(s.latest))
}

// A judged card is a scan in the reader's words.
type judged struct {
	Number                int
	Time, Who             string
	Kind, Verdict, Advice string
	Findings              []finding
	Detail                error
}

type finding struct {
	Words     string
	Questions []string
}

// showScans gives a verdict prominence only once, so that it cannot be taken for that of a later card.
func (v *visit) showScans() {
	s := v.scanner
	if s == nil {
		v.show("scan", "plain", v.Say("scan.title"), v.Say("scan.noKey"), nil)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var shown struct {
		New    *judged
		Latest []judged
		Counts []line
	}
	for i, one := range s.latest {
		if shown.Latest = append(shown.Latest, v.judge(one)); i < s.unshown {
			s.tray.Shown([]clerk.Scan{one.Scan})
		}
	}
	for _, verdict := range clerk.Verdicts {
		if n := s.counts[verdict]; n > 0 {
			shown.Counts = append(shown.Counts, line{v.Say("verdict." + strings.ToLower(string(verdict))), v.Count(n)})
		}
	}
	var err error
	switch {
	case s.unshown > 1:
		err = mistake("scan.missed", "count", s.unshown)
	case s.notes != nil:
		err = &problem{Key: "scan.noNotes", Detail: s.notes}
	}
	if s.unshown > 0 {
		shown.New, s.unshown = &shown.Latest[0], 0
	}
	v.show("scan", "scan", v.Say("scan.title"), shown, err)
}

func (v *visit) judge(s scanned) judged {
	verdict, findings := s.Findings()
	kind := strings.ToLower(string(verdict))
	j := judged{
		Number: s.number, Time: v.m.Local(s.at).Format(time.TimeOnly), Who: s.Row.Name + " (" + s.Row.ID + ")",
		Kind: kind, Verdict: v.Say("verdict." + kind), Advice: v.Say("advice." + kind), Detail: s.Err,
	}
	if s.Row.Name == "" { // it is a spare letter, or no card at all
		j.Who = cmp.Or(s.Row.ID, fmt.Sprintf("%.40s", s.Text))
	}
	for _, f := range findings {
		if f.Fact == clerk.Cancelled {
			f.Detail = v.Say("cause." + f.Detail)
		}
		worded := finding{Words: v.Say("card."+string(f.Fact), "detail", f.Detail)}
		if f.Bars() {
			worded.Words += " " + v.Say("card.barred")
		}
		for _, id := range f.Referenda {
			if referendum, known := v.m.ReferendumIndex(id); known {
				id = v.question(referendum)
			}
			worded.Questions = append(worded.Questions, id)
		}
		j.Findings = append(j.Findings, worded)
	}
	return j
}
