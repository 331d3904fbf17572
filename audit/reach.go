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

// statuses returns those of an office's replicas that answer.
func (m *mirror) statuses(ctx context.Context, office int) (heard []api.Status) {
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
		heard = append(heard, status)
		return nil
	})
	return heard
}

// noteReach takes the furthest of some statuses that has no more notices than the archive.
func (m *mirror) noteReach(ctx context.Context, town int, heard []api.Status) {
	for _, referendum := range m.manifest.Offices[town].Questions() {
		archived := 0
		_ = m.Archive.Read(ctx, town, func(r api.Reader) error { // a list that cannot be read has none
			notices, err := r.KeptOut(referendum)
			archived = len(notices)
			return err
		})
		heard = slices.DeleteFunc(heard, func(s api.Status) bool {
			r := s.Referendum(m.manifest.Referenda[referendum].ID)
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
