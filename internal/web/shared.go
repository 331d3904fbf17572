package web

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"referendum/internal/web/static"
)

const (
	// sharedFor is how long an answer serves all its readers, before the next one has it made anew.
	sharedFor = time.Second
	// keptFor is how long it may serve those who come while that is under way.
	keptFor = (unsealedRefresh + 5) * time.Second
	// maxKept bounds the bytes of all kept answers. Others are made for each reader.
	maxKept = 256 << 20
)

// sharedAnswers makes each answer once for all who ask for it, so that the work follows the number of
// pages and not that of their readers. Only one reader of a page waits for the offices. If all did, a
// silent office would fill the server's connections with waiting readers.
type sharedAnswers struct {
	site
	maker   http.Handler
	flights singleflight.Group

	mu    sync.Mutex
	kept  map[string]*keptAnswer
	bytes int
}

type keptAnswer struct {
	file     *static.File
	made     time.Time
	renewing bool
	expiry   *time.Timer
}

// share wraps a handler whose answers depend only on the path and the language.
func (s site) share(maker http.Handler) http.Handler {
	return &sharedAnswers{site: s, maker: maker, kept: map[string]*keptAnswer{}}
}

func (s *sharedAnswers) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	language := s.editionFor(w, r).Tag
	key := fmt.Sprint(language, strings.Count(r.URL.EscapedPath(), "/"), r.URL.Path) // an escaped slash makes another path
	if file := s.atHand(key); file != nil {
		file.ServeHTTP(w, r)
		return
	}
	made, _, _ := s.flights.Do(key, func() (any, error) {
		forAll := r.Clone(context.WithoutCancel(r.Context()))
		forAll.URL.RawQuery = fixedLanguage + "=" + language
		return s.keep(key, answerOf(s.maker, forAll)), nil
	})
	made.(http.Handler).ServeHTTP(w, r)
}

// atHand returns nil if the caller is to have the answer made.
func (s *sharedAnswers) atHand(key string) *static.File {
	s.mu.Lock()
	defer s.mu.Unlock()
	k := s.kept[key]
	if k == nil {
		return nil
	}
	if !k.renewing && time.Since(k.made) > sharedFor {
		k.renewing = true
		return nil
	}
	return k.file
}

// keep puts an answer in place of the last, and returns what serves it. No error is kept.
func (s *sharedAnswers) keep(key string, a *answer) http.Handler {
	fresh := &keptAnswer{file: static.New(a.header, a.body.Bytes()), made: time.Now()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.kept[key]; old != nil {
		s.drop(key, old)
		if old.file.Hash == fresh.file.Hash {
			fresh.file = old.file // which is compressed already
		}
	}
	if a.status != http.StatusOK {
		return a
	}
	if s.bytes+fresh.file.Size() <= maxKept {
		s.kept[key], s.bytes = fresh, s.bytes+fresh.file.Size()
		fresh.expiry = time.AfterFunc(keptFor, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.drop(key, fresh)
		})
	}
	return fresh.file
}

func (s *sharedAnswers) drop(key string, k *keptAnswer) {
	if s.kept[key] == k {
		k.expiry.Stop()
		delete(s.kept, key)
		s.bytes -= k.file.Size()
	}
}
