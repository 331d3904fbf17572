package audit

import (
	"context"
	"slices"

	"referendum/api"
	"referendum/record"
	"referendum/shuffle"
)

// checkBlame judges each jammed run again, so that no office can keep a voter
// out by calling them a cheat without proof.
func (o *municipal) checkBlame(ctx context.Context) error {
	verdicts, err := read(ctx, o.auditor, o.office, api.Reader.Verdicts)
	if err != nil {
		return err
	}
	check := func(i int) (struct{}, error) { return struct{}{}, o.checkVerdict(ctx, &verdicts[i]) }
	for _, err := range inOrder(o.width, upTo(len(verdicts)), check) {
		if err != nil {
			return err
		}
		o.update(func(r *Report) { r.Blames++ })
	}
	return nil
}

func (o *municipal) checkVerdict(ctx context.Context, published *record.Outcome) error {
	evidence, err := read(ctx, o.auditor, o.office, func(r api.Reader) ([]byte, error) { return r.Evidence(published) })
	if err != nil || o.shallow {
		return err
	}
	verdict, err := shuffle.Blame(o.manifest, evidence)
	switch {
	case err != nil:
		return invalid("the evidence of run %v: %w", published.Run, err)
	case verdict.Office != o.office || verdict.Run != published.Run:
		return invalid("the evidence of run %v is that of another run", published.Run)
	case !slices.Equal(verdict.Cheats, published.Cheats):
		return invalid("the verdict on run %v does not name the cheats that its evidence proves", published.Run)
	}
	return nil
}
