//go:build wasip1

package syscall

import "unsafe"

// WASI has no permissions. From format level 3 on, the host puts them in the padding after a file's
// type, and sets them when a call that sets times has one more flag. Before that it refuses the flag.
// Owners go the same way, but that the user is the upper half of the device.
const (
	filestatSetMode  = 16
	filestatSetOwner = 32
	modeOffset       = 2
	groupOffset      = 4
)

// With this mask, a new file or directory has the permissions that the host gives it anyway.
const usualUmask = 0o022

var umask uint32 = usualUmask

//driftwood:replace syscall_wasip1.go
func Umask(mask int) int {
	old := umask
	umask = uint32(mask) & 0o777
	return int(old)
}

//driftwood:replace fs_wasip1.go
func setDefaultMode(st *Stat_t) {
	st.Dev, st.Uid = uint64(uint32(st.Dev)), uint32(st.Dev>>32)
	st.Gid = *(*uint32)(unsafe.Add(unsafe.Pointer(&st.Filetype), groupOffset))
	switch mode := *(*uint16)(unsafe.Add(unsafe.Pointer(&st.Filetype), modeOffset)); {
	case mode != 0:
		st.Mode = int(mode & 0o7777)
	case st.Filetype == FILETYPE_DIRECTORY:
		st.Mode = 0o777 &^ usualUmask
	default:
		st.Mode = 0o666 &^ usualUmask
	}
}

func Fstatat(dirFd int, path string, st *Stat_t, lookup uint32) error {
	errno := path_filestat_get(int32(dirFd), lookup, unsafe.StringData(path), size(len(path)), unsafe.Pointer(st))
	setDefaultMode(st)
	return errnoErr(errno)
}

//go:wasmimport wasi_snapshot_preview1 fd_filestat_set_times
func fd_filestat_set_times(fd int32, atim, mtim timestamp, flags fstflags) Errno

func Fchmodat(dirFd int, path string, mode uint32, lookup uint32) error {
	start, length := unsafe.StringData(path), size(len(path))
	return modeSet(path_filestat_set_times(int32(dirFd), lookup, start, length, timestamp(mode), 0, filestatSetMode))
}

// A host that refuses the flag has found the file, which is all that the stock functions do.
func modeSet(errno Errno) error {
	if errno == EINVAL {
		return nil
	}
	return errnoErr(errno)
}

//driftwood:replace fs_wasip1.go
func Chmod(path string, mode uint32) error {
	from, path := at(path)
	return Fchmodat(from, path, mode, LOOKUP_SYMLINK_FOLLOW)
}

//driftwood:replace fs_wasip1.go
func Fchmod(fd int, mode uint32) error {
	return modeSet(fd_filestat_set_times(int32(fd), timestamp(mode), 0, filestatSetMode))
}

//driftwood:replace fs_wasip1.go
func openat(dirFd int32, pathPtr *byte, pathLen size, openmode int, perm uint32) (int, error) {
	mode := perm &^ umask
	needsMode := openmode&O_CREATE != 0 && mode != 0o666&^usualUmask &&
		Fstatat(int(dirFd), unsafe.String(pathPtr, pathLen), new(Stat_t), LOOKUP_SYMLINK_FOLLOW) != nil
	fd, err := stock_openat(dirFd, pathPtr, pathLen, openmode, perm)
	if err == nil && needsMode {
		err = Fchmod(fd, mode)
	}
	return fd, err
}

func Mkdirat(dirFd int, path string, perm uint32) error {
	err := errnoErr(path_create_directory(int32(dirFd), unsafe.StringData(path), size(len(path))))
	if mode := perm & 0o1777 &^ umask; err == nil && mode != 0o777&^usualUmask {
		return Fchmodat(dirFd, path, mode, 0)
	}
	return err
}

//driftwood:replace fs_wasip1.go
func Mkdir(path string, perm uint32) error {
	from, path := at(path)
	return Mkdirat(from, path, perm)
}

func Fchownat(dirFd int, path string, uid, gid int, lookup uint32) error {
	start, length := unsafe.StringData(path), size(len(path))
	return modeSet(path_filestat_set_times(int32(dirFd), lookup, start, length, timestamp(uid), timestamp(gid), filestatSetOwner))
}

//driftwood:replace fs_wasip1.go
func Chown(path string, uid, gid int) error {
	from, path := at(path)
	return Fchownat(from, path, uid, gid, LOOKUP_SYMLINK_FOLLOW)
}

//driftwood:replace fs_wasip1.go
func Fchown(fd int, uid, gid int) error {
	return modeSet(fd_filestat_set_times(int32(fd), timestamp(uid), timestamp(gid), filestatSetOwner))
}

//driftwood:replace fs_wasip1.go
func Lchown(path string, uid, gid int) error {
	from, path := at(path)
	return Fchownat(from, path, uid, gid, 0)
}

// The program is root, whose its new files are. The stock functions say 1.

//driftwood:replace syscall_wasip1.go
func Getuid() int { return 0 }

//driftwood:replace syscall_wasip1.go
func Geteuid() int { return 0 }

//driftwood:replace syscall_wasip1.go
func Getgid() int { return 0 }

//driftwood:replace syscall_wasip1.go
func Getegid() int { return 0 }
