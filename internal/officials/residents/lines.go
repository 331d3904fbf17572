package residents

import "iter"

// Lines is [ReadFile] for a loop over a table that is too long to keep. Any error comes last.
func Lines(path string, headings ...string) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		more := true
		err := VisitFile(path, "", headings, func(line Line) {
			if more && !line.Title {
				more = yield(line, nil)
			}
		})
		if more && err != nil {
			yield(Line{}, err)
		}
	}
}
