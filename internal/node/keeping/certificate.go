package keeping

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/chain"
	"referendum/sig"
	"referendum/wire"
)

const purposeCounted sig.Purpose = "entry counted"

// A Certificate shows a follower that the entries up to a head count. It is of one of two kinds.
//
// A light one has every follower's acknowledgement, and the leader's word that keepers hold the entries. If the
// leader lies, all others are honest, and each has the entries. So no majority can sign another chain without them.
//
// A strict one has the reports of keepers, who take only what a majority has signed, and only one chain in a term.
// Any two deep quorums share a keeper, so no other chain of that term gets one.
type Certificate struct {
	Head chain.Head

	Word        sig.Signature
	Incarnation uint64      // of the leader
	Acks        []SignedAck // each for the head or a later entry of its term; there are none in a strict certificate
	Waiver      Waiver      // likewise, if the reports are not weighty

	Reports []KeeperReport // likewise
}

// SignCounted gives a leader's word that enough keepers hold a head which every replica has synced.
func SignCounted(leader *federation.Signer, head chain.Head) sig.Signature {
	return leader.Sign(purposeCounted, head.Append(nil))
}

// Reach returns how many entries a log needs to check the certificate.
func (c Certificate) Reach() uint64 {
	reach := max(c.Head.Index, c.Waiver.Index)
	for _, ack := range c.Acks {
		reach = max(reach, ack.Index)
	}
	for _, report := range c.Reports {
		reach = max(reach, report.Head.Index)
	}
	return reach
}

// Append appends the encoding.
func (c Certificate) Append(b []byte) []byte {
	b = wire.AppendU64(append(c.Head.Append(b), c.Word[:]...), c.Incarnation)
	if c.Waiver.Offices != 0 {
		c.Acks = append(slices.Clip(c.Acks), c.Waiver.pack())
	}
	return appendReports(wire.AppendList(b, c.Acks, appendAck), c.Reports)
}

// ReadCertificate is the inverse of [Certificate.Append].
func ReadCertificate(in *wire.Reader) Certificate {
	c := Certificate{Head: chain.ReadHead(in)}
	in.Fill(c.Word[:])
	c.Incarnation, c.Acks, c.Reports = in.U64(), wire.ReadList(in, federation.MaxReplicas, readAck), readReports(in)
	if last := len(c.Acks) - 1; last > 0 {
		if w := unpackWaiver(c.Acks[last]); w.Offices != 0 || w.isBlanket() {
			c.Acks, c.Waiver = c.Acks[:last], w
		}
	}
	return c
}

// CheckCertificate returns an error unless the certificate shows that some of the log counts.
// The caller has the word of some replicas at first hand, and their signatures are not checked.
func (j Judge) CheckCertificate(log Log, c Certificate, firstHand smallset.Set) error {
	switch {
	case !log.has(c.Head):
		return fmt.Errorf("a certificate is for another log: %w", ErrUnproven)
	case len(c.Acks) == 0:
		return j.checkStrict(log, c)
	default:
		return j.checkLight(log, c, firstHand)
	}
}

func (j Judge) checkLight(log Log, c Certificate, agreed smallset.Set) error {
	leader, known := log.Leaders.Of(c.Head.Term)
	if !known {
		return fmt.Errorf("a certificate is for a term without a mandate: %w", ErrUnproven)
	}
	if !agreed.Has(leader) {
		if err := j.checkReplica(purposeCounted, leader, c.Head.Append(nil), c.Word); err != nil {
			return err
		}
		agreed = agreed.With(leader, true)
	}
	for _, ack := range c.Acks {
		signed := log.Head(ack.Index)
		if agreed.Has(ack.Replica) || !c.isCoveredBy(signed) {
			continue
		}
		if err := j.CheckAck(ack, signed, c.Incarnation); err != nil {
			return err
		}
		agreed = agreed.With(ack.Replica, true)
	}
	if agreed.Len() < j.replicas() {
		return fmt.Errorf("a certificate lacks a replica: %w", ErrUnproven)
	}
	if log.Leaders.IsEarly(c.Head.Term) && j.mayLackReports(c.Waiver, c.Head.Term, leader) {
		return nil
	}
	if at := log.Head(c.Waiver.Index); c.Waiver.Offices != 0 && (!c.isCoveredBy(at) || !j.IsWaiver(c.Waiver, at, leader)) {
		return fmt.Errorf("the order in a certificate: %w", ErrUnproven)
	}
	return j.checkHolders(log, c, func(lists Lists, holders smallset.Set) bool {
		return j.Panel.Certifies(lists, holders, c.Waiver.Offices)
	})
}

// isCoveredBy reports whether a head on the same chain is the certificate's, or a later one of its term.
func (c Certificate) isCoveredBy(h chain.Head) bool {
	return h.Term == c.Head.Term && h.Index >= c.Head.Index
}

// isBorneOutBy reports whether a keeper's report says that it took the head before it heard of a later term.
func (c Certificate) isBorneOutBy(log Log, report Report) bool {
	return report.Term == c.Head.Term && c.isCoveredBy(report.Head) && log.has(report.Head)
}

func (j Judge) checkStrict(log Log, c Certificate) error {
	return j.checkHolders(log, c, func(lists Lists, holders smallset.Set) bool { return j.Panel.holdsNote(lists.LeftOut(), holders, Deep) })
}

func (j Judge) checkHolders(log Log, c Certificate, areEnough func(Lists, smallset.Set) bool) error {
	holders, err := j.checkReports(c.Reports, func(report Report) bool { return c.isBorneOutBy(log, report) })
	if err != nil {
		return err
	}
	// The leader may have gone by lists beyond the head. If there is one, it asks for more. If there
	// are more, the second shows that the first has counted, and with it the head.
	for _, lists := range []Lists{log.Lists.UpTo(c.Head.Index), log.Lists} {
		if areEnough(lists, holders) {
			return nil
		}
	}
	return fmt.Errorf("a certificate has too few keepers: %w", ErrUnproven)
}
