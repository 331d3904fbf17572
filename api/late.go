package api

import (
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"strconv"

	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
	"referendum/wire"
)

// A LateRecord has the orders that a municipal office has carried out since a referendum closed, in the order of its log.
// Each replica signs its own copy. Equal copies have equal pages, so a reader can put their signatures together.
type LateRecord struct {
	Orders []LateOrder
	Hash   merkle.Hash // of all pages, without their signatures

	majority int
	pages    []latePage
}

type latePage struct {
	name string
	federation.Statement
}

// LateOrders returns one copy of the record, and checks none of its orders. The record can grow until the paper polls close.
func (r Reader) LateOrders(referendum int) (*LateRecord, error) {
	l, hash, size := &LateRecord{majority: r.Manifest.Offices[r.Office].Majority()}, sha256.New(), 0
	for page := 0; page < maxLatePages && size < maxLateBytes; page++ {
		name := lateOrdersName(r.Manifest, referendum, page)
		orders, signed, err := readSignedList(r, name, func(r *wire.Reader) LateOrder { return LateOrder{r.Bytes(record.MaxOrderSize), r.U16()} })
		if err != nil {
			return nil, err
		}
		l.Orders, l.pages, size = append(l.Orders, orders...), append(l.pages, latePage{name, signed}), size+len(signed.Body)
		hash.Write(signed.Body)
		if len(orders) != OrdersPerPage {
			l.Hash = merkle.Hash(hash.Sum(nil))
			return l, nil
		}
	}
	return nil, errors.New("the list of late orders is over its limit")
}

// FirstLateOrders returns the record as it was with so many orders. A replica signs that only while the paper polls are open.
func (r Reader) FirstLateOrders(referendum, orders int) (*LateRecord, error) {
	get := r.Get
	r.Get = func(name string, limit int) ([]byte, error) { return get(name+"/"+strconv.Itoa(orders), limit) }
	return r.LateOrders(referendum)
}

// HasMajority reports whether a majority of the office's replicas have signed every page.
func (l *LateRecord) HasMajority() bool {
	return !slices.ContainsFunc(l.pages, func(p latePage) bool { return len(p.Signatures) < l.majority })
}

// TakeSignatures adds those of a copy that has the same Hash.
func (l *LateRecord) TakeSignatures(same *LateRecord) {
	for i := range l.pages {
		page := &l.pages[i]
		for _, s := range same.pages[i].Signatures {
			if !slices.ContainsFunc(page.Signatures, func(had federation.ReplicaSignature) bool { return had.Replica == s.Replica }) {
				page.Signatures = append(page.Signatures, s)
			}
		}
	}
}

// Pages yields the name and the encoding of each page, with all the signatures that it has.
func (l *LateRecord) Pages() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, page := range l.pages {
			if !yield(page.name, page.Append(nil)) {
				return
			}
		}
	}
}
