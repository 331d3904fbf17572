package page

import (
	"strconv"
	"strings"

	"referendum/federation"
	"referendum/internal/web/static"
)

const (
	indexName      = "index.html"
	amendmentsName = "amendments"
)

// A front is the files that change with each amendment. The index says how many
// there are, so that a page fetches them only if there are any.
type front struct {
	amendments int
	files      map[string]*static.File
}

// currentFront returns the front for all that the manifest has learned.
func (s *Site) currentFront() *front {
	all, last := s.manifest.Amendments(), s.front.Load()
	if last != nil && last.amendments == len(all) {
		return last
	}
	f := s.frontFor(all)
	s.front.Store(f)
	return f
}

func (s *Site) frontFor(all []*federation.Amendment) *front {
	index := strings.Replace(s.index, "AMENDMENTS", strconv.Itoa(len(all)), 1)
	return &front{len(all), map[string]*static.File{
		indexName:      static.NewLasting(headerOf(indexName, forASecond), []byte(index)),
		amendmentsName: static.New(headerOf(amendmentsName, forASecond), s.manifest.EncodeAmendments(all...)),
	}}
}

// file returns nil if the page has none at that path.
func (s *Site) file(path string) *static.File {
	if file := s.files[path]; file != nil {
		return file
	}
	return s.currentFront().files[path]
}
