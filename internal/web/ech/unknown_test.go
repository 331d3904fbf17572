package ech_test

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/web"
	"referendum/internal/web/results"
)

func TestNoDeliveryPassesForWholeWhileItsReturnsAreUnread(t *testing.T) {
	t.Parallel()
	const file = "TOP.ech-0252.xml"
	n, dir, languages := countedCanton(t), t.TempDir(), must.Get(results.ReadTexts(nil))
	site, folder := web.Results(results.Live(n.Client()), languages), web.NewFolder(dir, results.Live(n.Client()), languages)
	offered := func() (status int, written bool) {
		answer := httptest.NewRecorder()
		site.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/"+file, nil))
		must.Do(folder.Renew(t.Context()))
		_, err := os.Stat(filepath.Join(dir, file+".gz"))
		return answer.Code, !errors.Is(err, fs.ErrNotExist)
	}
	if status, written := offered(); status != http.StatusOK || !written {
		t.Fatalf("a sound delivery has the status %d, and is written: %v", status, written)
	}
	n.StopOffice(n.Manifest.Top)
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		status, written := offered()
		if status == http.StatusServiceUnavailable && !written {
			break
		}
		if time.Since(began) > time.Minute {
			t.Fatalf("without its district, the delivery has the status %d, and is written: %v", status, written)
		}
	}
	if delivery := deliver(t, n, "TOP", 2); bytes.Contains(delivery, []byte("isFullyCounted>true")) {
		t.Errorf("a circle is fully counted in\n%s", delivery)
	}
}
