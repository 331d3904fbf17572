package server

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"referendum/internal/base/figure"
	"referendum/internal/node/disklog"
	"referendum/internal/node/extension"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/internal/officials/setup"
)

// checkMayServe refuses a directory whose vote this release would end for good: one of an
// older release that may still be taking voters, by its manifest or by an extension in the log.
func checkMayServe(dir *setup.Directory, now time.Time) error {
	m := dir.Manifest
	if m.TakesVoters() {
		return nil
	}
	var closings []time.Time
	for _, r := range m.Referenda {
		closings = append(closings, r.Closes)
	}
	if _, err := os.Stat(filepath.Join(dir.DataDir(), disklog.LogFile)); !os.IsNotExist(err) { // reading would make one
		// The start itself reports or mends what cannot be read.
		_ = replica.ReadSaved(disklog.Dir(dir.DataDir()), m, dir.ID, func(saved []byte) {
			if order := cmp.Or(ballotbox.OrderIn(m, saved), extension.EarlierOrderIn(m, saved)); order != nil && order.Extend != nil {
				closings = append(closings, order.Extend.Closes)
			}
		})
	}
	if ends := slices.MaxFunc(closings, time.Time.Compare).Add(m.Mixing.Overtime); now.Before(ends) {
		return fmt.Errorf("this vote can take voters until %s, but only under the release that made its manifest of version %d. "+
			"Nothing has been changed: go on with that release until then", figure.Moment(m.Local(ends)), m.Version)
	}
	return nil
}
