package web

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/text/language"

	"referendum/internal/web/texts"
)

const (
	// languageName is that of the query parameter with which a reader chooses a
	// language, and of the cookie that remembers the choice.
	languageName = "lang"
	// fixedLanguage is the query parameter that names a language for one request, whose answer is then the same for everybody.
	fixedLanguage = "in"
	// languageFolder and a tag name the folder of a translation's static files. No referendum's id has a dot.
	languageFolder = "in."
)

// editionFor takes the language in the address, or that last chosen in this
// browser, or else the browser's best.
func (s site) editionFor(w http.ResponseWriter, r *http.Request) edition {
	const year = 365 * 24 * 60 * 60
	if len(s.editions) == 1 {
		return s.editions[0]
	}
	if e, found := s.editionIn(r.URL.Query().Get(fixedLanguage)); found {
		return e
	}
	w.Header().Set("Vary", "Accept-Language, Cookie")
	if e, found := s.editionIn(r.URL.Query().Get(languageName)); found {
		http.SetCookie(w, &http.Cookie{Name: languageName, Value: e.Tag, Path: "/", MaxAge: year, HttpOnly: true, SameSite: http.SameSiteLaxMode})
		return e
	}
	var wishes []string
	if chosen, err := r.Cookie(languageName); err == nil {
		wishes = append(wishes, chosen.Value)
	}
	tags, _, _ := language.ParseAcceptLanguage(r.Header.Get("Accept-Language")) // a bad header is no wish
	for _, tag := range tags {
		primary, _, _ := strings.Cut(tag.String(), "-")
		wishes = append(wishes, tag.String(), primary)
	}
	for _, wish := range wishes {
		if e, found := s.editionIn(wish); found {
			return e
		}
	}
	e, _ := s.editionIn(texts.Original)
	return e
}

func (s site) editionIn(tag string) (edition, bool) {
	if i := slices.IndexFunc(s.editions, func(e edition) bool { return e.Tag == tag }); i >= 0 {
		return s.editions[i], true
	}
	return edition{}, false
}
