package audit

import (
	"errors"
	"fmt"
	"path/filepath"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
)

// readAmendments has the archive's manifest learn its amendments. A vote without any has no such file.
func (a *Archive) readAmendments() error {
	list, err := readFile(filepath.Join(a.dir, api.AmendmentsName), federation.MaxAmendmentsFileBytes)
	if errors.Is(err, errNoFile) {
		return nil
	}
	if err == nil {
		err = a.manifest.Amend(list)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", api.AmendmentsName, err)
	}
	return nil
}

// keepAmendments writes those that the source has shown, before any file whose signatures may need them.
// Its caller holds the lock on writing.
func (m *mirror) keepAmendments() error {
	all := m.manifest.Amendments()
	if len(all) == m.amendments {
		return nil
	}
	m.amendments = len(all)
	return replaceFile(filepath.Join(m.dir, api.AmendmentsName), m.manifest.EncodeAmendments(all...))
}

// checkAmendments notes each amendment of the audited offices, and each seal that a replaced key has signed.
// A manifest learns only amendments that are properly signed, so a false one can only be in an archive's file.
func (w *walker) checkAmendments() {
	m := w.manifest
	if archive, ok := w.source.(*Archive); ok && archive.flaw != nil {
		w.fail(place{m.Top, noReferendum}, archive.flaw)
	}
	for _, a := range m.Amendments() {
		if a.IsCutoff() || !w.selected(a.Server.Office) {
			continue
		}
		note := api.ShowAmendment(m, a).String()
		if m.IsVoid(a) {
			note += ", which is void, since a replaced official signed it"
		}
		w.update(func(r *Report) { r.Notes = append(r.Notes, note) })
	}
	for _, seal := range w.report.Seals {
		if m.CheckFresh(record.PurposeSeal, seal.Statement, nil) != nil {
			w.note(place{seal.Office, seal.Referendum}, "a key that signed its seal has been replaced, which is in order if the seal came first")
		}
	}
}
