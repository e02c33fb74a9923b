//go:build wasip1

package poll

import "syscall"

//driftwood:replace fd_wasip1.go
func (fd *FD) Fchdir() error {
	if err := fd.incref(); err != nil {
		return err
	}
	defer fd.decref()
	return syscall.Fchdir(fd.Sysfd)
}
