package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/report"
)

// lastLook bounds an audit that nothing depends on: that of offices recorded as
// failed, or of a run that has had its time.
const lastLook = 20 * time.Second

// audit recounts this machine's share, which is what the report measures. Then
// it reads the other batches that its voters' receipts must be held against.
func (r *run) audit(inTime, ctx context.Context, logs *check.Logs) (work report.AuditWork) {
	r.say("Auditing.")
	var share, visited, failed []int
	for office := range r.Manifest.Offices {
		switch {
		case !r.Plan.Visits(r.Machine, office):
		case r.owesNothing(office):
			failed = append(failed, office)
		case r.Plan.Auditor(office) == r.Machine:
			share = append(share, office)
		default:
			visited = append(visited, office)
		}
	}
	if inTime.Err() != nil {
		if len(share)+len(visited) > 0 {
			r.problem(fmt.Errorf("machine %d had no time left for its audit, so voters whom it counts as lost may only be unchecked", r.Machine))
		}
		failed = slices.Concat(share, visited, failed)
	} else {
		work = r.auditFully(inTime, share, logs)
		for _, office := range visited {
			r.readBatches(inTime, office, logs)
		}
	}
	r.readVerdicts(inTime, slices.Concat(share, visited), logs)
	ctx, cancel := context.WithTimeout(ctx, lastLook)
	defer cancel()
	_, _, _ = r.auditOnce(ctx, failed, logs) // what they do not show is no fault
	return work
}

// readVerdicts reads whom some offices have blamed. The audit has judged the
// evidence, and reports an office that does not show its verdicts.
func (r *run) readVerdicts(ctx context.Context, offices []int, logs *check.Logs) {
	for _, office := range offices {
		if !r.Manifest.Offices[office].Municipal() {
			continue
		}
		// A replica that lags has only the first of them, so the longest list counts.
		var mu sync.Mutex
		longest := -1
		read := func(replica api.Reader) error {
			verdicts, err := replica.Verdicts()
			mu.Lock()
			defer mu.Unlock()
			if err == nil && len(verdicts) > longest {
				longest = len(verdicts)
				logs.AddVerdicts(office, verdicts)
			}
			return err
		}
		r.client.ReadEach(ctx, office, read)
		if longest < 0 { // that passes over replicas that have failed of late, and no verdict would then be checked
			_ = r.client.Read(ctx, office, read)
		}
	}
}

// archive downloads the public data while the replicas are still up.
func (r *run) archive(ctx context.Context) {
	if r.options.Archive == "" {
		return
	}
	r.say("Archiving.")
	found, err := audit.Download(ctx, r.client, r.options.Archive, audit.Options{})
	if err == nil && len(found.Findings) > 0 {
		err = errors.New(found.Findings[0].String())
	}
	if err != nil {
		r.problem(fmt.Errorf("the archive is not whole: %w", err))
	}
}

// reviveCounted starts the dead offices that a total counts. They sealed before they died, so
// they owe their proofs and their log like any other, and only a running replica can show those.
func (r *run) reviveCounted() {
	for office := range r.Manifest.Offices {
		if !r.owesNothing(office) {
			r.Fleet.Revive(office)
		}
	}
}

// owesNothing reports whether no total counts an office.
func (r *run) owesNothing(office int) bool {
	return !slices.ContainsFunc(r.Manifest.Offices[office].Referenda, func(referendum int) bool { return r.owes(office, referendum) })
}

func (r *run) owes(office, referendum int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	total := r.totals[referendum]
	return total != nil && !leftOut(r.Manifest, total, office)
}

// auditFully audits offices until none is left whose data could not be had.
func (r *run) auditFully(ctx context.Context, offices []int, logs *check.Logs) report.AuditWork {
	var work report.AuditWork
	began := time.Now()
	for len(offices) > 0 {
		found, missing, err := r.auditOnce(ctx, offices, logs)
		if err == nil {
			work.Bytes, work.CPU, offices = work.Bytes+found.Bytes, work.CPU+found.CPU, missing
			for _, seal := range found.Seals {
				if r.Manifest.Offices[seal.Office].Municipal() && !slices.Contains(missing, seal.Office) {
					work.Ballots += int64(seal.Ballots())
				}
			}
		}
		if len(offices) > 0 && !r.Clock.Await(ctx.Done(), r.Clock.Now()+retryPause) {
			r.problem(fmt.Errorf("%d offices, %s among them, could not be audited in time", len(offices), r.Manifest.Offices[offices[0]].ID))
			break
		}
	}
	work.Elapsed = time.Since(began)
	return work
}

// auditOnce returns the offices that owe data which could not be had.
func (r *run) auditOnce(ctx context.Context, offices []int, logs *check.Logs) (found *audit.Report, missing []int, err error) {
	chosen := func(office int) bool { return slices.Contains(offices, office) }
	if found, err = audit.Run(ctx, r.client, audit.Options{Offices: chosen, Batch: logs.Add, NotServed: logs.AddNotServed}); err != nil {
		return nil, nil, err
	}
	for _, seal := range found.Seals {
		r.sighted(seal)
		r.audited[check.Place{Office: seal.Office, Referendum: seal.Referendum}] = seal
	}
	for _, finding := range found.Findings {
		office, _ := r.Manifest.OfficeIndex(finding.Office)
		referendum, named := r.Manifest.ReferendumIndex(finding.Referendum)
		if finding.Kind <= audit.Altered {
			r.violation("the audit: " + finding.String())
		} else if (!named || r.owes(office, referendum)) && !slices.Contains(missing, office) {
			missing = append(missing, office)
		}
	}
	return found, missing, nil
}
