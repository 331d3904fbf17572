package monitor

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"time"

	"referendum/api"
	"referendum/internal/base/figure"
	"referendum/record"
)

// jsonVersion is the version of the JSON form of a View; see docs/reference/monitor.md.
const jsonVersion = 1

type viewJSON struct {
	Version   int             `json:"version"`
	Manifest  string          `json:"manifest"`
	At        time.Time       `json:"at"`
	Alarm     bool            `json:"alarm"`
	Headline  string          `json:"headline"`
	Lines     []string        `json:"lines"`
	Steps     []stepJSON      `json:"steps"`
	Referenda []progressJSON  `json:"referenda"`
	Failures  []Failure       `json:"failures"`
	Amended   []api.Amendment `json:"amendments,omitempty"`
	Releases  []Release       `json:"releases"`
	Pages     []Page          `json:"pages,omitempty"`
	Offices   []officeJSON    `json:"offices"`
}

type stepJSON struct {
	Do      string   `json:"do"`
	Offices []string `json:"offices"`
}

type progressJSON struct {
	ID         string         `json:"id"`
	Office     string         `json:"office"`
	Phase      string         `json:"phase"`
	Tokens     uint64         `json:"tokens"`
	Electorate uint64         `json:"electorate"`
	Municipal  uint64         `json:"municipal"`
	Sealed     uint64         `json:"sealed"`
	Unheard    uint64         `json:"unheard"`
	WaitsFor   []holdupJSON   `json:"waits_for"`
	Pools      Pools          `json:"pools"`
	KeptOut    uint64         `json:"kept_out"`
	Desks      record.Amended `json:"desks"`
	Returns    *Returns       `json:"returns,omitempty"`
}

type holdupJSON struct {
	ID  string `json:"id"`
	Why string `json:"why"`
}

type officeJSON struct {
	ID      string `json:"id"`
	Name    string `json:"name"`
	Health  string `json:"health"`
	Problem string `json:"problem,omitempty"`
	Sums
	OldestWaitMS int64 `json:"oldest_wait_ms"`
}

// WriteJSON writes the view as one line. No list is cut short.
func (v *View) WriteJSON(w io.Writer) error {
	return json.NewEncoder(w).Encode(viewJSON{
		Version: jsonVersion, Manifest: hex.EncodeToString(v.manifest.Hash[:]), At: v.At.UTC(),
		Alarm: v.Verdict.Alarm, Headline: v.Verdict.Headline, Lines: each(v.Verdict.Lines, figure.Sentence.String),
		Steps: each(v.Steps.Whole, func(s Step) stepJSON {
			return stepJSON{s.Do, each(s.For.Whole, func(o *Office) string { return o.ID })}
		}),
		Referenda: each(v.Referenda, func(p Progress) progressJSON {
			waits := each(p.Waits.Whole, func(h Holdup) holdupJSON { return holdupJSON{h.ID, h.Why} })
			return progressJSON{p.ID, p.Office.ID, p.Phase, p.Tokens, p.Electorate, p.Municipal, p.Sealed, p.Unheard, waits, p.Pools, p.KeptOut, p.Desks, p.Returns}
		}),
		Amended:  v.Amended.Whole,
		Failures: append([]Failure{}, v.Failures.Whole...), Releases: v.Releases, Pages: v.Pages,
		Offices: each(v.all, func(o *Office) officeJSON {
			return officeJSON{o.ID, o.Name, o.Health.String(), o.Problem, o.Sums, o.OldestWait.Milliseconds()}
		}),
	})
}

// each never returns nil, which JSON would spell as null.
func each[T, U any](items []T, convert func(T) U) []U {
	converted := make([]U, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
