package audit

// ErrNoFile is what an archive gives for a missing file.
var ErrNoFile = errNoFile
