package self

// Release is the newest version in CHANGELOG.md. It is a variable only so that a build
// can give it another name, with -ldflags "-X referendum/internal/base/self.Release=NAME".
var Release = "0.11.0"
