package public

import (
	"strconv"

	"referendum/api"
)

// finalOrders encodes its page outside the lock.
func (h *Handler) finalOrders(q query) ([]byte, error) {
	page, err := strconv.Atoi(q.PathValue("page"))
	if err != nil {
		return nil, api.ErrNotFound
	}
	orders, err := locked(h, Source.FinalOrders)
	if err != nil {
		return nil, err
	}
	return api.OrdersPage(orders, page)
}
