package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
)

// A keeper cannot read the notices in its copy of a town's log. So a download notes how far into that log the archive
// has them all, in the name of an empty file. Nobody signs that, and no audit rests on it.
const reachPrefix = "notices-up-to-"

// NoticesUpTo returns the index of an entry in a town's log up to which the archive has every notice, or 0 if none is known.
func (a *Archive) NoticesUpTo(town int) (index uint64) {
	files, _ := os.ReadDir(a.path(town, ""))
	for _, f := range files {
		if digits, found := strings.CutPrefix(f.Name(), reachPrefix); found {
			n, _ := strconv.ParseUint(digits, 10, 64)
			index = max(index, n)
		}
	}
	return index
}

// endedPrefix begins the name of another such file, which a download leaves once a town has said that a
// referendum's notices have ended. The rest of the name is their number.
const endedPrefix = "notices-ended-at-"

// HasLastNotice reports whether a town had stopped taking notices for a referendum, and the archive has all that it took.
func (a *Archive) HasLastNotice(ctx context.Context, town, referendum int) bool {
	_, err := os.Stat(a.endedPath(town, referendum, a.countNotices(ctx, town, referendum)))
	return err == nil
}

func (a *Archive) endedPath(town, referendum, notices int) string {
	return a.path(town, api.ReferendumName(a.manifest, referendum, fmt.Sprint(endedPrefix, notices)))
}

// countNotices takes a list that cannot be read for an empty one.
func (a *Archive) countNotices(ctx context.Context, town, referendum int) (count int) {
	_ = a.Read(ctx, town, func(r api.Reader) error {
		notices, err := r.KeptOut(referendum)
		count = len(notices)
		return err
	})
	return count
}

// A standing is one replica's status.
type standing struct {
	api.Status
	replica int
}

// haveEnded reports whether a leader, and a majority in its term, say that a referendum's notices have ended at a number.
func haveEnded(office *federation.Office, heard []standing, id string, notices int) bool {
	heard = slices.DeleteFunc(slices.Clone(heard), func(s standing) bool {
		r := s.Referendum(id)
		return !s.Ready || r == nil || r.KeptOut == nil || !r.KeptOut.Ended || r.KeptOut.Notices != notices
	})
	return slices.ContainsFunc(heard, func(leader standing) bool {
		followers := slices.DeleteFunc(slices.Clone(heard), func(s standing) bool { return s.Term != leader.Term || s.Leader != leader.replica })
		return leader.Leader == leader.replica && len(followers) >= office.Majority()
	})
}

// statuses returns those of an office's replicas that answer.
func (m *mirror) statuses(ctx context.Context, office int) (heard []standing) {
	source, running := m.from.(replicated)
	if !running {
		return nil
	}
	var mu sync.Mutex
	source.ReadEach(remote.WithoutPatience(ctx), office, func(r api.Reader) error {
		var status api.Status
		body, err := r.Get(api.StatusName, api.MaxStatusSize(&m.manifest.Offices[office]))
		if err != nil || json.Unmarshal(body, &status) != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		heard = append(heard, standing{status, r.Replica})
		return nil
	})
	return heard
}

// noteReach notes in which referenda the archive has a town's last notice. For the others it
// notes the furthest of some statuses that has no more notices than the archive.
func (m *mirror) noteReach(ctx context.Context, town int, heard []standing) {
	office, all := &m.manifest.Offices[town], slices.Clone(heard)
	for _, referendum := range office.Questions() {
		id, archived := m.manifest.Referenda[referendum].ID, m.countNotices(ctx, town, referendum)
		if haveEnded(office, all, id, archived) {
			if err := replaceFile(m.endedPath(town, referendum, archived), nil); err != nil {
				m.abort(fmt.Errorf("writing the archive: %w", err))
				return
			}
		}
		heard = slices.DeleteFunc(heard, func(s standing) bool {
			r := s.Referendum(id)
			return r == nil || r.KeptOut == nil || r.KeptOut.Notices > archived
		})
	}
	old := m.NoticesUpTo(town)
	index := old
	for _, status := range heard {
		index = max(index, status.Applied)
	}
	if index == old {
		return
	}
	if err := replaceFile(m.path(town, fmt.Sprint(reachPrefix, index)), nil); err != nil {
		m.abort(fmt.Errorf("writing the archive: %w", err))
		return
	}
	_ = os.Remove(m.path(town, fmt.Sprint(reachPrefix, old))) // the furthest counts
}
