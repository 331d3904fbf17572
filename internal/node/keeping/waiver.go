package keeping

import (
	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/chain"
	"referendum/sig"
	"referendum/wire"
)

// This file keeps a lying replica from forking the log with the help of a peer's old disk.
//
// A light certificate and a unanimous mandate rest on every replica's log, and one of those may have been restored. So
// they need the keepers' reports too. Any two proofs then share a keeper, and none rests on the office's own disks.

const purposeWaiver sig.Purpose = "order held"

// mayLackReports reports whether release 0.11.0 or an earlier one could have stored a proof of its own terms without the keepers' reports.
// Those left them out under manifest 5, with two or four keepers, and beside a blanket waiver. A replica must still be able to copy such a log.
func (j Judge) mayLackReports(w Waiver, term uint64, leader int) bool {
	switch {
	case !j.judgesEntry || j.Manifest.Version >= federation.SteadyVersion:
		return false
	case j.Manifest.Version < federation.LineageVersion || len(j.Panel) == 2 || len(j.Panel) == 4:
		return true
	default:
		return w.isBlanket() && w.Replica != leader && j.checkReplica(purposeWaiver, w.Replica, wire.AppendU64(nil, term), w.Signature) == nil
	}
}

// A Waiver is the signed word of a replica that has the officials' order. It names the keeper offices that the order gives up,
// and lets a proof do without their reports. It holds for the entries up to one head, or with the index 0 for a term's mandate.
// The zero waiver gives up nobody.
type Waiver struct {
	SignedAck
	Offices smallset.Set
}

// isBlanket reports whether the waiver is of release 0.11.0, which signed only a term and named no office.
func (w Waiver) isBlanket() bool { return w.Offices == 0 && w.Index == 0 && w != Waiver{} }

func (w Waiver) body(at chain.Head) []byte { return wire.AppendU8(at.Append(nil), int(w.Offices)) }

// SignWaiver signs a waiver for a head, or for what [ClaimOf] returns.
func SignWaiver(replica *federation.Signer, at chain.Head, offices smallset.Set) Waiver {
	w := Waiver{SignedAck{Replica: replica.ID().Replica, Index: at.Index}, offices}
	w.Signature = replica.Sign(purposeWaiver, w.body(at))
	return w
}

// IsWaiver reports whether a waiver was signed for a head. The leader's own is none, since the leader may be the liar.
func (j Judge) IsWaiver(w Waiver, at chain.Head, leader int) bool {
	return w.Replica != leader && j.checkReplica(purposeWaiver, w.Replica, w.body(at), w.Signature) == nil
}

// officesShift puts a waiver's offices into the first byte of its index, which is zero in any acknowledgement.
const officesShift = 56

func (w Waiver) pack() SignedAck {
	w.Index |= uint64(w.Offices) << officesShift
	return w.SignedAck
}

func unpackWaiver(ack SignedAck) Waiver {
	w := Waiver{ack, smallset.Set(ack.Index >> officesShift)}
	w.Index &= 1<<officesShift - 1
	return w
}

// Append appends the encoding.
func (w Waiver) Append(b []byte) []byte { return appendAck(b, w.pack()) }

// ReadWaiver is the inverse of [Waiver.Append].
func ReadWaiver(in *wire.Reader) Waiver { return unpackWaiver(readAck(in)) }

// isWeighty reports whether some keepers have majorities of most listed offices, and of two if two are listed.
// Any two such sets share a keeper, and every deep quorum is one.
func (p Panel) isWeighty(list Absence, holders smallset.Set) bool {
	listed := p.Offices() &^ list.Offices
	majorities := p.MajorityOffices(holders) & listed
	return outweighs(majorities, listed) && majorities.Len() >= min(copies, listed.Len())
}

// MeetsEveryCertificate reports whether some keepers share one with all who can have made an entry count by a list, without an order.
func (p Panel) MeetsEveryCertificate(list Absence, heard smallset.Set) bool {
	return !p.isWeighty(list, ^heard)
}

// certifiesBy reports whether the reports of some keepers are enough for a light certificate, by one list.
// If they are not weighty, they must hold a note, and share a keeper with any other proof that has an office which is not waived.
func (p Panel) certifiesBy(list Absence, holders, waived smallset.Set) bool {
	lacking := p.Offices() &^ list.Offices &^ p.MajorityOffices(holders)
	return p.isWeighty(list, holders) || lacking&^waived == 0 && p.isWrittenBy(list, holders, Shallow)
}

// Certifies reports whether the reports of some keepers are enough for a light certificate, by the last two of some lists.
func (p Panel) Certifies(lists Lists, holders, waived smallset.Set) bool {
	return p.certifiesByBoth(lists.LeftOut(), holders, waived)
}

func (p Panel) certifiesByBoth(out LeftOut, holders, waived smallset.Set) bool {
	return p.certifiesBy(out.Last, holders, waived) && p.certifiesBy(out.Before, holders, waived)
}
