package public

import (
	"strconv"
	"time"

	"referendum/api"
	"referendum/record"
	"referendum/sig"
)

// A DeskSource is the part of a [Source] that answers a clerk's desk. Each error is ErrNotFound or ErrNotReady.
type DeskSource interface {
	// Cards says what became of each card of a registration that is carried out.
	Cards(registration *record.Order) ([]api.Card, error)

	// Rights returns what orders have left a credential.
	Rights(credential sig.PublicKey) (api.Rights, error)

	// Departure returns that of a credential which was cancelled for a move, without signatures.
	Departure(credential sig.PublicKey) (*record.Departure, error)

	// LateOrders returns those that have been carried out since a referendum closed, in log order.
	LateOrders(referendum int) ([]*record.Order, error)
}

// departure signs only what the replica has applied, which no later entry takes back.
func (h *Handler) departure(q query) ([]byte, error) {
	credential, err := parseHash(q.PathValue("credential"))
	if err != nil {
		return nil, err
	}
	departure, err := locked(h, func(s Source) (*record.Departure, error) { return s.Departure(credential) })
	if err != nil {
		return nil, err
	}
	return h.config.Signer.Statement(record.PurposeDeparture, departure.Body()).Append(nil), nil
}

func (h *Handler) lateOrders(q query) ([]byte, error) {
	page, err := strconv.Atoi(q.PathValue("page"))
	if err != nil {
		return nil, api.ErrNotFound
	}
	orders, err := locked(h, func(s Source) ([]*record.Order, error) { return s.LateOrders(q.referendum) })
	if err != nil {
		return nil, err
	}
	if first := q.PathValue("orders"); first != "" {
		// Once the list has stopped growing nobody needs a part of it, and a part could pass for the whole.
		n, err := strconv.Atoi(first)
		if err != nil || n < 0 || n > len(orders) || !time.Now().Before(h.manifest.Referenda[q.referendum].PaperCloses) {
			return nil, api.ErrNotFound
		}
		orders = orders[:n]
	}
	return api.SignLateOrders(h.config.Signer, q.referendum, page, orders)
}
