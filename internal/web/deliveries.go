package web

import (
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"referendum/internal/web/ech"
	"referendum/internal/web/results"
)

// delivery serves a canton's results in eCH-0252, unless some are unknown, which that format cannot say.
func (s resultsSite) delivery(a reply) {
	name := a.r.PathValue("file")
	stem := strings.TrimSuffix(name, ".xml")
	format := strings.TrimPrefix(path.Ext(stem), ".")
	offered := slices.IndexFunc(s.cantons, func(d *ech.Delivery) bool { return d.ID+"."+format == stem })
	if offered < 0 || ech.Versions[format] == 0 {
		a.notFound()
		return
	}
	d := s.cantons[offered]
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
