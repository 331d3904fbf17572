//go:build !unix

package setup

// giveToOwnerOfFolder has nothing to do where a file inherits the rights of its folder.
func giveToOwnerOfFolder(string) error { return nil }
