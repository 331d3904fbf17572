package web

import (
	"io"
	"net/http"
	"strconv"
	"strings"

	"referendum/internal/web/ech"
	"referendum/internal/web/results"
)

// delivery serves a canton's results in eCH-0252, unless some are unknown, which that format cannot say.
func (s resultsSite) delivery(a reply) {
	name := a.r.PathValue("file")
	id, format, _ := strings.Cut(strings.TrimSuffix(name, ".xml"), ".")
	canton, isOffice := s.m.OfficeIndex(id)
	d, err := ech.New(s.m, canton, nil)
	if !isOffice || err != nil || ech.Versions[format] == 0 {
		a.notFound()
		return
	}
	all, err := d.Read(a.r.Context(), s.reader)
	if err == nil {
		err = results.CheckKnownBeneath(all...)
	}
	if err != nil {
		a.w.Header().Set("Retry-After", strconv.Itoa(unsealedRefresh))
		http.Error(a.w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	a.attach(name)
	a.send(http.StatusOK, "application/xml", func(body io.Writer) error { return d.Write(body, ech.Versions[format], all) })
}
