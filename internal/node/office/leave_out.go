package office

import (
	"fmt"
	"maps"
	"strings"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/boards"
	"referendum/internal/node/host"
	"referendum/merkle"
	"referendum/record"
	"referendum/wire"
)

// An order to leave out a keeper names each replica's present occasion, so that nobody can use it again later. It has
// a zero for a replica that the officials could not reach. The others pass the order on to that one, and tell the officials what it says if it leads.
//
// Such a replica takes the order once a majority has passed it on. One of those is honest, and has found its own occasion in it.

// A passedOrder is what a replica has lately heard of one order from its colleagues.
type passedOrder struct {
	since    time.Duration
	passedBy smallset.Set
	done     bool   // by the leader's last verdict
	refusal  string // likewise
}

// maxRefusal bounds the leader's reason.
const maxRefusal = 1000

// passed returns the record of an order. Each lasts only a short while, so a colleague's word does not outlive its occasion for long.
func (n *Node) passed(order merkle.Hash) *passedOrder {
	now := n.host.Now()
	if n.passedOrders == nil {
		n.passedOrders = map[merkle.Hash]*passedOrder{}
	}
	maps.DeleteFunc(n.passedOrders, func(_ merkle.Hash, p *passedOrder) bool { return now >= p.since+errandMemory })
	if n.passedOrders[order] == nil {
		n.passedOrders[order] = &passedOrder{since: now}
	}
	return n.passedOrders[order]
}

// leaveOut takes an order from the officials. It is for an office of any level, also while that waits to start.
func (n *Node) leaveOut(order *record.Order) (done bool, _ error) {
	if order.Office != n.id.Office {
		return false, fmt.Errorf("%w: the order is for another office", api.ErrRefused)
	}
	occasions := order.LeaveOut.Occasions
	done, err := n.leaveOutOn(occasions[n.id.Replica], order)
	if done || err != nil {
		return done, err
	}
	for replica, occasion := range occasions {
		if occasion == 0 {
			n.tellColleague(replica, append([]byte{errandLeaveOut}, order.Encode()...))
		}
	}
	heard := n.passed(order.Hash())
	if heard.refusal != "" {
		return false, fmt.Errorf("%w: the leader says %q", api.ErrRefused, heard.refusal)
	}
	return heard.done, nil
}

// leaveOutOn gives the replica an order, as one for some occasion.
func (n *Node) leaveOutOn(occasion uint64, order *record.Order) (done bool, _ error) {
	if !order.LeaveOut.HoldsAt(n.timeOrOwn()) {
		return false, fmt.Errorf("%w: the order has expired, or this replica's clock is wrong", api.ErrRefused)
	}
	if occasion == n.replica.Occasion() && n.manifest.Version >= federation.LodgingVersion { // on any other occasion it changes nothing
		if !n.boards.AskKeepers(order.LeaveOut.Keeper, func() { _, _ = n.leaveOutOn(occasion, order) }) { // the officials learn how it went when they ask again
			return false, nil
		}
		if err := n.boards.CheckByKeepers(&order.Document); err != nil {
			return false, boards.Refusal(err, api.ErrRefused)
		}
	}
	done, err := n.replica.LeaveOut(order.LeaveOut.Keeper, occasion, order.LeaveOut.AcceptsLoss)
	if err != nil {
		return false, fmt.Errorf("%w: %w", api.ErrRefused, err)
	}
	return done, nil
}

func (n *Node) takePassedOrder(from int, text []byte) {
	order, err := record.OpenPosted(n.manifest, text)
	if err != nil || order.LeaveOut == nil || order.Office != n.id.Office || order.LeaveOut.Occasions[n.id.Replica] != 0 {
		return
	}
	hash := order.Hash()
	heard := n.passed(hash)
	if heard.passedBy = heard.passedBy.With(from, true); heard.passedBy.Len() < n.office().Majority() {
		return
	}
	// It counts as one copy from the officials, who repeat it until they have their answer.
	heard.passedBy = 0
	done, err := n.leaveOutOn(n.replica.Occasion(), order)
	verdict := wire.AppendBool(append([]byte{errandVerdict}, hash[:]...), done)
	if err != nil {
		verdict = fmt.Appendf(verdict, "%.*s", maxRefusal, strings.TrimPrefix(err.Error(), api.ErrRefused.Error()+": "))
	}
	for replica := range n.office().Replicas {
		if replica != n.id.Replica {
			n.tellColleague(replica, verdict)
		}
	}
}

// takeVerdict reads an order's hash, whether it is carried out, and the text of any refusal.
func (n *Node) takeVerdict(from int, verdict []byte) {
	var hash merkle.Hash
	in := wire.NewReader(verdict)
	in.Fill(hash[:])
	done, refusal := in.Bool(), in.Rest()
	if heard := n.passedOrders[hash]; heard != nil && in.Err() == nil && len(refusal) <= maxRefusal && from == n.replica.Status().Leader {
		heard.done, heard.refusal = done, string(refusal)
	}
}

func (n *Node) tellColleague(replica int, errand []byte) {
	n.host.Send(federation.ReplicaID{Office: n.id.Office, Replica: replica}, host.KindErrand, errand)
}
