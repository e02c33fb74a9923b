//go:build wasip1

package syscall

import "unsafe"

// The stock functions keep the working directory as text, and take `..` out of a path before the host
// can follow its links. Here the host gets each path as it is, and the working directory is a descriptor.

// Zero until the first Chdir. After that its number stays, so no goroutine can use one that is closed.
var workingDirectory int32

//go:wasmimport wasi_snapshot_preview1 fd_renumber
func fd_renumber(from, to int32) Errno

//driftwood:replace fs_wasip1.go
func preparePath(path string) (int32, *byte, size) {
	from := workingDirectory
	if from == 0 {
		from = preopens[0].fd
		if path != "" && !isAbs(path) {
			path = cwd + "/" + path
		}
	}
	return from, unsafe.StringData(path), size(len(path))
}

// at prepares a path for the functions that take a directory's descriptor.
func at(path string) (int, string) {
	from, start, length := preparePath(path)
	return int(from), unsafe.String(start, length)
}

//driftwood:replace fs_wasip1.go
func Chdir(path string) error { return enter(at(path)) }

func Fchdir(fd int) error { return enter(fd, ".") }

func enter(from int, path string) error {
	fd, err := Openat(from, path, O_RDONLY|O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	if workingDirectory != 0 {
		return errnoErr(fd_renumber(int32(fd), workingDirectory))
	}
	workingDirectory = int32(fd)
	return nil
}

//driftwood:replace fs_wasip1.go
func Getwd() (string, error) {
	var here, above Stat_t
	if err := Lstat(".", &here); err != nil {
		return "", err
	}
	for path, parent := "", ".."; ; here, parent = above, parent+"/.." {
		if err := Lstat(parent, &above); err != nil {
			return "", err
		}
		if above.Ino == here.Ino {
			return max(path, "/"), nil
		}
		name, err := nameIn(parent, here.Ino)
		if err != nil {
			return "", err
		}
		path = "/" + name + path
	}
}

func nameIn(directory string, inode uint64) (string, error) {
	const headerBytes = 24
	fd, err := Open(directory, O_RDONLY|O_DIRECTORY, 0)
	if err != nil {
		return "", err
	}
	defer Close(fd)
	var entry Dirent
	for room := make([]byte, 4096); ; {
		count, err := ReadDir(fd, room, entry.Next)
		if err != nil {
			return "", err
		}
		if count == 0 {
			return "", ENOENT
		}
		// The last entry may be cut short.
		for rest := room[:count]; len(rest) >= headerBytes; {
			var next Dirent
			rest = rest[copy((*[headerBytes]byte)(unsafe.Pointer(&next))[:], rest):]
			if int(next.Namlen) > len(rest) {
				break
			}
			if entry = next; entry.Ino == inode {
				return string(rest[:entry.Namlen]), nil
			}
			rest = rest[entry.Namlen:]
		}
	}
}

// named gives Linux's error for an empty path, where the stock functions say EINVAL.
func named(err error, paths ...string) error {
	for _, path := range paths {
		if path == "" {
			return ENOENT
		}
	}
	return err
}

//driftwood:replace fs_wasip1.go
func Open(path string, openmode int, perm uint32) (int, error) {
	fd, err := stock_Open(path, openmode, perm)
	return fd, named(err, path)
}

//driftwood:replace fs_wasip1.go
func Readlink(path string, buf []byte) (n int, err error) {
	n, err = stock_Readlink(path, buf)
	return n, named(err, path)
}

//driftwood:replace fs_wasip1.go
func Stat(path string, st *Stat_t) error { return named(stock_Stat(path, st), path) }

//driftwood:replace fs_wasip1.go
func Lstat(path string, st *Stat_t) error { return named(stock_Lstat(path, st), path) }

//driftwood:replace fs_wasip1.go
func Unlink(path string) error { return named(stock_Unlink(path), path) }

//driftwood:replace fs_wasip1.go
func Rmdir(path string) error { return named(stock_Rmdir(path), path) }

//driftwood:replace fs_wasip1.go
func UtimesNano(path string, ts []Timespec) error { return named(stock_UtimesNano(path, ts), path) }

//driftwood:replace fs_wasip1.go
func Truncate(path string, length int64) error { return named(stock_Truncate(path, length), path) }

//driftwood:replace fs_wasip1.go
func Rename(from, to string) error {
	oldDir, oldPath, oldLength := preparePath(from)
	newDir, newPath, newLength := preparePath(to)
	return errnoErr(path_rename(oldDir, oldPath, oldLength, newDir, newPath, newLength))
}

//driftwood:replace fs_wasip1.go
func Link(path, link string) error {
	oldDir, oldPath, oldLength := preparePath(path)
	newDir, newPath, newLength := preparePath(link)
	return errnoErr(path_link(oldDir, 0, oldPath, oldLength, newDir, newPath, newLength))
}

//driftwood:replace fs_wasip1.go
func Symlink(path, link string) error { return named(stock_Symlink(path, link), path, link) }
