package web

import (
	"io"
	"net/http"
	"strings"

	"referendum/internal/web/ech"
)

// delivery serves a canton's results in eCH-0252.
func (s resultsSite) delivery(a reply) {
	name := a.r.PathValue("file")
	id, format, _ := strings.Cut(strings.TrimSuffix(name, ".xml"), ".")
	canton, isOffice := s.m.OfficeIndex(id)
	d, err := ech.New(s.m, canton, nil)
	if !isOffice || err != nil || ech.Versions[format] == 0 {
		a.notFound()
		return
	}
	a.attach(name)
	a.send(http.StatusOK, "application/xml", func(body io.Writer) error {
		all, err := d.Read(a.r.Context(), s.reader)
		if err != nil {
			return err
		}
		return d.Write(body, ech.Versions[format], all)
	})
}
