// Package audit recounts a vote from what its offices publish, trusting nothing
// but the manifest. It reads from the offices themselves or from an archive,
// which it can also download. docs/auditors.md lists the checks.
package audit

import (
	"context"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A Source holds what the offices published. It is a *remote.Client or an
// *Archive.
type Source = api.Source

// Options narrow an audit, and watch it. The zero value audits everything.
type Options struct {
	// Referenda lists those to audit. Nil means all. A test adds only findings and notes to
	// the report, and none of the functions below is called for it; see [RunTest].
	Referenda []int
	// Offices selects those to audit. Nil means all. Each office is checked
	// against its own data and its parent's seal, so audits of shares that
	// together hold every office are as good as one audit of all.
	Offices func(office int) bool
	// Insist selects offices that owe their data even if they were recorded as failed, as
	// the one does that a user has asked about. Nil means none.
	Insist func(office int) bool
	// Running reaches the offices, if the source is an archive. A district that has later returns or
	// certificates then makes the audit incomplete. Nil means that nobody is asked.
	Running *remote.Client
	// Batch is called with each batch that passed, in the order of its log.
	// Calls for different offices overlap.
	Batch func(Batch)
	// NotServed is called with each checked request of a voter who was not served.
	// Calls for different offices overlap.
	NotServed func(office, referendum int, credential sig.PublicKey)
	// KeptOut is called likewise with each checked notice of a voter who says that it was kept out.
	KeptOut func(office, referendum int, credential sig.PublicKey)
	// Cancelled is called likewise with each credential that is cancelled or registered for paper after all orders.
	Cancelled func(office, referendum int, credential sig.PublicKey, cause record.Cause)
	// Order is called with each checked order, once for each referendum in which it stands.
	// Calls for different offices overlap.
	Order func(*record.Order)
	// Progress is called as log entries are checked. Calls never overlap.
	Progress func(done, total int64)

	// amended is called with the state of each recounted log after all its orders. Calls for different offices overlap.
	amended func(referendum int, _ *federation.Roll, _ *record.Entitlements)
}

// A Batch is one checked batch of one referendum, with its counted ballots.
type Batch struct {
	Office, Referendum int
	Run                shuffle.RunID
	Entry              int   // the batch's index in the sealed log; its ballots follow it
	Mixed              bool  // it is a batch of lodgements, and its Run is that of [record.PoolRun]
	Members            []int // places on the roll
	Roll               *federation.Roll
	Ballots            []record.Ballot

	keySet sig.Digest // that its roster named
}

// An auditor is the visitor that judges.
type auditor struct{ *walker }

// Run audits a source. What it finds is in the report; the error is only ever
// that of ctx.
func Run(ctx context.Context, source Source, options Options) (*Report, error) {
	w := &walker{source: source, manifest: source.Manifest(), options: options}
	report, err := w.run(ctx, auditor{w})
	if err != nil {
		return nil, err
	}
	report.endLapsedCertificates(w.manifest)
	return report, w.addTest(ctx, w.recountTest)
}
