package static

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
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
		got, err := Fetch(ctx, transport, url, offer, len(want))
		if err == nil && !bytes.Equal(got, want) {
			err = fmt.Errorf("its content %w", ErrDiffers)
		}
		if err != nil {
			return fmt.Errorf("asked for as %q, %w", offer, err)
		}
	}
	return nil
}

// Fetch returns the decoded content at an address, which may have up to limit bytes. It follows no redirect, and it
// refuses an answer whose header would have a browser load something else, or read the content in another way.
func Fetch(ctx context.Context, transport http.RoundTripper, url, offer string, limit int) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", offer)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("it did not come: %w", err)
	}
	defer response.Body.Close()
	if err := checkHeader(response); err != nil {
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

func checkHeader(response *http.Response) error {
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
	for _, contentType := range response.Header.Values("Content-Type") {
		_, parameters, err := mime.ParseMediaType(contentType)
		if charset, named := parameters["charset"]; err != nil || named && !strings.EqualFold(charset, "utf-8") {
			return fmt.Errorf("its header %w: its type is %.60q", ErrDiffers, contentType)
		}
	}
	return nil
}

// decode returns up to limit bytes of the content.
func decode(encoded []byte, encoding string, limit int) (_ []byte, err error) {
	var r io.Reader = bytes.NewReader(encoded)
	switch strings.ToLower(encoding) {
	case "", "identity":
	case "gzip":
		r, err = gzip.NewReader(r)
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
