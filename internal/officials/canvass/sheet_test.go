package canvass_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/canvass"
)

func TestAnAmbiguousSheetIsRefused(t *testing.T) {
	t.Parallel()
	for sheet, want := range map[string]string{
		",,rail,,,road,,\ntown,received,yes,no,blank,yes,no,blank\nM0,100,60,38,2,30,68,2\n": `two columns are called "blank"`,
		"town,received,yes,no,blank,No\nM0,100,60,38,2,37\n":                                 `two columns are called "no"`,
		"town,referendum,received,yes,no,blank,Referendum\nM0,,100,60,38,2,road\n":           `two columns are called "referendum"`,
		"town,received,yes,%,no,%,blank\nM0,100,60,60,38,38,2\n":                             "<nil>",
		"town,received,yes,no,blank\nM2,0,,,\nM0,0,,,\n":                                     "line 3: residents are registered for paper",
		"town,received,yes,no,blank\nM0,0,,,0\n":                                             "line 2: residents are registered for paper",
		"town,received,yes,no,blank\nM2,0,,,\nM0,0,0,0,0\n":                                  "line 3: residents are registered for paper",
		"town,received,yes,no,blank,invalid\nM0,90,0,0,0,90\n":                               "no ballot is counted for any side",
		"town,counted,received,yes,no,blank\nM0,yes,0,0,0,0\n":                               "<nil>",
		"town,counted,received,yes,no,blank\nM0,100,100,60,38,2\n":                           "<nil>",
		"town,counted,received,yes,no,blank\nM0,false,0,0,0,0\n":                             "does not say that the count is finished",
		"town,counted,received,yes,no,blank\nM0,0,0,0,0,0\n":                                 "does not say that the count is finished",
		"town,Status,received,yes,no,blank\nM0,partial,100,60,38,2\n":                        "does not say that the count is finished",
		"town,status,received,yes,no,blank,Status\nM0,ok,100,60,38,2,counting\n":             `two columns are called "status"`,
		"town,is_counted,received,yes,no,blank,is counted\nM0,yes,100,60,38,2,yes\n":         `two columns are called "is_counted"`,
		"town,status,received,yes,no,blank,status.1\nM0,ok,100,60,38,2,counting\n":           "does not say that the count is finished",
		"town,status_x,received,yes,no,blank,status_y\nM0,ok,100,60,38,2,counting\n":         "does not say that the count is finished",
		"town,status,received,yes,no,blank,Tabelle2.status\nM0,ok,100,60,38,2,counting\n":    "does not say that the count is finished",
		"town,status,received,yes,no,blank,status_right\nM0,ok,100,60,38,2,counting\n":       "does not say that the count is finished",
		"town,Counted %,received,yes,no,blank\nM0,100,90,50,38,2\n":                          "<nil>",
		"town,Ausgezählt,received,yes,no,blank\nM0,,100,60,38,2\n":                           "does not say that the count is finished",
	} {
		o, path := newVillages(), filepath.Join(t.TempDir(), "returns.csv")
		must.Do(os.WriteFile(path, []byte(sheet), 0o600))
		rows, err := canvass.ReadSheet(o.m, path, "", map[string]string{canvass.FieldReferendum: o.m.Referenda[0].ID})
		if err == nil {
			known := must.Get(canvass.Counter{Offices: o, Timeout: time.Minute}.Ask(t.Context(), rows))
			err = canvass.CheckFilled(o.m, rows, must.Get(known.Drafts(rows, false)))
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v, want %q", sheet, err, want)
		}
	}
}

func TestATownAboveTheHeaderIsNotDropped(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(100, 100)
	spec.Offices[0].ID, spec.Offices[1].ID = "ST-GALLEN", "WIL"
	m, path := federationtest.New(spec).Manifest, filepath.Join(t.TempDir(), "returns.csv")
	for first, want := range map[string]string{"ST-GALLEN,40,10,30,0": "line 1: the town stands above the header", "ST-GALLEN,and others": "<nil>"} {
		must.Do(os.WriteFile(path, []byte(first+"\ntown,received,yes,no,blank\nWIL,40,21,19,0\n"), 0o600))
		if _, err := canvass.ReadSheet(m, path, "", map[string]string{canvass.FieldReferendum: m.Referenda[0].ID}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v, want %q", first, err, want)
		}
	}
}

func TestAMergedCellSignsNoRowForAnotherQuestion(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(100, 100)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "road"}}
	m, path := federationtest.New(spec).Manifest, filepath.Join(t.TempDir(), "returns.csv")
	for above, want := range map[string]string{"road": "line 3: the question is missing", "rail": "<nil>"} {
		must.Do(os.WriteFile(path, []byte("referendum,town,received,yes,no,blank\n"+above+",M0,40,21,19,0\n,M1,40,21,19,0\n"), 0o600))
		if _, err := canvass.ReadSheet(m, path, "", map[string]string{canvass.FieldReferendum: "rail"}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("under %s: %v", above, err)
		}
	}
}
