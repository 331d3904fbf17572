package audit

import (
	"cmp"
	"context"

	"referendum/api"
	"referendum/api/remote"
)

// lengthenBook replaces the archive's book by a longer one that a replica shows without knowing it to be the latest.
// A district whose keepers have destroyed their secrets can never say more. An archive without a book gets
// none this way, since its audit would then pass.
func (m *mirror) lengthenBook(ctx context.Context, at place) {
	own, err := m.signedBook(ctx, at)
	if err != nil {
		return
	}
	_ = m.from.Read(remote.WithoutPatience(ctx), at.office, func(r api.Reader) error { // each call fails, so that every replica is asked
		total, err := r.PaperSoFar(at.referendum)
		if err != nil || total == nil || total.Size <= own.Len() {
			return cmp.Or(err, api.ErrNotFound)
		}
		var pages []file
		longer, err := r.Watched(func(name string, body []byte) { pages = append(pages, file{name, body}) }).Book(total, nil)
		if err == nil {
			own, err = longer, m.keep(at.office, append(pages, file{api.ReferendumName(m.manifest, at.referendum, api.PaperName), total.Statement.Append(nil)})...)
		}
		return cmp.Or(err, api.ErrNotFound)
	})
}
