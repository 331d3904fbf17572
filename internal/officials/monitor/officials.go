package monitor

import (
	"referendum/federation"
	"referendum/internal/base/figure"
)

// replacedOfficials names each office, at or beneath one, that says it has replaced an official. It also names
// the offices that answer, go by those officials, and would still take an old key.
func (s *Snapshot) replacedOfficials(office int) (lines []figure.Sentence) {
	var replacing []string
	for _, o := range s.under(office) {
		replaced := o.replacementsAt(o.ID)
		if replaced == 0 {
			continue
		}
		replacing = append(replacing, o.ID)
		var behind []string
		for _, other := range s.Manifest.FirstBoard(o.Index).Audience() {
			if reader := &s.offices[other]; reader.status != nil && reader.replacementsAt(o.ID) < replaced {
				behind = append(behind, reader.ID)
			}
		}
		if behind != nil {
			lines = append(lines, figure.Say("These have yet to hear that %s has replaced an official: %s", o.ID, firstIDs(behind)))
		}
	}
	if replacing == nil {
		return nil
	}
	return append([]figure.Sentence{figure.Say("These have replaced an official: %s", firstIDs(replacing))}, lines...)
}

func (o *Office) replacementsAt(id string) int {
	if o.status == nil {
		return 0
	}
	return min(max(o.status.OfficialsReplaced[id], 0), federation.MaxSuccessions)
}
