package keeping

import (
	"testing"

	"referendum/internal/lab/planted"
)

// The package replica plants more bugs here, which whole offices must notice.
func TestPlantedBugsAreCaught(t *testing.T) {
	for name, condition := range map[string]string{
		"a keeper accepts an earlier term": "n.Term > 0 && n.Term != m.Claim.Term",
		"a keeper grants a term twice":     "n.Term >= m.Claim.Term",
	} {
		t.Run(name, func(t *testing.T) {
			binary := planted.Build(t, planted.Patch{File: "internal/node/keeping/memory.go", Old: "n.Term > m.Claim.Term", New: condition})
			if _, failed := planted.FirstLineWith(t, "--- FAIL", binary, "-test.run", "TestTermBelongs"); !failed {
				t.Error("the test passes")
			}
		})
	}
}
