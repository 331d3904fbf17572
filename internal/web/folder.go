package web

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/html"
	"golang.org/x/sync/errgroup"

	"referendum/internal/base/pause"
	"referendum/internal/web/results"
	"referendum/internal/web/static"
	"referendum/internal/web/texts"
)

const (
	// pagesAtOnce is how many pages are made side by side, so that a silent office holds up few others.
	pagesAtOnce = 32
	// downloadsEvery is after how many passes the downloads of an unchanged page are renewed. They can list offices that it does not.
	downloadsEvery = 6
	// allEvery is after how many passes the pages that await nothing are renewed too, since notices and recounts come after the count.
	allEvery = 5 * downloadsEvery
)

// A Folder keeps the results as static files. It follows the pages' own links, so it has whatever they offer.
type Folder struct {
	dir       string
	site      http.Handler
	districts []string // the page of each referendum's
	passes    int

	mu      sync.Mutex
	pages   []string          // all so far, those nearest to the first page first
	found   map[string]bool   // the same
	due     []string          // those that are new, or await something
	written map[string]string // the hash of each file
}

// NewFolder returns a folder of the source's results, in which nothing is written yet.
func NewFolder(dir string, source results.Source, languages map[string]texts.Texts) *Folder {
	s := newResultsSite(source, languages)
	s.inFolder = true
	var districts []string
	for referendum := range s.m.Questions() {
		q := &s.m.Referenda[referendum]
		districts = append(districts, "/"+q.ID+"/"+s.m.Offices[q.District].ID)
	}
	return &Folder{dir: dir, site: s.pages(), districts: districts, pages: []string{"/"}, found: map[string]bool{"/": true}, written: map[string]string{}}
}

// Follow renews the files until ctx ends.
func (f *Folder) Follow(ctx context.Context) error {
	for {
		if err := f.Renew(ctx); err != nil {
			return err
		}
		if err := pause.For(ctx, unsealedRefresh*time.Second); err != nil {
			return err
		}
	}
}

// Renew writes the files that have changed.
func (f *Folder) Renew(ctx context.Context) error {
	if f.settledHasChanged(ctx) {
		f.passes = 0
	}
	if f.passes%allEvery == 0 {
		f.due = slices.Clone(f.pages)
	}
	var changing []string
	for len(f.due) > 0 {
		pages, changes := f.due, make([]bool, len(f.due))
		f.due = nil
		var group errgroup.Group
		group.SetLimit(pagesAtOnce)
		for i, page := range pages {
			group.Go(func() (err error) {
				changes[i], err = f.renewPage(ctx, page)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for i, page := range pages {
			if changes[i] {
				changing = append(changing, page)
			}
		}
	}
	f.due, f.passes = changing, f.passes+1
	return nil
}

// settledHasChanged reports whether a district's page that awaited nothing is out of date. Every return and certificate shows there.
func (f *Folder) settledHasChanged(ctx context.Context) bool {
	return slices.ContainsFunc(f.districts, func(page string) bool {
		if !f.found[page] || slices.Contains(f.due, page) {
			return false
		}
		body, err := f.fetch(ctx, page)
		return err != nil || !f.has(page, static.New(nil, body))
	})
}

// renewPage writes a page after its downloads, so that it never offers one that is yet to be written.
func (f *Folder) renewPage(ctx context.Context, page string) (changes bool, _ error) {
	body, err := f.fetch(ctx, page)
	if err != nil {
		return false, err
	}
	file := static.New(nil, body)
	links, changes := readPage(page, body)
	if f.has(page, file) && f.passes%downloadsEvery != 0 && !slices.ContainsFunc(links, f.lacks) {
		return changes, nil
	}
	if err := f.removeUnoffered(page, links); err != nil {
		return false, err
	}
	for _, link := range links {
		if path.Ext(link) == "" {
			f.find(link)
			continue
		}
		download, err := f.fetch(ctx, link)
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
		if err != nil { // a server would refuse it too, and still serve all else
			changes, err = true, f.remove(link)
		} else {
			err = f.write(link, static.New(nil, download))
		}
		if err != nil {
			return false, err
		}
	}
	return changes, f.write(page, file)
}

// removeUnoffered takes away the seal and the record that an earlier vote has left beside a page that has none.
func (f *Folder) removeUnoffered(page string, links []string) error {
	if slices.Contains(links, page+".seal") {
		return nil
	}
	return cmp.Or(f.remove(page+".seal"), f.remove(page+".record"))
}

// readPage returns the paths that a page links to, and whether it awaits something.
func readPage(page string, body []byte) (links []string, changes bool) {
	at := url.URL{Path: page}
	for tokens := html.NewTokenizer(bytes.NewReader(body)); tokens.Next() != html.ErrorToken; {
		for _, attribute := range tokens.Token().Attr {
			changes = changes || attribute.Key == "data-refresh" && attribute.Val == strconv.Itoa(unsealedRefresh)
			if attribute.Key != "href" {
				continue
			}
			if link, err := at.Parse(attribute.Val); err == nil && link.Host == "" {
				links = append(links, link.Path)
			}
		}
	}
	return links, changes
}

func (f *Folder) fetch(ctx context.Context, file string) ([]byte, error) {
	address, language := file, texts.Original
	if rest, translated := strings.CutPrefix(file, "/"+languageFolder); translated {
		language, rest, _ = strings.Cut(rest, "/")
		address = "/" + rest
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"?"+fixedLanguage+"="+language, nil)
	if err != nil {
		return nil, err
	}
	a := answerOf(f.site, request)
	if a.status != http.StatusOK {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("making %s: %s", file, http.StatusText(a.status)))
	}
	return a.body.Bytes(), nil
}

func (f *Folder) find(page string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.found[page] {
		f.found[page], f.pages, f.due = true, append(f.pages, page), append(f.due, page)
	}
}

func (f *Folder) has(name string, file *static.File) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.written[name] == file.Hash
}

// lacks reports whether a link is to a download that could not be made.
func (f *Folder) lacks(link string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return path.Ext(link) != "" && f.written[link] == ""
}

// write claims a file's new content first, so that two pages which offer one download do not both write it.
func (f *Folder) write(name string, file *static.File) error {
	f.mu.Lock()
	old := f.written[name]
	f.written[name] = file.Hash
	f.mu.Unlock()
	if old == file.Hash {
		return nil
	}
	if strings.HasSuffix(name, "/") {
		name += "index.html"
	}
	return file.Write(filepath.Join(f.dir, filepath.FromSlash(name)))
}

// remove takes away a download that cannot be renewed, which would pass for the latest.
func (f *Folder) remove(name string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.written, name)
	return static.Remove(filepath.Join(f.dir, filepath.FromSlash(name)))
}
