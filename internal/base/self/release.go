package self

// Release is the newest heading of CHANGELOG.md.
const Release = "0.9.0"
