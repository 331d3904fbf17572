package audit

import (
	"context"
	"slices"

	"referendum/api"
	"referendum/record"
	"referendum/shuffle"
)

// checkBlame judges each jammed run again, so that no office can keep a voter out by
// calling them a cheat without proof. Only one replica signs a list of verdicts, so
// a false list is passed over for another replica's, and a download must judge it too.
func (w *walker) checkBlame(ctx context.Context, office, width int) error {
	blames, err := readFullest(ctx, w, office, func(r api.Reader) (int, error) {
		verdicts, err := r.Verdicts()
		if err != nil {
			return 0, err
		}
		check := func(i int) (shuffle.RunID, error) { return verdicts[i].Run, w.checkVerdict(ctx, office, &verdicts[i]) }
		judged := map[shuffle.RunID]bool{}
		for run, err := range inOrder(width, upTo(len(verdicts)), check) {
			if err == nil && judged[run] {
				err = invalid("run %v has two verdicts", run)
			}
			if judged[run] = true; err != nil {
				return 0, err
			}
		}
		return len(verdicts), nil
	}, func(blames int) int { return blames })
	w.update(func(r *Report) { r.Blames += int64(blames) })
	return err
}

func (w *walker) checkVerdict(ctx context.Context, office int, published *record.Outcome) error {
	evidence, err := read(ctx, w, office, func(r api.Reader) ([]byte, error) { return r.Evidence(published) })
	if err != nil {
		return err
	}
	verdict, err := shuffle.Blame(w.manifest, evidence)
	switch {
	case err != nil:
		return invalid("the evidence of run %v: %w", published.Run, err)
	case verdict.Office != office || verdict.Run != published.Run:
		return invalid("the evidence of run %v is that of another run", published.Run)
	case !slices.Equal(verdict.Cheats, published.Cheats):
		return invalid("the verdict on run %v does not name the cheats that its evidence proves", published.Run)
	}
	return nil
}
