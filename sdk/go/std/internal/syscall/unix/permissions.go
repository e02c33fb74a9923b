//go:build wasip1

package unix

import "syscall"

// os.Root and a directory's entries reach the host through these.

func lookup(flags int) uint32 {
	if flags&AT_SYMLINK_NOFOLLOW != 0 {
		return 0
	}
	return syscall.LOOKUP_SYMLINK_FOLLOW
}

//driftwood:replace at_wasip1.go
func Fstatat(dirfd int, path string, stat *syscall.Stat_t, flags int) error {
	return syscall.Fstatat(dirfd, path, stat, lookup(flags))
}

//driftwood:replace at_wasip1.go
func Mkdirat(dirfd int, path string, mode uint32) error { return syscall.Mkdirat(dirfd, path, mode) }

//driftwood:replace at_wasip1.go
func Fchmodat(dirfd int, path string, mode uint32, flags int) error {
	return syscall.Fchmodat(dirfd, path, mode, lookup(flags))
}

//driftwood:replace at_wasip1.go
func Fchownat(dirfd int, path string, uid, gid int, flags int) error {
	return syscall.Fchownat(dirfd, path, uid, gid, lookup(flags))
}
