package witness

import (
	"fmt"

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

// CheckReport returns an error unless that keeper of the office has signed the report.
func (c Checker) CheckReport(r KeeperReport) error {
	keepers := c.Manifest.Witnesses(c.Office)
	if r.Keeper >= len(keepers) {
		return fmt.Errorf("a report %w: the office has no keeper %d", federation.ErrNotSigned, r.Keeper)
	}
	return c.checkSignature(purposeReport, keepers[r.Keeper], r.body(c.Office), r.Signature)
}

// checkReports returns the keepers whose reports pass a test. Each of those must be truly signed.
func (c Checker) checkReports(reports []KeeperReport, test func(Report) bool) (keepers smallset.Set, _ error) {
	for _, r := range reports {
		if !test(r.Report) {
			continue
		}
		if err := c.CheckReport(r); err != nil {
			return 0, err
		}
		keepers = keepers.With(r.Keeper, true)
	}
	return keepers, nil
}
