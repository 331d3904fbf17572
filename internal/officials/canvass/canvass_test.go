package canvass_test

import (
	"context"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/canvass"
	"referendum/record"
)

// offices keep their books in memory, and a return is at the district at once.
type offices struct {
	sync.Mutex
	m          *federation.Manifest
	books      map[int]*record.Book
	registered map[string]uint64
}

func newOffices(m *federation.Manifest, registered map[string]uint64) *offices {
	o := &offices{m: m, books: map[int]*record.Book{}, registered: registered}
	for office := range m.Offices {
		o.books[office] = record.NewBook(m, office, 0)
	}
	return o
}

func (o *offices) Manifest() *federation.Manifest { return o.m }

func (o *offices) Book(_ context.Context, office, _ int, _ *record.Book) (*record.Book, error) {
	return o.books[office].Prefix(o.books[office].Len()), nil
}

func (o *offices) Registered(_ context.Context, office, _ int) (uint64, error) {
	return o.registered[o.m.Offices[office].ID], nil
}

func (o *offices) File(_ context.Context, f record.Filing) error {
	o.Lock()
	defer o.Unlock()
	f = must.Get(record.TrustFiling(o.m, f.Text))
	if err := o.books[f.Return.HandedTo].CheckNext(f); err != nil {
		return err
	}
	for office := f.Return.HandedTo; office >= 0; office = o.m.Offices[office].Parent {
		must.Do(o.books[office].Add(f))
	}
	return nil
}

func (o *offices) enter(t *testing.T, sheet string, recount bool) error {
	path, counter := filepath.Join(t.TempDir(), "returns.csv"), canvass.Counter{Offices: o, Timeout: time.Minute}
	must.Do(os.WriteFile(path, []byte(sheet), 0o600))
	rows, err := canvass.ReadSheet(o.m, path, "", map[string]string{canvass.FieldReferendum: o.m.Referenda[0].ID})
	if err != nil {
		return err
	}
	drafts, err := must.Get(counter.Ask(t.Context(), rows)).Drafts(rows, recount)
	if err != nil {
		return err
	}
	for _, err := range counter.File(t.Context(), drafts) {
		must.Do(err)
	}
	if underWay := counter.Follow(t.Context(), drafts); len(underWay) > 0 {
		t.Fatalf("%d returns never arrived", len(underWay))
	}
	return nil
}

func (o *offices) total() string {
	s := o.books[o.m.Top].Canvass().Sums[o.m.Top]
	return fmt.Sprint(s.Received, s.PaperCount)
}

var villages = sync.OnceValue(func() *federation.Manifest { return federationtest.New(federationtest.Flat(1500, 100, 100)).Manifest })

func newVillages() *offices { return newOffices(villages(), map[string]uint64{"M0": 1200, "M1": 7}) }

const header = "town,received,yes,no,blank,invalid,counted_with,unopened,unregistered,reason\n"

func TestASheetIsCountedOrRefusedWhole(t *testing.T) {
	t.Parallel()
	for rows, want := range map[string]string{
		"M0,1200,700,490,6,4,,,,\nM2,0,,,,,,,,":     `^1200 \{\[700 490 6\] 0 4 0\}$`,
		`m0,"1,200",1'100,100.0,0,,,,,`:             `^1200 \{\[1100 100 0\]`,
		"M0,1200,707,500,0,,,,,\nM1,7,,,,,M0,,,":    `^1207 \{\[707 500 0\]`,
		"M1,7,6,1,0,,M0,,,\nM0,1200,700,500,0,,,,,": `^1207 \{\[706 501 0\]`,
		"M1,7,,,,,,7,,": `^7 \{\[0 0 0\]`,
		"M0,1201,701,500,0,,,,1,Left off the roll":       `^1201 `,
		"M0,1201,701,500,0,,,,,Any reason":               `line 2: .* give 1 as unregistered`,
		"M2,0,,,,,,,,\nM0,1200,700,499,0,,,,,":           `line 3: .* add up to 1199`,
		"M0,1200,1200,,0,,,,,":                           `no figure for "no"`,
		"M0,1200,699.5,500.5,0,,,,,":                     `"699.5" is not a number`,
		"M0,1200,1201,-1,0,,,,,":                         `"-1" is not a number`,
		"M0,1200,700,500,0,,,,,\nTotal,1200,700,500,0":   `line 3: .* no town with the id "Total"`,
		"M0,1200,700,500,0,,,,,\nM0,1200,700,500,0,,,,,": `line 3: .* the same town`,
		"M1,7,6,1,0,,,,,":                                `the floor is 30. Name a neighbour`,
		"M1,7,6,1,0,,M0,,,":                              `both towns in one sheet`,
		"M1,7,6,1,0,,M2,,,\nM2,0,,,,,,,,":                `line 3: .* there are 7`,
		"M1,7,,,,,,3,,":                                  `all of its ballots unopened`,
	} {
		o := newVillages()
		err := o.enter(t, header+rows+"\n", false)
		got := o.total()
		if err != nil && o.books[o.m.Top].Len() == 0 {
			got = err.Error()
		}
		if !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("%q gives %q (%v), want %q", rows, got, err, want)
		}
	}
}

func TestOnlyARecountSupersedes(t *testing.T) {
	t.Parallel()
	const first, second = header + "M0,1200,707,500,0,,,,,Said twice\n", header + "M0,1200,706,501,0,,,,,Recount\n"
	o := newVillages()
	for _, sheet := range []string{header + "M1,7,,,,,M0,,,\n", first, first} {
		must.Do(o.enter(t, sheet, false))
	}
	if o.enter(t, second, false) == nil || o.enter(t, second, true) != nil || o.enter(t, second, true) != nil || o.enter(t, first, false) == nil {
		t.Error("a return is superseded without --recount, or not with it")
	}
	if o.total() != "1207 {[706 501 0] 0 0 0}" || o.books[o.m.Top].Len() != 3 {
		t.Errorf("%d returns add up to %s", o.books[o.m.Top].Len(), o.total())
	}
}

func FuzzASheet(f *testing.F) {
	f.Add("M1,7,6,1,0,,M0,,,\nM0,1200,700,500,0,,,,,\n")
	f.Add("M1,7,,,,,,7,,\nM2,40,40,0,0,,,,40,Why\n")
	f.Fuzz(func(t *testing.T, rows string) {
		o := newVillages()
		err := o.enter(t, header+rows, false)
		if s := o.books[o.m.Top].Canvass().Sums[o.m.Top]; s.Received != s.Turnout() || err != nil && s.Settled > 0 {
			t.Errorf("%q gives %+v and %v", rows, s, err)
		}
	})
}

// readItaly returns the rows of a file, each by its headings.
func readItaly(name string) (rows []map[string]string) {
	table := must.Get(csv.NewReader(strings.NewReader(string(must.Get(os.ReadFile("testdata/italy-2026-" + name + ".csv"))))).ReadAll())
	for _, cells := range table[1:] {
		row := map[string]string{}
		for i, heading := range table[0] {
			row[heading] = cells[i]
		}
		rows = append(rows, row)
	}
	return rows
}

func number(text string) uint64 { return must.Get(strconv.ParseUint(text, 10, 64)) }

// italy has the towns first, with their true electorates. No secret stands behind its keys, and it is never frozen.
func italy(provinces, towns []map[string]string) *federation.Draft {
	spec := federationtest.Flat(1)
	spec.Referenda = []federation.DraftReferendum{{ID: "justice", Options: []string{"yes", "no"}}}
	draft := federationtest.New(spec).Draft
	municipal, top := draft.Offices[0], draft.Offices[1]
	draft.Offices = nil
	add := func(o federation.DraftOffice, id, parent string) {
		o.ID, o.Parent, o.Replicas = id, parent, nil
		for replica := range 3 {
			address := fmt.Sprintf("replica%d.%s.invalid:7100", replica, id)
			o.Replicas = append(o.Replicas, federation.Replica{Address: address, Key: sha256.Sum256([]byte(address))})
		}
		draft.Offices = append(draft.Offices, o)
	}
	for _, town := range towns {
		municipal.Name, municipal.RollSize = town["name"], int(number(town["electorate"]))
		add(municipal, town["id"], "P"+town["province_id"])
	}
	regions := map[string]bool{}
	for _, p := range provinces {
		region := "R" + p["region_id"]
		if add(top, "P"+p["province_id"], region); !regions[region] {
			regions[region] = true
			add(top, region, top.ID)
		}
	}
	add(top, top.ID, "")
	return &draft
}

func italianSheet(towns []map[string]string) string {
	var sheet strings.Builder
	sheet.WriteString("town,received,yes,no,blank,invalid,contested,counted_with\n")
	for _, t := range towns {
		fmt.Fprintln(&sheet, strings.Join([]string{t["id"], t["ballots"], t["yes"], t["no"], t["blank"], t["invalid"], t["contested"], t["host"]}, ","))
	}
	return sheet.String()
}

func TestItalysTownsGiveTheMinistrysProvinces(t *testing.T) {
	t.Parallel()
	provinces, towns := readItaly("provinces"), readItaly("municipalities")
	draft, registered := italy(provinces, towns), map[string]uint64{}
	m := must.Get(draft.Outline())
	for _, town := range towns {
		for _, column := range []string{"yes", "no", "blank", "invalid", "contested"} {
			registered[town["id"]] += number(town[column])
		}
	}
	refusal := fmt.Sprint(newOffices(m, registered).enter(t, italianSheet(towns), false))
	for pattern, want := range map[string]int{
		`SASSARI.* 0 ballots were received, but .* add up to 57523`:            1,
		`GIANO VETUSTO.* 259 ballots were received, but the electorate is 255`: 1,
		`SPECCHIA.* 2037 ballots were received, but the electorate is 2021`:    1,
		`the floor is 30. Name a neighbour`:                                    13,
		`line \d+`:                                                             16,
	} {
		if got := len(regexp.MustCompile(pattern).FindAllString(refusal, -1)); got != want {
			t.Fatalf("%q stands %d times, and not %d, in:\n%s", pattern, got, want, refusal)
		}
	}

	for i, town := range towns {
		ballots := registered[town["id"]]
		town["ballots"] = fmt.Sprint(ballots)
		draft.Offices[i].Reserve = max(int(ballots)-int(number(town["electorate"])), 0)
		if ballots < uint64(m.PaperFloor) {
			town["host"] = towns[slices.IndexFunc(towns, func(other map[string]string) bool { return other["province_id"] == town["province_id"] })]["id"]
		}
	}
	m = must.Get(draft.Outline())
	o := newOffices(m, registered)
	if err := o.enter(t, italianSheet(towns), false); err != nil {
		t.Fatal(err)
	}
	sums := o.books[m.Top].Canvass().Sums
	for _, p := range provinces {
		office, _ := m.OfficeIndex("P" + p["province_id"])
		for _, s := range []record.PaperSum{sums[office], o.books[office].Canvass().Sums[office]} {
			got := fmt.Sprint(m.Electorate(office, 0), s.Turnout(), s.Options[0], s.Options[1], s.Blank, s.Invalid, s.Contested)
			want := strings.Join([]string{p["electorate"], p["ballots"], p["yes"], p["no"], p["blank"], p["invalid"], p["contested"]}, " ")
			if stale := p["name"] == "PISA" || p["name"] == "SASSARI"; (got != want) != stale {
				t.Errorf("%s has %s, and the ministry %s", p["name"], got, want)
			}
		}
	}
	nobodyOnline := &record.Seal{Office: m.Top, Electorate: 45_944_473, Tally: record.NewTally(m, 0)}
	c, err := o.books[m.Top].Certify(&record.SignedSeal{Seal: nobodyOnline}, "")
	if err != nil || c.Size != 7895 || c.Outcome != "outvoted" || !slices.Equal(c.Count.Options, []uint64{12_448_216, 14_461_375}) {
		t.Errorf("the certificate is %+v: %v", c, err)
	}
}
