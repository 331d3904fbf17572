package public

import (
	"encoding/json"
	"errors"

	"referendum/api"
	"referendum/record"
)

// order checks the officials' signatures before it takes the lock.
func (h *Handler) order(q query) ([]byte, error) {
	order, err := record.OpenDispatched(h.manifest, q.body)
	if err != nil {
		return nil, refused("%v", err)
	}
	done, err := locked(h, func(s Source) (bool, error) { return s.Order(order) })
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
