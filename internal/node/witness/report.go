package witness

import (
	"referendum/federation"
	"referendum/internal/node/chain"
	"referendum/sig"
	"referendum/wire"
)

const purposeReport sig.Purpose = "keeper report"

// A Report is a keeper's signed word that it takes nothing more of the terms before
// Term, and that its synced copy ends at Head. Followers check reports for themselves.
type Report struct {
	Term      uint64
	Head      chain.Head
	Signature sig.Signature
}

func reportBody(office int, term uint64, head chain.Head) []byte {
	return head.Append(wire.AppendU64(wire.AppendU32(nil, office), term))
}

// SignReport signs a keeper's report on its copy of an office's log.
func SignReport(keeper *federation.Signer, office int, term uint64, head chain.Head) Report {
	return Report{Term: term, Head: head, Signature: keeper.Sign(purposeReport, reportBody(office, term, head))}
}

// Append appends the encoding.
func (r Report) Append(b []byte) []byte {
	return append(r.Head.Append(wire.AppendU64(b, r.Term)), r.Signature[:]...)
}

// ReadReport is the inverse of [Report.Append]. It does not check the signature.
func ReadReport(in *wire.Reader) Report {
	r := Report{Term: in.U64(), Head: chain.ReadHead(in)}
	in.Fill(r.Signature[:])
	return r
}
