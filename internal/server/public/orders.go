package public

import (
	"encoding/json"
	"errors"
	"fmt"

	"referendum/api"
	"referendum/record"
)

// order checks the officials' signatures before it takes the lock.
func (h *Handler) order(q query) ([]byte, error) {
	order, err := record.OpenPosted(h.manifest, q.body)
	if err != nil {
		return nil, refused("%v", err)
	}
	done, err := locked(h, func(s Source) (bool, error) { return s.Order(order) })
	if !done || order.Register == nil {
		return orderAnswer(done, err)
	}
	cards, err := locked(h, func(s Source) ([]api.Card, error) { return s.Cards(order) })
	if err != nil {
		return nil, err
	}
	return json.Marshal(api.OrderAnswer{Done: true, Cards: cards})
}

func (h *Handler) announcement(q query) ([]byte, error) {
	office, found := h.manifest.OfficeIndex(q.PathValue("office"))
	if !found {
		return nil, fmt.Errorf("%w: the manifest has no such office", api.ErrNotFound)
	}
	order, err := record.OpenOrder(h.manifest, q.body)
	if err != nil {
		return nil, refused("%v", err)
	}
	announcement, err := record.NewAnnouncement(h.manifest, office, order)
	if err != nil {
		return nil, refused("%v", err)
	}
	return orderAnswer(locked(h, func(s Source) (bool, error) { return s.Notify(announcement) }))
}

func (h *Handler) extension(q query) ([]byte, error) {
	office, referendum, err := h.subject(q)
	if err != nil {
		return nil, err
	}
	return encoded(locked(h, func(s Source) (*record.Order, error) { return s.Extension(office, referendum) }))
}

func orderAnswer(done bool, err error) ([]byte, error) {
	switch {
	case errors.Is(err, record.ErrCannotAmend):
		return nil, refused("%v", err)
	case err != nil:
		return nil, err
	}
	return json.Marshal(api.OrderAnswer{Done: done})
}

func (h *Handler) cancellation(q query) ([]byte, error) {
	credential, err := parseHash(q.PathValue("credential"))
	if err != nil {
		return nil, err
	}
	order, err := locked(h, func(s Source) (*record.Order, error) { return s.Cancellation(credential) })
	if err != nil {
		return nil, err
	}
	return order.Encode(), nil
}
