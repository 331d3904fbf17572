package api

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/sig"
)

const (
	// AmendmentsName is that of all the amendments that a server knows, of any office.
	AmendmentsName = "amendments"
	// AmendmentsHeader comes with every answer of a server that knows any. It has their digest, in hex.
	AmendmentsHeader = "Referendum-Amendments"
)

// LearnAmendments has the reader's manifest learn the amendments that its replica knows.
func (r Reader) LearnAmendments() error {
	list, err := r.Get(AmendmentsName, federation.MaxAmendmentsBytes)
	if err != nil {
		return err
	}
	return r.Manifest.AmendFrom(r.Office, list)
}

// An Amendment is a [federation.Amendment] as reports show it.
type Amendment struct {
	Server  string        `json:"server"`
	Dated   time.Time     `json:"dated"`
	Key     sig.PublicKey `json:"key"`
	Address string        `json:"address"`
}

// ShowAmendment returns an amendment as reports show it.
func ShowAmendment(m *federation.Manifest, a *federation.Amendment) Amendment {
	return Amendment{m.ReplicaName(a.Server), a.Dated, a.Key, a.Address}
}

func (a Amendment) String() string {
	return fmt.Sprintf("%s got a new key, at %s, by an amendment of %s", a.Server, a.Address, a.Dated.Format(time.RFC3339))
}

// AmendmentsUnder returns the manifest's amendments at and beneath an office, from the earliest.
func AmendmentsUnder(m *federation.Manifest, office int) (shown []Amendment) {
	for _, a := range slices.SortedFunc(slices.Values(m.Amendments()), federation.CompareAmendments) {
		if m.Covers(office, a.Server.Office) && !a.IsCutoff() && !m.IsVoid(a) {
			shown = append(shown, ShowAmendment(m, a))
		}
	}
	return shown
}
