package vault

import (
	"context"
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/record"
)

// CheckNoticesEnded returns an error unless the archive has the last notice of an office, and of each town whose keeper it is.
// It goes by what those towns have said, and by no clock of this machine.
func CheckNoticesEnded(ctx context.Context, archive *audit.Archive, office int, abandoned []int) error {
	m := archive.Manifest()
	for _, town := range append(m.KeptBy(federation.ReplicaID{Office: office}), office) {
		if open := mayGetNotices(ctx, archive, town, abandoned); len(open) > 0 {
			return fmt.Errorf("voters who were kept out can leave notices until %s, and the archive does not show that %s has taken its last for %s: "+
				"let the servers run until then, and get the archive again, or take a later one from that town. "+
				"Only if that town will never run again, give --refuse-notices",
				NoticesEnd(ctx, archive, office).Local().Format(time.RFC3339), m.Offices[town].ID, m.Referenda[open[0]].ID)
		}
	}
	return nil
}

// mayGetNotices returns the referenda in which an office may have a notice that the archive lacks. A notice
// says nothing where the total leaves the town out, since all its voters are then counted as missing.
func mayGetNotices(ctx context.Context, archive *audit.Archive, office int, abandoned []int) []int {
	m := archive.Manifest()
	if !m.Offices[office].Municipal() || !m.TakesVoters() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.Offices[office].Questions()), func(referendum int) (isLeftOut bool) {
		if slices.Contains(abandoned, referendum) || archive.HasLastNotice(ctx, office, referendum) {
			return true
		}
		_ = archive.Read(ctx, m.Referenda[referendum].District, func(r api.Reader) error { // a total that cannot be read excuses nobody
			total, err := r.Seal(referendum)
			if err == nil {
				_, isLeftOut = total.GapOver(m, office)
			}
			return err
		})
		return isLeftOut
	})
}

// NoticesEnd returns when the day of notices is over at an office, and at the towns whose keeper it is. A town without
// secrets takes no notice, and one without keepers saves none. A town that has no seal in the archive counts as closed on time.
func NoticesEnd(ctx context.Context, archive audit.Source, office int) time.Time {
	m := archive.Manifest()
	closings := []time.Time{{}}
	for _, town := range append(m.KeptBy(federation.ReplicaID{Office: office}), office) {
		if !m.Offices[town].Municipal() {
			continue
		}
		for _, referendum := range m.Offices[town].Questions() {
			closings = append(closings, m.Referenda[referendum].Closes)
			_ = archive.Read(ctx, town, func(r api.Reader) error { // it may have been recorded as failed
				seal, err := r.Seal(referendum)
				if err == nil {
					closings = append(closings, seal.Closed)
				}
				return err
			})
		}
	}
	return slices.MaxFunc(closings, time.Time.Compare).Add(record.NoticeTime)
}
