package web

import (
	"context"
	"io"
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
	s.sendWhole(a, name, "application/xml", func(body io.Writer) error {
		all, err := d.Read(context.WithoutCancel(a.r.Context()), s.reader)
		if err != nil {
			return err
		}
		return d.Write(body, ech.Versions[format], all)
	})
}
