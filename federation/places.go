package federation

// OfficeOfPlace finds an office by its own id or that of a place which it counts, whatever the case and punctuation.
func (m *Manifest) OfficeOfPlace(id string) (int, bool) {
	office, found := m.offices[FoldID(id)]
	return office, found
}
