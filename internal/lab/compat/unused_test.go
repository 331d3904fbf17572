package compat

import (
	"path/filepath"
	"testing"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
)

// Each kept archive has one question that is finished, and one that is still open.
func TestEachReleasesArchiveShowsWhoHasVoted(t *testing.T) {
	t.Parallel()
	for _, dir := range must.Get(filepath.Glob("testdata/*/archive")) {
		const town = 2
		archive := must.Get(audit.OpenArchive(dir))
		var roll *federation.Roll
		must.Do(archive.Read(t.Context(), town, func(r api.Reader) (err error) {
			roll, err = r.Roll()
			return err
		}))
		var voted, tokens uint64
		for place := range roll.Len() {
			uses, report, err := audit.UsesOf(t.Context(), archive, town, roll.Key(place))
			if must.Do(err); !uses[0].Complete || uses[1].Complete {
				t.Fatalf("%s: got %+v, with the findings %v", dir, uses, report.Findings)
			}
			if uses[0].Voted {
				voted++
			}
			for _, seal := range report.Seals {
				if seal.Office == town {
					tokens = seal.Tokens
				}
			}
		}
		if voted != tokens || voted == 0 {
			t.Errorf("%s shows %d voters, and its town has issued %d tokens", dir, voted, tokens)
		}
	}
}
