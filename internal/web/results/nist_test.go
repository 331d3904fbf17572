package results_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"referendum/internal/base/must"
	"referendum/internal/web/results"
)

func TestANISTReportFitsTheSchemaAndAddsUp(t *testing.T) {
	schema := must.Get(jsonschema.NewCompiler().Compile("testdata/NIST_V2_election_results_reporting.json"))
	validate := func(report string) error {
		return schema.Validate(must.Get(jsonschema.UnmarshalJSON(strings.NewReader(report))))
	}
	for _, c := range []struct {
		failed, late, status string
		yes                  map[string]int
	}{
		{"", "", "unofficial-complete", map[string]int{"TOP": 120, "O-0": 60, "O-0-0": 30, "O-0-1": 30, "O-1": 60, "O-1-0": 30, "O-1-1": 30}},
		{"O-0", "", "unofficial-complete", map[string]int{"TOP": 60, "O-1": 60, "O-1-0": 30, "O-1-1": 30}},
		{"", "O-0-0", "unofficial-partial", map[string]int{"O-0-1": 30, "O-1": 60, "O-1-0": 30, "O-1-1": 30}},
	} {
		var out bytes.Buffer
		must.Do(results.WriteNIST(&out, read(t, start(t, c.failed, c.late), "TOP", results.Descendants)))
		if err := validate(out.String()); err != nil || validate(strings.Replace(out.String(), `"Count"`, `"Cont"`, 1)) == nil {
			t.Fatalf("the report is refused, or a misspelt one is not: %v\n%s", err, &out)
		}
		var report struct {
			Status   string
			Election []struct {
				Contest []struct {
					ContestSelection []struct {
						VoteCounts []struct {
							GpUnitID string
							Count    int
						}
					}
				}
			}
		}
		must.Do(json.Unmarshal(out.Bytes(), &report))
		counts := report.Election[0].Contest[0].ContestSelection[0].VoteCounts
		if report.Status != c.status || len(counts) != len(c.yes) {
			t.Errorf("%s, with %v", report.Status, counts)
		}
		for _, v := range counts {
			if v.Count != c.yes[strings.TrimPrefix(v.GpUnitID, "office.")] || !strings.Contains(out.String(), `"@id":"`+v.GpUnitID+`"`) {
				t.Errorf("%+v is wrong, or names no unit", v)
			}
		}
	}
}
