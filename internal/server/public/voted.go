package public

import (
	"encoding/json"

	"referendum/api"
)

// voted lets a voter's device say early that a code has been used. It tells
// nothing new, because the transcripts name every batch's members.
func (h *Handler) voted(q query) ([]byte, error) {
	credential, err := parseHash(q.PathValue("credential"))
	if err != nil {
		return nil, err
	}
	referenda, err := locked(h, func(s Source) ([]int, error) { return s.Voted(credential) })
	if err != nil {
		return nil, err
	}
	rights, err := locked(h, func(s Source) (api.Rights, error) { return s.Rights(credential) })
	if err != nil {
		return nil, err
	}
	return json.Marshal(api.Voted{
		Referenda: h.ids(referenda), Held: h.ids(rights.Held), Paper: h.ids(rights.Paper), Cancelled: h.ids(rights.Cancelled),
		NotAsked: h.ids(rights.NotAsked), NotServed: h.ids(rights.NotServed), Reinstated: rights.Reinstated, Withdrew: rights.Withdrew,
		Replaces: rights.Replaces,
	})
}

func (h *Handler) ids(referenda []int) []string {
	ids := []string{}
	for _, referendum := range referenda {
		ids = append(ids, h.manifest.Referenda[referendum].ID)
	}
	return ids
}
