package static

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
)

// ErrDiffers says that a server has answered with something else than the true file.
var ErrDiffers = errors.New("differs")

// offers are the values of Accept-Encoding with which a file is compared. A server can keep each encoding in a file of its
// own, so each is asked for alone. The last is what today's browsers send.
var offers = []string{"identity", "gzip", "deflate", "br", "zstd", "gzip, deflate, br, zstd"}

// Compare fetches an address in every encoding, and returns an error unless each answer is this file.
// The error wraps [ErrDiffers] if the server has answered, and has not reported a fault of its own.
func (f *File) Compare(ctx context.Context, transport http.RoundTripper, url string) error {
	want := f.plain()
	for _, offer := range offers {
		got, err := fetch(ctx, transport, url, f.header.Get("Content-Type"), offer, len(want))
		if err == nil && !bytes.Equal(got, want) {
			err = fmt.Errorf("its content %w", ErrDiffers)
		}
		if err != nil {
			return fmt.Errorf("asked for as %q, %w", offer, err)
		}
	}
	return nil
}

// Fetch returns the data at an address, which may have up to limit bytes. It follows no redirect.
func Fetch(ctx context.Context, transport http.RoundTripper, url string, limit int) ([]byte, error) {
	return fetch(ctx, transport, url, "", "identity", limit)
}

// Redirect returns where an address sends a browser, or "" if it sends it nowhere or does not answer.
func Redirect(ctx context.Context, transport http.RoundTripper, url string) string {
	response, err := askAsBrowser(ctx, transport, url, htmlType, "identity")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if to, err := response.Location(); err == nil && response.StatusCode/100 == 3 {
		return to.String()
	}
	return ""
}

const htmlType, cssType = "text/html", "text/css"

// askAsBrowser sends the header that every browser does, since ordinary web servers can choose a file by it.
func askAsBrowser(ctx context.Context, transport http.RoundTripper, url, contentType, offer string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	accept := "*/*"
	if kind, _ := splitType(contentType); kind == htmlType || kind == cssType {
		accept = kind + ",*/*;q=0.8"
	}
	request.Header = http.Header{
		"Accept": {accept}, "Accept-Encoding": {offer}, "Accept-Language": {"en"},
		"User-Agent": {"Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0"},
	}
	return transport.RoundTrip(request)
}

// fetch returns the decoded content of a file whose true type is known. It refuses an
// answer whose header would have a browser load something else, or read the content in another way.
func fetch(ctx context.Context, transport http.RoundTripper, url, contentType, offer string, limit int) ([]byte, error) {
	response, err := askAsBrowser(ctx, transport, url, contentType, offer)
	if err != nil {
		return nil, fmt.Errorf("it did not come: %w", err)
	}
	defer response.Body.Close()
	if err := checkHeader(response, contentType); err != nil {
		return nil, err
	}
	// The body is read first, so that a broken connection is not taken for false content. No encoding doubles a file.
	const mostOverhead = 1 << 10
	encoded, err := io.ReadAll(io.LimitReader(response.Body, int64(2*limit+mostOverhead)))
	if err != nil {
		return nil, fmt.Errorf("it did not come whole: %w", err)
	}
	content, err := decode(encoded, strings.Join(response.Header.Values("Content-Encoding"), ","), limit+1)
	if err != nil || len(content) > limit {
		return nil, fmt.Errorf("its content %w: it is too long, or cannot be decoded", ErrDiffers)
	}
	return content, nil
}

func checkHeader(response *http.Response, contentType string) error {
	switch status := response.StatusCode; {
	case status >= http.StatusInternalServerError || status == http.StatusTooManyRequests:
		return fmt.Errorf("it did not come: the status is %d", status)
	case status != http.StatusOK:
		return fmt.Errorf("its status %w: it is %d", ErrDiffers, status)
	}
	// Refresh leads to another page, and Link can add a style sheet, which can swap the labels of two choices.
	for _, name := range []string{"Refresh", "Link"} {
		if len(response.Header.Values(name)) > 0 {
			return fmt.Errorf("its header %w: it has %s", ErrDiffers, name)
		}
	}
	if served := strings.Join(response.Header.Values("Content-Type"), ", "); !isReadAlike(contentType, served) {
		return fmt.Errorf("its header %w: its type is %.60q", ErrDiffers, served)
	}
	return nil
}

// isReadAlike reports whether a browser reads a file under the served type as it does under the true one. Only text depends
// on that. Scripts go by several names, and one under a wrong name does not run. But a page is shown even without its style sheet.
func isReadAlike(own, served string) bool {
	ownKind, _ := splitType(own)
	if !strings.HasPrefix(ownKind, "text/") {
		return true
	}
	kind, parameters := splitType(served)
	return (parameters == "" || parameters == "charset=utf-8") && (kind == ownKind || ownKind != htmlType && ownKind != cssType)
}

// splitType does not use package mime, which understands parameters that browsers ignore.
func splitType(contentType string) (kind, parameters string) {
	kind, parameters, _ = strings.Cut(strings.ToLower(contentType), ";")
	return strings.TrimSpace(kind), strings.TrimSpace(parameters)
}

// decode returns up to limit bytes of the content.
func decode(encoded []byte, encoding string, limit int) (_ []byte, err error) {
	var r io.Reader = bytes.NewReader(encoded)
	switch strings.ToLower(encoding) {
	case "", "identity":
	case "gzip":
		var packed *gzip.Reader
		if packed, err = gzip.NewReader(r); err == nil {
			packed.Multistream(false) // browsers read only the first part
			r = packed
		}
	case "deflate":
		r, err = zlib.NewReader(r)
	case "br":
		r = brotli.NewReader(r)
	case "zstd":
		const browsersWindow = 8 << 20 // RFC 9659
		r, err = zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(browsersWindow))
	default:
		err = errors.ErrUnsupported
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, int64(limit)))
}
