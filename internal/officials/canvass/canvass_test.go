package canvass_test

import (
	"context"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/canvass"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

// offices keep their books in memory, and check a return as real ones do. It is then at the district at once, or never if that is down.
type offices struct {
	sync.Mutex
	m          *federation.Manifest
	officials  []sig.PrivateKey
	down       map[int]bool
	books      map[int]*record.Book
	registered map[string]uint64
	logs       map[string]record.Register // with all else that they say
	sealed     map[int]record.Filling
	withdrawn  []string // in the log of each office above
	copies     canvass.Copies
}

func newOffices(m *federation.Manifest, officials []sig.PrivateKey, registered map[string]uint64) *offices {
	o := &offices{m: m, officials: officials, down: map[int]bool{}, books: map[int]*record.Book{}, registered: registered}
	for office := range m.Offices {
		o.books[office] = record.NewBook(m, office, 0)
	}
	return o
}

func (o *offices) Manifest() *federation.Manifest { return o.m }

func (o *offices) Book(_ context.Context, office, _ int, _ *record.Book) (*record.Book, error) {
	if o.down[office] {
		return nil, api.ErrUnreachable
	}
	return o.books[office].Prefix(o.books[office].Len()), nil
}

func (o *offices) Registered(_ context.Context, office, _ int) (record.Register, error) {
	if o.down[office] {
		return record.Register{}, api.ErrUnreachable
	}
	log := o.logs[o.m.Offices[office].ID]
	log.Paper = o.registered[o.m.Offices[office].ID]
	return log, nil
}

// WaitSeal gives nil in a test that has no seals.
func (o *offices) WaitSeal(_ context.Context, office, _ int) (*record.SignedSeal, error) {
	return o.sealed[office].Seal, nil
}

func (o *offices) Fillings(_ context.Context, office, _ int) (fillings []record.Filling, _ error) {
	if o.down[office] {
		return nil, api.ErrUnreachable
	}
	for _, child := range o.m.Offices[office].Children {
		fillings = append(fillings, o.sealed[child])
	}
	return fillings, nil
}

func (o *offices) WithdrawnAt(_ context.Context, office, _ int) ([]string, error) {
	if o.down[office] {
		return nil, api.ErrUnreachable
	}
	return o.withdrawn, nil
}

func (o *offices) File(ctx context.Context, f record.Filing) error {
	f = must.Get(record.OpenFiling(o.m, f.Text))
	o.Lock()
	defer o.Unlock()
	book := o.books[f.Return.HandedTo]
	err := book.CheckNext(f)
	if err == nil && book.Office == f.Return.Town.Office {
		err = book.CheckRegister(f.Return, must.Get(o.Registered(ctx, book.Office, 0)))
	}
	if err != nil {
		return err
	}
	for office := f.Return.HandedTo; office >= 0 && !o.down[office]; office = o.m.Offices[office].Parent {
		must.Do(o.books[office].Add(f))
	}
	return nil
}

func (o *offices) enter(t *testing.T, sheet string, recount bool) error {
	path, counter := filepath.Join(t.TempDir(), "returns.csv"), canvass.Counter{Offices: o, Timeout: time.Minute, Copies: o.copies}
	must.Do(os.WriteFile(path, []byte(sheet), 0o600))
	rows, err := canvass.ReadSheet(o.m, path, "", map[string]string{canvass.FieldReferendum: o.m.Referenda[0].ID})
	if err != nil {
		return err
	}
	drafts, err := must.Get(counter.Ask(t.Context(), rows)).Drafts(rows, recount)
	if err != nil {
		return err
	}
	for _, d := range drafts {
		for i := 0; !d.Complete(); i++ {
			must.Do(d.Sign(o.m, &o.officials[i]))
		}
	}
	for _, err := range counter.File(t.Context(), drafts) {
		must.Do(err)
	}
	if o.down[o.m.Top] {
		return nil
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

var villages = sync.OnceValue(func() *federationtest.Federation { return federationtest.New(federationtest.Flat(1500, 100, 100)) })

func newVillages() *offices {
	f := villages()
	return newOffices(f.Manifest, f.Officials[f.Manifest.Top], map[string]uint64{"M0": 1200, "M1": 7})
}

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

func (o *offices) expectRefusal(t *testing.T, sheet string, recount bool, words string) {
	t.Helper()
	if err := o.enter(t, sheet, recount); err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("%q gives %v, want %q", sheet, err, words)
	}
}

const viaHeader = "town,registered,received,yes,no,blank,via,reason\n"

func TestAReturnCannotPassByTheLogOfAnOfficeThatRuns(t *testing.T) {
	t.Parallel()
	const padded = viaHeader + "M0,1500,1500,1000,500,0,TOP,It seemed down\n"
	o := newVillages()
	o.expectRefusal(t, padded, false, "its office has 1200 residents registered")
	o.down[0] = true
	must.Do(o.enter(t, padded, false))
	counter, seal := canvass.Counter{Offices: o, Timeout: time.Minute}, &record.Seal{Office: o.m.Top}
	must.Do(counter.CheckPassedBy(t.Context(), o.books[o.m.Top], seal))
	if clear(o.down); counter.CheckPassedBy(t.Context(), o.books[o.m.Top], seal) == nil {
		t.Error("it can be certified although the office is back")
	}
}

func TestReturnsThatWereStuckInAnOfficeOverturnNothing(t *testing.T) {
	t.Parallel()
	const last = viaHeader + "M0,1200,1200,500,700,0,TOP,Flooded\n"
	for _, townAnswers := range []bool{true, false} {
		o := newVillages()
		o.down[o.m.Top] = true
		must.Do(o.enter(t, viaHeader+"M0,,1200,700,500,0,,\n", false))
		must.Do(o.enter(t, viaHeader+"M0,,1200,701,499,0,,Recount\n", true))
		o.down = map[int]bool{0: !townAnswers}
		if !townAnswers {
			o.expectRefusal(t, last, true, "leave out --recount")
		}
		must.Do(o.enter(t, last, townAnswers))
		clear(o.down)
		for _, stuck := range o.books[0].Filings() {
			must.Do(o.books[o.m.Top].Add(stuck))
		}
		if !townAnswers {
			o.expectRefusal(t, last, false, "none counts")
			must.Do(o.enter(t, last, true))
		}
		if got := o.total(); got != "1200 {[500 700 0] 0 0 0}" {
			t.Errorf("the town answers: %v, and the total is %s", townAnswers, got)
		}
	}
}

func TestAReturnThatIsStuckCanBeHandedToAnOfficeAbove(t *testing.T) {
	t.Parallel()
	o := newVillages()
	o.down[o.m.Top] = true
	must.Do(o.enter(t, viaHeader+"M0,,1200,700,500,0,,\n", false))
	clear(o.down)
	for range 2 {
		must.Do(o.enter(t, viaHeader+"M0,,1200,700,500,0,TOP,The line is cut\n", false))
	}
	if o.total() != "1200 {[700 500 0] 0 0 0}" || o.books[o.m.Top].Len() != 1 {
		t.Errorf("%d returns add up to %s", o.books[o.m.Top].Len(), o.total())
	}
}

const recountHeader = "town,received,yes,no,blank,contested,miscounted,reason\n"

func TestNoLateEnvelopeIsShownByMistake(t *testing.T) {
	t.Parallel()
	o := newVillages()
	must.Do(o.enter(t, recountHeader+"M0,1100,600,500,0,,,\n", false))
	for _, row := range []string{"M0,1101,601,500,0,,,Late", "M0,1099,600,499,0,,,Had died", "M0,1102,601,500,0,1,1,Both"} {
		o.expectRefusal(t, recountHeader+row+"\n", true, "would show how those were cast")
	}
	for _, row := range []string{"M0,1101,600,500,0,1,,Late", "M0,1103,602,500,0,1,2,Stuck together", "M0,1133,632,500,0,1,,A whole sack"} {
		must.Do(o.enter(t, recountHeader+row+"\n", true))
	}
}

func TestAMistypedCountBetweenTwoHidesNoLateEnvelope(t *testing.T) {
	t.Parallel()
	o := newVillages()
	must.Do(o.enter(t, recountHeader+"M0,100,60,40,0,,,\n", false))
	must.Do(o.enter(t, recountHeader+"M0,1000,600,400,0,,,Mistyped\n", true))
	o.expectRefusal(t, recountHeader+"M0,101,61,40,0,,,Late\n", true, "would show how those were cast")
}

func TestAGuestThatTurnsOutToReachTheFloorKeepsItsHost(t *testing.T) {
	t.Parallel()
	const header = "town,received,yes,no,blank,counted_with,miscounted,reason\n"
	o := newVillages()
	o.registered["M2"] = 30
	must.Do(o.enter(t, header+"M2,29,,,,M0,,\nM0,71,50,50,0,,,\n", false))
	must.Do(o.enter(t, header+"M2,30,,,,M0,,Stuck together\nM0,71,51,50,0,,1,Stuck together\n", true))
	if got := o.total(); got != "101 {[51 50 0] 0 0 0}" {
		t.Errorf("the total is %s", got)
	}
}

func TestNoRulingOnOneEnvelopeShowsItsChoice(t *testing.T) {
	t.Parallel()
	o := newVillages()
	must.Do(o.enter(t, recountHeader+"M0,1101,600,500,0,1,,\n", false))
	o.expectRefusal(t, recountHeader+"M0,1101,601,500,0,0,,The court admits the late envelope\n", true, "would show")
}

func TestARulingIsPublishedOnlyIfTheOutcomeCanDependOnIt(t *testing.T) {
	t.Parallel()
	const ruling = recountHeader + "M0,1101,551,550,0,0,,The court admits the late envelope\n"
	for lead, matters := range map[uint64]bool{0: true, 2: false} {
		o := newVillages()
		o.sealed = maps.Collect(slices.All(recordtest.RollUp(villages(), 0, func(office int) record.Filling {
			if office == o.m.Top {
				return record.Filling{}
			}
			return recordtest.Sealed(villages(), 0, office, lead, 0, 0)
		})))
		must.Do(o.enter(t, recountHeader+"M0,1101,550,550,0,1,,\n", false))
		if err := o.enter(t, ruling, true); (err == nil) != matters {
			t.Errorf("with a lead of %d in each town: %v", lead, err)
		}
		const header = "town,received,yes,no,blank,contested,counted_with,reason\n"
		withGuest := newVillages()
		withGuest.sealed = o.sealed
		must.Do(withGuest.enter(t, header+"M1,7,,,,1,M0,\nM0,94,50,50,0,,,\n", false))
		if err := withGuest.enter(t, header+"M1,7,,,,,M0,Admitted\nM0,94,51,50,0,,,Admitted\n", true); (err == nil) != matters {
			t.Errorf("a guest's, with a lead of %d in each town: %v", lead, err)
		}
	}
}

func TestRejectedEnvelopesHideNoAdmittedOne(t *testing.T) {
	t.Parallel()
	const header = "town,received,yes,no,blank,invalid,contested,reason\n"
	o := newVillages()
	must.Do(o.enter(t, header+"M0,130,70,30,0,0,30,\n", false))
	o.expectRefusal(t, header+"M0,130,70,31,0,29,0,The ruling\n", true, "would show how those were cast")
}

func TestAnOptionWithTheNameOfAFieldIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(100)
	spec.Referenda = []federation.DraftReferendum{{ID: "unions", Options: []string{"Registered", "town"}}}
	f := federationtest.New(spec)
	o := newOffices(f.Manifest, f.Officials[f.Manifest.Top], map[string]uint64{"M0": 40})
	must.Do(o.enter(t, "town,registered,received,count registered,count town\nM0,40,40,10,30\n", false))
	if got := o.total(); got != "40 {[10 30] 0 0 0}" {
		t.Errorf("the total is %s", got)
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

// italy has the towns first, with their true electorates. Only its officials have secrets, and it is never frozen.
func italy(provinces, towns []map[string]string) (_ *federation.Draft, officials []sig.PrivateKey) {
	spec := federationtest.Flat(1)
	spec.Referenda = []federation.DraftReferendum{{ID: "justice", Options: []string{"yes", "no"}}}
	model := federationtest.New(spec)
	draft := model.Draft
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
	return &draft, model.Officials[model.Manifest.Top]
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
	draft, officials := italy(provinces, towns)
	m, registered := must.Get(draft.Outline()), map[string]uint64{}
	for _, town := range towns {
		for _, column := range []string{"yes", "no", "blank", "invalid", "contested"} {
			registered[town["id"]] += number(town[column])
		}
	}
	refusal := fmt.Sprint(newOffices(m, officials, registered).enter(t, italianSheet(towns), false))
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
	o := newOffices(m, officials, registered)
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

func TestASheetIsJudgedAsItsOfficesWillBeforeAnyIsSent(t *testing.T) {
	t.Parallel()
	for words, log := range map[string]record.Register{
		"40 ballots on paper and 70 online": {Tokens: 70},
		"the polls are open":                {Unfinished: true},
		"the vote was withdrawn":            {Withdrawn: true},
	} {
		o := newVillages()
		o.logs = map[string]record.Register{"M2": log}
		o.registered["M2"] = 40
		for _, via := range []string{",", "TOP,It refuses"} {
			o.expectRefusal(t, viaHeader+"M0,,1200,700,500,0,,\nM2,,40,30,10,0,"+via+"\n", false, words)
		}
		if o.books[o.m.Top].Len() > 0 {
			t.Errorf("a row was sent although %s", words)
		}
	}
}

func TestASilentOfficeIsHeldToTheSealThatItsParentHas(t *testing.T) {
	t.Parallel()
	o := newVillages()
	o.down[2] = true
	o.sealed = map[int]record.Filling{2: recordtest.SealedTally(villages(), 0, 2, record.Tally{Counts: []uint64{60, 10, 0}, Paper: 30})}
	const header = "town,received,yes,no,blank,unregistered,via,reason\n"
	o.expectRefusal(t, header+"M2,40,30,10,0,10,TOP,Flooded\n", false, "40 ballots on paper and 70 online")
	must.Do(o.enter(t, header+"M2,30,20,10,0,,TOP,Flooded\n", false))
}

func TestARecountThatWasStuckDoesNotBeatTheWordThatTookItBack(t *testing.T) {
	t.Parallel()
	o := newVillages()
	must.Do(o.enter(t, viaHeader+"M0,,1200,700,500,0,,\n", false))
	o.down[o.m.Top] = true
	must.Do(o.enter(t, viaHeader+"M0,,1200,500,700,0,,Swapped\n", true))
	o.down = map[int]bool{0: true}
	must.Do(o.enter(t, viaHeader+"M0,,1200,700,500,0,TOP,The first was right\n", true))
	must.Do(o.books[o.m.Top].Add(o.books[0].Filings()[1]))
	if got := o.total(); strings.Contains(got, "500 700") {
		t.Errorf("the total is %s", got)
	}
}

func TestContestedEnvelopesFillNoFloor(t *testing.T) {
	t.Parallel()
	const header = "town,received,yes,no,blank,contested,counted_with,unopened,reason\n"
	o := newVillages()
	o.registered["M2"] = 30
	o.expectRefusal(t, header+"M2,30,1,0,0,29,,,\n", false, "Name a neighbour")
	must.Do(o.enter(t, header+"M2,30,,,,29,,30,\n", false))
	must.Do(o.enter(t, header+"M2,30,1,0,0,29,M0,,A host\nM0,1100,600,500,0,,,,\n", true))
	if got := o.total(); got != "1130 {[601 500 0] 0 0 29}" {
		t.Errorf("the total is %s", got)
	}
	o.expectRefusal(t, header+"M0,1130,602,500,0,29,,,A late sack\n", true, "would show how those were cast")
}
