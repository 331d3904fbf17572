package audit_test

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/sig"
)

// files is an archive in memory, by path.
type files map[string][]byte

func load(t testing.TB, dir string) files {
	all, root := files{}, os.DirFS(dir)
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			all[name], err = fs.ReadFile(root, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// memo spares the thousands of audits below from checking the same seals.
var memo = sig.NewMemo(1 << 10)

func (f files) Manifest() *federation.Manifest {
	return testFederation().Manifest
}

func (f files) Read(_ context.Context, office int, read func(api.Reader) error) error {
	return read(api.Reader{Manifest: f.Manifest(), Office: office, Memo: memo, Get: func(name string, _ int) ([]byte, error) {
		if body, found := f[path.Join("offices", f.Manifest().Offices[office].ID, name)]; found {
			return body, nil
		}
		return nil, audit.ErrNoFile
	}})
}

// auditWith audits the office and referendum of one file, with that file
// replaced, or removed if body is nil.
func (f files) auditWith(t testing.TB, name string, body []byte) (office string, report *audit.Report) {
	changed := maps.Clone(f)
	if changed[name] = body; body == nil {
		delete(changed, name)
	}
	office = strings.Split(name, "/")[1]
	options := audit.Options{Offices: func(i int) bool { return f.Manifest().Offices[i].ID == office }, Referenda: []int{federal}}
	if strings.Contains(name, "/local/") {
		options.Referenda = []int{local}
	}
	return office, must.Get(audit.Run(t.Context(), changed, options))
}

func (f files) published() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f)), func(name string) bool { return !strings.HasPrefix(name, "offices/") })
}

// Every byte of every signed record is changed in turn. Of the long files, which
// one hash covers whole, every 37th is.
func TestAnyChangedByteFailsTheAudit(t *testing.T) {
	archive := load(t, download(t, finishedVote(t, townRuns()[0]).Client()))
	for _, name := range archive.published() {
		if name == "offices/VILLAGE/referenda/federal/checkpoint" {
			continue // the island's is alike, and its audit does not judge a blame each time
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := archive[name]
			wantAltered := func(what string, body []byte) {
				office, report := archive.auditWith(t, name, body)
				if len(report.Findings) != 1 || report.Findings[0].Kind != audit.Altered || report.Findings[0].Office != office {
					t.Fatalf("%s: found %q", what, report.Findings)
				}
			}
			step := 1
			if len(original) > 2000 {
				step = 37
			}
			for i := 0; i < len(original); i += step {
				body := slices.Clone(original)
				body[i] ^= 1 << (i % 8)
				wantAltered(fmt.Sprint("byte ", i), body)
			}
			wantAltered("cut short", original[:len(original)-1])
			wantAltered("lengthened", append(slices.Clone(original), 0))
		})
	}
}

func TestAnyMissingFileMakesTheAuditIncomplete(t *testing.T) {
	dir := download(t, finishedVote(t, townRuns()...).Client())
	archive, whole := load(t, dir), recount(t, must.Get(audit.OpenArchive(dir)))
	for _, name := range archive.published() {
		if office, report := archive.auditWith(t, name, nil); office == "ISLAND" {
			wantFindings(t, report)
		} else if strings.HasSuffix(name, "/kept-out") { // no total rests on it, and the report lacks that office's number
			if wantFindings(t, report); reflect.DeepEqual(report.KeptOut, whole.KeptOut) {
				t.Errorf("without %s the notices are still known", name)
			}
		} else {
			wantFindings(t, report, "unreachable: office "+office)
		}
	}
}

func TestAFileFromElsewhereFailsTheAudit(t *testing.T) {
	archive := load(t, download(t, finishedVote(t, townRuns()[0]).Client()))
	for _, name := range archive.published() {
		for _, other := range archive.published() {
			if other != name && path.Base(other) == path.Base(name) {
				if _, report := archive.auditWith(t, name, archive[other]); !report.Wrong() {
					t.Errorf("%s passes for %s", other, name)
				}
			}
		}
	}
}

func TestAnAlteredEntryIsNamed(t *testing.T) {
	archive := load(t, download(t, finishedVote(t, townRuns()...).Client()))
	const name = "offices/TOWN/referenda/federal/tile/entries/001.p/30"
	body := slices.Clone(archive[name])
	body[len(body)-1] ^= 1 // in the last ballot
	_, report := archive.auditWith(t, name, body)
	wantFindings(t, report, "altered: office TOWN, referendum federal, entry 285: referenda/federal/tile/entries/001.p/30:")
}

func FuzzArchiveFile(f *testing.F) {
	archive := load(f, download(f, finishedVote(f, townRuns()[0]).Client()))
	names := archive.published()
	for i, name := range names {
		f.Add(uint(i), archive[name][:min(len(archive[name]), 4000)])
	}
	f.Fuzz(func(t *testing.T, i uint, body []byte) {
		name := names[i%uint(len(names))]
		_, report := archive.auditWith(t, name, append([]byte{}, body...))
		if len(report.Findings) > 0 || slices.Equal(body, archive[name]) {
			return
		}
		// Other replicas may sign the same words, or sign in another order.
		signed := slices.Contains([]string{"seal", "slots", "checkpoint", "verdicts", "conflicts"}, path.Base(name))
		_, want := archive.auditWith(t, name, archive[name])
		if !signed || !slices.Equal(provenIn(report), provenIn(want)) || !slices.Equal(report.Notes, want.Notes) || report.Blames != want.Blames {
			t.Errorf("%s passes as %q", name, body)
		}
	})
}

func TestAMissingSealHidesNoFaultOfAnotherReferendum(t *testing.T) {
	dir := download(t, finishedVote(t, townRuns()...).Client())
	referenda := filepath.Join(dir, "offices", "TOWN", "referenda")
	must.Do(os.Remove(filepath.Join(referenda, "federal", "seal")))
	must.Do(os.WriteFile(filepath.Join(referenda, "local", "checkpoint"), []byte("altered"), 0o600))
	wantFindings(t, recount(t, must.Get(audit.OpenArchive(dir))),
		"altered: office TOWN, referendum local", "unreachable: office TOWN, referendum federal")
}

// The island is recorded as failed, so it owes no file. What it shows must be right all the same.
func TestAMissingFileHidesNoFaultInAnother(t *testing.T) {
	const folder = "offices/"
	archive := load(t, download(t, finishedVote(t, townRuns()...).Client()))
	for missing, altered := range map[string]string{
		"ISLAND/referenda/federal/seal": "ISLAND/roll", "ISLAND/roll": "ISLAND/verdicts",
		"TOWN/referenda/federal/checkpoint": "TOWN/referenda/federal/tile/entries/000",
	} {
		without := maps.Clone(archive)
		delete(without, folder+missing)
		if _, report := without.auditWith(t, folder+altered, []byte("altered")); !report.Wrong() {
			t.Errorf("without %s, any %s passes", missing, altered)
		}
	}
}

func TestTheAuditOfATownFollowsItsSealUpToTheTotal(t *testing.T) {
	const total = "offices/TOP/referenda/federal/seal"
	archive := load(t, download(t, finishedVote(t, townRuns()[0]).Client()))
	archive[total] = load(t, download(t, finishedVote(t).Client()))[total]
	report := must.Get(audit.Run(t.Context(), archive, audit.Options{Offices: func(office int) bool { return office == town }}))
	wantFindings(t, report, "invalid: office P, referendum federal*does not hold this seal of P")
}
