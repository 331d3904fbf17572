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

const purposeReport sig.Purpose = "keeper report"

// A Report is a keeper's signed word that it takes nothing more of the terms before
// Term, and that its synced copy ends at Head. Followers check reports for themselves.
type Report struct {
	Term uint64
	Head chain.Head
	// Sample is the head of the copy at an index that a candidate has asked about, or zero.
	Sample    chain.Head
	Signature sig.Signature
}

func (r Report) body(office int) []byte {
	return r.Sample.Append(r.Head.Append(wire.AppendU64(wire.AppendU32(nil, office), r.Term)))
}

// SignReport signs a keeper's report on its copy of an office's log.
func SignReport(keeper *federation.Signer, office int, r Report) Report {
	r.Signature = keeper.Sign(purposeReport, r.body(office))
	return r
}

// Append appends the encoding.
func (r Report) Append(b []byte) []byte {
	return append(r.Sample.Append(r.Head.Append(wire.AppendU64(b, r.Term))), r.Signature[:]...)
}

// ReadReport is the inverse of [Report.Append]. It does not check the signature.
func ReadReport(in *wire.Reader) Report {
	r := Report{Term: in.U64(), Head: chain.ReadHead(in), Sample: chain.ReadHead(in)}
	in.Fill(r.Signature[:])
	return r
}

// A KeeperReport is a report with its keeper's number in the panel.
type KeeperReport struct {
	Keeper int
	Report
}

func appendReports(b []byte, reports []KeeperReport) []byte {
	return wire.AppendList(b, reports, func(b []byte, r KeeperReport) []byte { return r.Append(wire.AppendU8(b, r.Keeper)) })
}

func readReports(in *wire.Reader) []KeeperReport {
	return wire.ReadList(in, smallset.Capacity, func(in *wire.Reader) KeeperReport { return KeeperReport{in.U8(), ReadReport(in)} })
}

// FindFalseReport returns the position of a report that its keeper has not signed, or -1 if all are true.
// It checks them together, which takes a quarter of the time for the eight of a certificate.
func (c Checker) FindFalseReport(reports []KeeperReport) int {
	keepers, digests := c.Manifest.KeeperReplicas(c.Office), make([]sig.Digest, len(reports))
	var batch sig.Batch
	for i, r := range reports {
		if r.Keeper >= len(keepers) {
			return i
		}
		id := keepers[r.Keeper]
		digests[i] = c.Manifest.StatementDigest(purposeReport, id.Office, r.body(c.Office))
		batch.Add(c.Manifest.Replica(id).Key, digests[i], r.Signature)
	}
	for _, i := range sig.VerifyBatch(c.Memo, &batch) { // it may be of a key that has been replaced since
		if !c.Manifest.SignedBy(keepers[reports[i].Keeper], digests[i], reports[i].Signature, c.Memo) {
			return i
		}
	}
	return -1
}

// checkReports returns the keepers whose reports pass a test. Each of those must be truly signed.
func (c Checker) checkReports(reports []KeeperReport, test func(Report) bool) (keepers smallset.Set, _ error) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(r KeeperReport) bool { return !test(r.Report) })
	if c.FindFalseReport(reports) >= 0 {
		return 0, fmt.Errorf("a keeper's report %w", federation.ErrNotSigned)
	}
	for _, r := range reports {
		keepers = keepers.With(r.Keeper, true)
	}
	return keepers, nil
}
