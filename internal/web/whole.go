package web

import (
	"bytes"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// wholeFor is how long a file with every office is reused.
const wholeFor = time.Second

// wholeFiles has the files with every office, by format. Each has megabytes, so all its readers share one copy.
type wholeFiles struct {
	flights singleflight.Group
	mu      sync.Mutex
	made    map[string]wholeFile
}

type wholeFile struct {
	body []byte
	at   time.Time
}

func (w *wholeFiles) get(format string, write func(io.Writer) error) ([]byte, error) {
	body, err, _ := w.flights.Do(format, func() (any, error) {
		w.mu.Lock()
		last := w.made[format]
		w.mu.Unlock()
		if time.Since(last.at) <= wholeFor {
			return last.body, nil
		}
		var body bytes.Buffer
		err := write(&body)
		if err == nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.made[format] = wholeFile{body.Bytes(), time.Now()}
		}
		return body.Bytes(), err
	})
	return body.([]byte), err
}
