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
	// number of a page: all that changed a right to vote, in the order of its log, and then the withdrawal.
	WithdrawalDir = "withdrawal/"
	// OrdersPerPage is how many each page but the last has.
	OrdersPerPage = 1024
	// MaxOrdersPageSize bounds a page.
	MaxOrdersPageSize = OrdersPerPage * (record.MaxOrderSize + len(tookKey) + record.MaxCards + 2)

	// tookKey opens the line before a registration. It has a 1 for each card that was taken, and a 0 for each other.
	tookKey = "took "
)

// WithdrawalName returns the name of a page of final orders. The first has the number 0.
func WithdrawalName(page int) string { return WithdrawalDir + strconv.Itoa(page) }

// OrdersPage returns one page of an office's final orders, with an empty line after each, or ErrNotFound.
func OrdersPage(all []*record.Order, page int) (text []byte, _ error) {
	if page < 0 || page >= (len(all)+OrdersPerPage-1)/OrdersPerPage {
		return nil, ErrNotFound
	}
	for _, order := range pageOf(all, page) {
		if order.Register != nil {
			text = append(text, tookKey...)
			for _, lanes := range order.Took {
				text = append(text, '0'+byte(min(lanes, 1)))
			}
			text = append(text, '\n')
		}
		text = append(append(text, order.Encode()...), '\n')
	}
	return text, nil
}

// OpenOrdersPage checks a page of an office's final orders, and their signatures. It returns the cancellations, and reports
// whether the withdrawal followed them. A registered card is given as one for paper, and a reinstatement as one without a cause.
func OpenOrdersPage(m *federation.Manifest, office int, text []byte) (cancellations []record.Cancellation, last bool, _ error) {
	orders := 0
	for ; len(text) > 0; orders++ {
		var took []byte
		if rest, found := bytes.CutPrefix(text, []byte(tookKey)); found {
			took, text, _ = bytes.Cut(rest, []byte("\n"))
		}
		end := bytes.Index(text, []byte("\n\n"))
		if end < 0 || last || orders == OrdersPerPage {
			return nil, false, errors.New("a page of orders is cut short, or goes on past its end")
		}
		order, err := record.OpenOrder(m, text[:end+1])
		switch {
		case err != nil:
			return nil, false, err
		case !m.Covers(order.Office, office) || order.Extend != nil:
			return nil, false, errors.New("an order is neither about a resident nor a withdrawal at this office")
		case order.Register != nil && len(took) != len(order.Register.Cards):
			return nil, false, errors.New("a registration does not say which cards it took")
		}
		cancellations = appendCancellations(cancellations, order, took)
		text, last = text[end+2:], order.Withdraw != nil
	}
	if !last && orders < OrdersPerPage {
		return nil, false, errors.New("the orders end without a withdrawal")
	}
	return cancellations, last, nil
}

func appendCancellations(all []record.Cancellation, order *record.Order, took []byte) []record.Cancellation {
	switch {
	case order.Cancel != nil:
		all = append(all, *order.Cancel)
	case order.Reinstate != nil:
		all = append(all, record.Cancellation{Credential: order.Reinstate.Credential})
	case order.Register != nil:
		for i, card := range order.Register.Cards {
			if took[i] != '0' {
				all = append(all, record.Cancellation{Credential: card, Cause: record.Paper})
			}
		}
	}
	return all
}
