package web

import (
	"fmt"
	"io"

	"referendum/federation"
	"referendum/internal/web/results"
	"referendum/internal/web/texts"
)

// WriteRecords writes one HTML document for printing, with a record of each result
// in the given language. They must have counts, and be read to the depth results.Full.
func WriteRecords(w io.Writer, m *federation.Manifest, languages map[string]texts.Texts, tag string, all ...*results.Result) error {
	e, found := newSite(m, true, languages).editionIn(tag)
	if !found {
		return fmt.Errorf("there are no texts in the language %q", tag)
	}
	return e.templates.ExecuteTemplate(w, "record.html", e.recordPage(m, all...))
}

func (e edition) recordPage(m *federation.Manifest, all ...*results.Result) page {
	return page{Title: e.Say("record.title") + ": " + all[0].Office.Name, Data: e.translate(all...), Manifest: m, Language: e.Language}
}

func (e edition) translate(all ...*results.Result) (translated []*results.Result) {
	for _, r := range all {
		translated = append(translated, r.In(e.Language))
	}
	return translated
}
