package api

import (
	"bytes"
	"errors"
	"strconv"

	"referendum/federation"
	"referendum/record"
)

const (
	// WithdrawalDir is where a municipal office whose vote is withdrawn shows its final orders, under the
	// number of a page: all its cancellations in the order of its log, and then the withdrawal.
	WithdrawalDir = "withdrawal/"
	// OrdersPerPage is how many each page but the last has.
	OrdersPerPage = 1024
	// MaxOrdersPageSize bounds a page.
	MaxOrdersPageSize = OrdersPerPage * (record.MaxDocumentSize + 1)
)

// WithdrawalName returns the name of a page of final orders. The first has the number 0.
func WithdrawalName(page int) string { return WithdrawalDir + strconv.Itoa(page) }

// OrdersPage returns one page of an office's final orders, with an empty line after each, or ErrNotFound.
func OrdersPage(all []*record.Order, page int) (text []byte, _ error) {
	if page < 0 || page >= (len(all)+OrdersPerPage-1)/OrdersPerPage {
		return nil, ErrNotFound
	}
	for _, order := range all[page*OrdersPerPage : min((page+1)*OrdersPerPage, len(all))] {
		text = append(append(text, order.Encode()...), '\n')
	}
	return text, nil
}

// OpenOrdersPage checks a page of an office's final orders, and their signatures. It returns the
// cancellations, and reports whether the withdrawal followed them.
func OpenOrdersPage(m *federation.Manifest, office int, text []byte) (cancellations []record.Cancellation, last bool, _ error) {
	for len(text) > 0 {
		end := bytes.Index(text, []byte("\n\n"))
		if end < 0 || last || len(cancellations) == OrdersPerPage {
			return nil, false, errors.New("a page of orders is cut short, or goes on past its end")
		}
		order, err := record.OpenOrder(m, text[:end+1])
		switch {
		case err != nil:
			return nil, false, err
		case !m.Covers(order.Office, office) || order.Extend != nil:
			return nil, false, errors.New("an order is neither a cancellation nor a withdrawal at this office")
		case order.Cancel != nil:
			cancellations = append(cancellations, *order.Cancel)
		}
		text, last = text[end+2:], order.Withdraw != nil
	}
	if !last && len(cancellations) < OrdersPerPage {
		return nil, false, errors.New("the orders end without a withdrawal")
	}
	return cancellations, last, nil
}
