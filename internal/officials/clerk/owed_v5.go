package clerk

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
)

// owedUnderVersion5 reads the column of release 0.10.0 for a correction that it froze. Such a manifest does not say which
// questions it repeats. The column has the id of each question that is owed, and "had:ID@DISTRICT" and "text:HASH" of each other.
func owedUnderVersion5(m *federation.Manifest, q *federation.Referendum, words []string) bool {
	if slices.Contains(words, fmt.Sprintf("text:%.6x", sha256.Sum256([]byte(m.Offices[q.District].ID+" "+q.Question)))) {
		return false
	}
	hadAny, mayBeHad := false, false
	for _, word := range words {
		if question, had := strings.CutPrefix(word, "had:"); had {
			id, districtID, _ := strings.Cut(question, "@")
			_, kept := m.ReferendumIndex(id)
			district, exists := m.OfficeIndex(districtID)
			hadAny = true
			mayBeHad = mayBeHad || id == q.ID || !kept && (!exists || m.Covers(district, q.District) || m.Covers(q.District, district))
		}
	}
	return slices.Contains(words, q.ID) || hadAny && !mayBeHad
}
