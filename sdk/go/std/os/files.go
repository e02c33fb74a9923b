//go:build wasip1

package os

import (
	"internal/poll"
	"syscall"
)

//driftwood:replace file_open_wasip1.go
func open(filePath string, flag int, perm uint32) (int, poll.SysFile, error) {
	fd, err := syscall.Open(filePath, flag, perm)
	return fd, poll.SysFile{}, err
}

//driftwood:replace stat_wasip1.go
func fillFileStatFromSys(fs *fileStat, name string) {
	stock_fillFileStatFromSys(fs, name)
	fs.mode = fs.mode&^ModePerm | FileMode(fs.sys.Mode)&ModePerm
	for i, mode := range [...]FileMode{ModeSticky, ModeSetgid, ModeSetuid} {
		if fs.sys.Mode&(syscall.S_ISVTX<<i) != 0 {
			fs.mode |= mode
		}
	}
}
