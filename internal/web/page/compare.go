package page

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/internal/web/static"
)

// compareAtOnce is how many files are fetched side by side. A browser fetches as many.
const compareAtOnce = 6

// ParseAddress reads the address at which voters open a page.
func ParseAddress(address string) (*url.URL, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" {
		return nil, fmt.Errorf("%q is no address of a page: it must look like https://vote.example.org/", address)
	}
	return u, nil
}

// opened returns where a browser ends up. Web servers send it from a folder's name to that name with
// a slash, and only that redirect is followed.
func opened(ctx context.Context, transport http.RoundTripper, address *url.URL) *url.URL {
	if folder := address.JoinPath("/"); static.Redirect(ctx, transport, address.String()) == folder.String() {
		return folder
	}
	return address
}

// linked returns the address of a file that the page at an address links to.
func linked(address *url.URL, name string) string {
	return address.ResolveReference(&url.URL{Path: name}).String()
}

// Compare fetches the page at an address, and returns an error unless it is this very page. The error names the first file
// at fault, and wraps [static.ErrDiffers] unless that file could not be had. It finds a server that lies to everybody. One
// that lies only to some browsers passes, and only a voter's check on a second device can find that.
func (s *Site) Compare(ctx context.Context, transport http.RoundTripper, address *url.URL) error {
	address = opened(ctx, transport, address)
	amendments, err := s.servedAmendments(ctx, transport, address)
	if err != nil {
		return fmt.Errorf("%s: %w", amendmentsName, err)
	}
	front := s.frontFor(amendments)
	if err := front.files[indexName].Compare(ctx, transport, address.String()); err != nil {
		return fmt.Errorf("%s: %w", indexName, err)
	}
	files := maps.Clone(s.files)
	maps.Copy(files, front.files)
	if !s.inParts { // this page fetches none, and there can be thousands
		maps.DeleteFunc(files, func(name string, _ *static.File) bool { return strings.HasPrefix(name, partsOf(s.manifest)) })
	}
	names := slices.Sorted(maps.Keys(files))
	faults := make([]error, len(names))
	var group errgroup.Group
	group.SetLimit(compareAtOnce)
	for i, name := range names {
		group.Go(func() error {
			if err := files[name].Compare(ctx, transport, linked(address, name)); err != nil {
				faults[i] = fmt.Errorf("%s: %w", name, err)
			}
			return faults[i]
		})
	}
	unanswered := group.Wait()
	// A file that does not come must not hide one that is false.
	if i := slices.IndexFunc(faults, func(err error) bool { return errors.Is(err, static.ErrDiffers) }); i >= 0 {
		return faults[i]
	}
	return unanswered
}

// servedAmendments returns those that the server gives to voters. It may have more than this page, and in another order,
// since officials have signed each. But it may lack none: its voters would trust a key that has been replaced.
func (s *Site) servedAmendments(ctx context.Context, transport http.RoundTripper, address *url.URL) ([]*federation.Amendment, error) {
	data, err := static.Fetch(ctx, transport, linked(address, amendmentsName), federation.MaxAmendmentsFileBytes)
	if err != nil {
		return nil, err
	}
	theirs := s.manifest.Unamended()
	if err := theirs.Amend(data); err != nil {
		return nil, fmt.Errorf("its content %w: %w", static.ErrDiffers, err)
	}
	for _, a := range s.manifest.Amendments() {
		if !theirs.Knows(a) {
			return nil, fmt.Errorf("its content %w: it lacks an amendment of %s", static.ErrDiffers, s.manifest.Offices[a.Server.Office].ID)
		}
	}
	return theirs.ParseAmendments(data)
}
