// Package static holds an answer that is the same for every visitor. It is compressed
// once, and can be served, or written as files for any web server.
package static

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/bits"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/andybalholm/brotli"

	"referendum/internal/base/must"
)

// A File may be used by several goroutines at once.
type File struct {
	// Hash tells its content from any other.
	Hash string

	header http.Header
	forms  []form // the best first, and the plain one last
}

// A form is a file's content in one encoding.
type form struct {
	encoding, ending string
	content          func() []byte
}

// New returns a file that is served with a header. Neither may change afterwards.
func New(header http.Header, content []byte) *File {
	return newFile(header, content, func() []byte { return content })
}

// NewLasting is New for a file that is served so often that Brotli repays its time.
func NewLasting(header http.Header, content []byte) *File {
	return New(header, content).withBrotli(sync.OnceValue(func() []byte { return Brotli(content, brotli.BestCompression) }))
}

// FromBrotli is NewLasting for content that [Brotli] has compressed already.
func FromBrotli(header http.Header, compressed []byte) *File {
	content := sync.OnceValue(func() []byte { return must.Get(io.ReadAll(brotli.NewReader(bytes.NewReader(compressed)))) })
	return newFile(header, compressed, content).withBrotli(func() []byte { return compressed })
}

// gzipWriters are reused, since each takes a megabyte.
var gzipWriters = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

func newFile(header http.Header, source []byte, content func() []byte) *File {
	hash := sha256.Sum256(source)
	gzipped := sync.OnceValue(func() []byte {
		w := gzipWriters.Get().(*gzip.Writer)
		defer gzipWriters.Put(w)
		return compress(content(), w)
	})
	return &File{Hash: hex.EncodeToString(hash[:16]), header: header, forms: []form{{"gzip", ".gz", gzipped}, {content: content}}}
}

func (f *File) withBrotli(content func() []byte) *File {
	f.forms = append([]form{{"br", ".br", content}}, f.forms...)
	return f
}

// Size returns that of the content, uncompressed.
func (f *File) Size() int { return len(f.plain()) }

func (f *File) plain() []byte { return f.forms[len(f.forms)-1].content() }

// Brotli compresses some content, at one of package brotli's qualities.
func Brotli(content []byte, quality int) []byte {
	window := min(max(bits.Len(uint(len(content))), 10), 24)
	return compress(content, brotli.NewWriterOptions(nil, brotli.WriterOptions{Quality: quality, LGWin: window}))
}

type compressor interface {
	io.WriteCloser
	Reset(io.Writer)
}

func compress(content []byte, w compressor) []byte {
	var compressed bytes.Buffer
	w.Reset(&compressed)
	must.Get(w.Write(content)) // a buffer takes everything
	must.Do(w.Close())
	return compressed.Bytes()
}

// ServeHTTP sends the best form that the visitor takes, or nothing if the visitor has that already.
func (f *File) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	form, header := f.formFor(r), w.Header()
	tag := `"` + f.Hash + form.ending + `"`
	maps.Copy(header, f.header)
	header.Add("Vary", "Accept-Encoding")
	header.Set("Vary", strings.Join(header["Vary"], ", ")) // some caches read only one such line
	header.Set("ETag", tag)
	if strings.Contains(r.Header.Get("If-None-Match"), tag) {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	if form.encoding != "" {
		header.Set("Content-Encoding", form.encoding)
	}
	header.Set("Content-Length", strconv.Itoa(len(form.content())))
	_, _ = w.Write(form.content()) // the visitor has gone
}

func (f *File) formFor(r *http.Request) form {
	for _, form := range f.forms {
		if form.encoding != "" && accepts(r, form.encoding) {
			return form
		}
	}
	return f.forms[len(f.forms)-1]
}

func accepts(r *http.Request, encoding string) bool {
	for offer := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		name, weight, _ := strings.Cut(offer, ";")
		if strings.EqualFold(strings.TrimSpace(name), encoding) {
			return weight == "" || strings.ContainsAny(weight, "123456789")
		}
	}
	return false
}

// Write writes the file at a path, and its compressed forms beside it, where web servers look for them.
// No reader sees half a file. None is synced, since all can be written again.
func (f *File) Write(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	for _, form := range f.forms {
		draft := path + form.ending + ".new"
		if err := os.WriteFile(draft, form.content(), 0o644); err != nil {
			return err
		}
		if err := os.Rename(draft, path+form.ending); err != nil {
			return err
		}
	}
	return nil
}

// Remove undoes [File.Write], if that has written anything at a path.
func Remove(path string) error {
	for _, ending := range []string{".br", ".gz", ""} {
		if err := os.Remove(path + ending); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
