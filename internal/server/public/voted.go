package public

import (
	"encoding/json"
	"errors"

	"referendum/api"
	"referendum/record"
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
	answer := api.Voted{Referenda: h.ids(referenda)}
	order, err := locked(h, func(s Source) (*record.Order, error) { return s.Cancellation(credential) })
	if err == nil && order.Cancel.Cause == record.Paper {
		answer.Paper = h.ids(h.manifest.Offices[order.Office].ReferendaOf(order.Dispatch.Open))
	} else if err != nil && !errors.Is(err, api.ErrNotFound) {
		return nil, err
	}
	return json.Marshal(answer)
}

func (h *Handler) ids(referenda []int) []string {
	ids := []string{}
	for _, referendum := range referenda {
		ids = append(ids, h.manifest.Referenda[referendum].ID)
	}
	return ids
}
