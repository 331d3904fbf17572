package keeping

import (
	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/sig"
	"referendum/wire"
)

// This file keeps a lying replica from forking the log with the help of a peer's old disk.
//
// A light certificate and a unanimous mandate rest on every replica's log, and one of those may have been restored. So
// they need the keepers' reports too. Any two proofs then share a keeper, and none rests on the office's own disks.

const purposeWaiver sig.Purpose = "order held"

// ChecksKeepers reports whether every certificate and mandate of an office needs reports.
//
// Earlier releases made them without. And an office with two or four keepers goes on with either half of
// those, so no reports would help it. journal/liar-beside-an-old-disk.md shows why.
func (j Judge) ChecksKeepers() bool {
	return j.Manifest.Version >= federation.LineageVersion && len(j.Panel) != 2 && len(j.Panel) != 4
}

// SignWaiver signs that a replica has the officials' order to do without a keeper. In that term fewer reports will then do.
func SignWaiver(replica *federation.Signer, term uint64) SignedAck {
	return SignedAck{Replica: replica.ID().Replica, Signature: replica.Sign(purposeWaiver, wire.AppendU64(nil, term))}
}

// IsWaiver reports whether a signature is a waiver for a term. The leader's own is none, since the leader may be the liar.
func (j Judge) IsWaiver(w SignedAck, term uint64, leader int) bool {
	return w.Index == 0 && w.Replica != leader && j.checkReplica(purposeWaiver, w.Replica, wire.AppendU64(nil, term), w.Signature) == nil
}

// isWeighty reports whether some keepers have majorities of most listed offices, and of two if two are listed.
// Any two such sets share a keeper, and every deep quorum is one.
func (p Panel) isWeighty(list Absence, holders smallset.Set) bool {
	listed := p.Offices() &^ list.Offices
	majorities := p.MajorityOffices(holders) & listed
	return outweighs(majorities, listed) && majorities.Len() >= min(copies, listed.Len())
}

// IsWeighty reports whether the reports of some keepers are enough for a light certificate, by the last two of some lists.
func (p Panel) IsWeighty(lists Lists, holders smallset.Set) bool {
	out := lists.LeftOut()
	return p.isWeighty(out.Last, holders) && p.isWeighty(out.Before, holders)
}
