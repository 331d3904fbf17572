package setup

import (
	"fmt"
	"time"

	"referendum/federation"
	"referendum/internal/base/figure"
)

// CheckMayServe refuses a directory whose vote this release would end for good: one of an older
// release that may still be taking voters. A directory that cannot be read is left to [Open].
func CheckMayServe(dir string, now time.Time) error {
	m, err := ParseFile((&Directory{Path: dir}).ManifestFile(), federation.MaxManifestBytes, federation.ParseManifest)
	if isOld := err == nil && !m.TakesVoters(); !isOld {
		return nil
	}
	var ends time.Time
	for _, r := range m.Referenda {
		if hardStop := r.Closes.Add(m.Mixing.Overtime); hardStop.After(ends) {
			ends = hardStop
		}
	}
	if now.Before(ends) {
		return fmt.Errorf("this vote can take voters until %s, but only under the release that made its manifest of version %d. "+
			"Nothing has been changed: go on with that release until then, and until any extension has ended", figure.Moment(m.Local(ends)), m.Version)
	}
	return nil
}
