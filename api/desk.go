package api

import (
	"encoding/hex"
	"strconv"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

const (
	// DepartureDir is where each replica signs that a credential was cancelled for a move.
	DepartureDir = "departures/"
	// LateOrdersDir lies in the directory of a municipal office's referendum. It has the orders that were
	// carried out after the close, in pages of OrdersPerPage. The last page has fewer.
	LateOrdersDir = "late-orders/"

	// maxLatePages is room for a million orders, or 250 million cards. It bounds what a lying replica can make a reader fetch.
	maxLatePages = 1024
	maxLateBytes = 1 << 30
)

// DepartureName returns the name of a credential's departure.
func DepartureName(credential sig.PublicKey) string {
	return DepartureDir + hex.EncodeToString(credential[:])
}

func lateOrdersName(m *federation.Manifest, referendum, page int) string {
	return ReferendumName(m, referendum, LateOrdersDir+strconv.Itoa(page))
}

// A LateOrder is an item of one replica's list of the orders after a close.
type LateOrder struct {
	Text []byte
	// Cards is how many the order has taken in this referendum, if it is a registration. It takes an audit to check that.
	Cards int
}

// Append appends the item.
func (o LateOrder) Append(b []byte) []byte {
	return wire.AppendU16(wire.AppendBytes(b, o.Text), o.Cards)
}

func cardsTaken(o *record.Order, lane federation.Lanes) (cards int) {
	for _, lanes := range o.Took {
		if lanes&lane != 0 {
			cards++
		}
	}
	return cards
}

// SignLateOrders encodes one page of what [Reader.LateOrders] reads, or returns ErrNotFound.
func SignLateOrders(signer *federation.Signer, referendum, page int, all []*record.Order) ([]byte, error) {
	if page < 0 || page > len(all)/OrdersPerPage {
		return nil, ErrNotFound
	}
	lane := signer.Manifest().Offices[signer.ID().Office].LanesOf(referendum)
	return signList(signer, lateOrdersName(signer.Manifest(), referendum, page), pageOf(all, page), func(b []byte, o *record.Order) []byte {
		return LateOrder{o.Encode(), cardsTaken(o, lane)}.Append(b)
	}), nil
}

func pageOf(all []*record.Order, page int) []*record.Order {
	return all[page*OrdersPerPage : min((page+1)*OrdersPerPage, len(all))]
}

// DeskStatus counts what orders have done in one referendum at one municipal office.
type DeskStatus struct {
	record.Amended
	// Late is the part of that which came after the close, and is in no seal.
	Late record.Amended `json:"late"`
}
