package audit

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
)

// A manifest's test has a walk of its own, so that nothing of it gets into the figures of the vote.

// A TestReport is the recount of a manifest's test. The checks are those of any question, by which only
// a test code may have a token in it.
type TestReport struct {
	Report
	// Expected has, by municipal office, how many of the codes that voted were to choose each option.
	// It lacks the offices at which none has voted.
	Expected map[int][]uint64
}

// RunTest audits only the test, which the manifest must have. Of the options it takes Offices.
func RunTest(ctx context.Context, source Source, options Options) (*TestReport, error) {
	m, t := source.Manifest(), &TestReport{Expected: map[int][]uint64{}}
	var mu sync.Mutex
	w := testWalker(source, options)
	w.options.Batch = func(b Batch) {
		mu.Lock()
		defer mu.Unlock()
		if t.Expected[b.Office] == nil {
			t.Expected[b.Office] = record.NewTally(m, b.Referendum).Counts
		}
		for _, member := range b.Members {
			t.Expected[b.Office][federation.TestAnswer(b.Roll.Key(member))]++
		}
	}
	report, err := w.run(ctx, auditor{w})
	if err != nil {
		return nil, err
	}
	t.Report = *report
	return t, nil
}

// Differs reports whether a municipal seal of the report has other counts than the answers of the codes that voted.
func (t *TestReport) Differs(seal *record.SignedSeal) bool {
	expected := t.Expected[seal.Office]
	return expected != nil && !slices.Equal(seal.Counts, expected)
}

func testWalker(source Source, options Options) *walker {
	test, _ := source.Manifest().Test()
	return &walker{source: source, manifest: source.Manifest(), ofTest: true, options: Options{Referenda: []int{test}, Offices: options.Offices}}
}

// addTest follows a walk through the questions with one through the test, if the options select that. What is wrong in a
// test is a finding, since an office has signed or served it. What is missing is none unless the test was asked for
// by name: a test that was skipped or never finished takes nothing from the vote.
func (w *walker) addTest(ctx context.Context, walkTest func(context.Context) (*Report, error)) error {
	test, found := w.manifest.Test()
	named := slices.Contains(w.options.Referenda, test)
	if !found || w.options.Referenda != nil && !named {
		return nil
	}
	if !named {
		ctx = remote.WithoutPatience(ctx)
	}
	t, err := walkTest(ctx)
	if err != nil {
		return err
	}
	r := &w.report
	for _, f := range t.Findings {
		if named || f.Kind <= Altered {
			r.Findings = append(r.Findings, f)
		}
	}
	r.sortFindings()
	r.Notes = append(r.Notes, fmt.Sprintf("the test counts in no total; %d seals of it were read, with %d ballots", len(t.Seals), t.Ballots))
	r.Notes = append(r.Notes, t.Notes...)
	r.Bytes, r.Elapsed, r.CPU = r.Bytes+t.Bytes, r.Elapsed+t.Elapsed, r.CPU+t.CPU
	return nil
}

// recountTest notes only the counts that are not as expected. A tester may have chosen another answer, so they prove nothing.
func (w *walker) recountTest(ctx context.Context) (*Report, error) {
	t, err := RunTest(ctx, w.source, w.options)
	if err != nil {
		return nil, err
	}
	t.Notes = nil
	for _, seal := range t.Seals {
		if t.Differs(seal) {
			t.Notes = append(t.Notes, fmt.Sprintf("the test at %s counted %v, but the codes that voted were to choose %v",
				w.manifest.Offices[seal.Office].ID, seal.Counts, t.Expected[seal.Office]))
		}
	}
	return &t.Report, nil
}
