package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const fresh = os.O_CREATE | os.O_TRUNC

var (
	top   = os.Getenv("TOP")
	file  *os.File
	flags = map[string]int{
		"r": os.O_RDONLY, "r+": os.O_RDWR, "w": os.O_WRONLY | fresh, "w+": os.O_RDWR | fresh, "wx": os.O_WRONLY | fresh | os.O_EXCL,
		"a": os.O_WRONLY | os.O_CREATE | os.O_APPEND, "a+": os.O_RDWR | os.O_CREATE | os.O_APPEND,
	}
)

func number(text string, base int) int64 {
	n, _ := strconv.ParseInt(text, base, 64)
	return n
}

func open(path, how, mode string) error {
	next, err := os.OpenFile(path, flags[how], fs.FileMode(number(mode, 8)))
	if err == nil {
		file.Close()
		file = next
	}
	return err
}

func describe(it fs.FileInfo, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	status := it.Sys().(*syscall.Stat_t)
	facts := []any{it.Mode(), int(status.Uid) - os.Getuid(), int(status.Gid) - os.Getgid(), min(it.ModTime().Unix(), 1000)}
	if !it.IsDir() {
		facts = append(facts, it.Size(), status.Nlink)
	}
	return facts, nil
}

func run(name, a, b, c string) (any, error) {
	switch name {
	case "begin":
		syscall.Umask(0o22)
		return nil, errors.Join(os.MkdirAll(top+"/"+a, 0o777), os.Chdir(top+"/"+a), open("first", "w+", "644"))
	case "pause":
		time.Sleep(10 * time.Millisecond)
		return nil, nil
	case "mkdir":
		return nil, os.Mkdir(a, fs.FileMode(number(b, 8)))
	case "mkdirs":
		return nil, os.MkdirAll(a, 0o777)
	case "write":
		return nil, os.WriteFile(a, []byte(b), 0o666)
	case "append":
		if err := open(a, "a", "666"); err != nil {
			return nil, err
		}
		return file.WriteString(b)
	case "read":
		return os.ReadFile(a)
	case "copy":
		// Go has no such call, so this tries a Root.
		root, err := os.OpenRoot(".")
		if err != nil {
			return nil, err
		}
		defer root.Close()
		root.Mkdir(a, 0o710)
		return describe(root.Stat(b))
	case "symlink":
		return nil, os.Symlink(a, b)
	case "link":
		return nil, os.Link(a, b)
	case "rename":
		return nil, os.Rename(a, b)
	case "unlink":
		return nil, os.Remove(a)
	case "rmdir":
		return nil, syscall.Rmdir(a)
	case "rmtree":
		return nil, os.RemoveAll(a)
	case "chdir":
		if err := os.Chdir(a); err != nil {
			return nil, err
		}
		return os.Getwd()
	case "chmod":
		mode := fs.FileMode(number(b, 8))
		return nil, os.Chmod(a, mode|mode>>11&1*fs.ModeSetuid|mode>>10&1*fs.ModeSetgid)
	case "chown":
		return nil, os.Chown(a, int(number(b, 10)), int(number(c, 10)))
	case "lchown":
		return nil, os.Lchown(a, int(number(b, 10)), int(number(c, 10)))
	case "fchown":
		return nil, file.Chown(int(number(a, 10)), int(number(b, 10)))
	case "umask":
		return syscall.Umask(int(number(a, 10))), nil
	case "utime":
		return nil, os.Chtimes(a, time.Time{}, time.Unix(number(b, 10), 0))
	case "truncate":
		return nil, os.Truncate(a, number(b, 10))
	case "stat":
		return describe(os.Stat(a))
	case "lstat":
		return describe(os.Lstat(a))
	case "list":
		entries, err := os.ReadDir(a)
		var all []any
		for _, entry := range entries {
			facts, _ := describe(entry.Info())
			all = append(all, entry.Name(), facts)
		}
		return all, err
	case "readlink":
		return os.Readlink(a)
	case "realpath":
		return filepath.EvalSymlinks(a)
	case "same":
		one, _ := os.Stat(a)
		other, _ := os.Stat(b)
		return os.SameFile(one, other), nil
	case "open":
		return nil, open(a, b, c)
	case "fwrite":
		return file.WriteString(strings.Repeat("w", int(number(a, 10))))
	case "fread":
		return io.ReadAll(io.LimitReader(file, number(a, 10)))
	case "pwrite":
		return file.WriteAt([]byte("p"), number(a, 10))
	case "pread":
		return io.ReadAll(io.NewSectionReader(file, number(a, 10), 3))
	case "seek":
		// A position in a directory means something else on each file system.
		if it, _ := file.Stat(); it.IsDir() {
			a = "0"
		}
		return file.Seek(number(a, 10), io.SeekStart)
	case "ftruncate":
		return nil, file.Truncate(number(a, 10))
	case "fstat":
		return describe(file.Stat())
	}
	panic(name)
}

func main() {
	for line := range strings.Lines(os.Getenv("SCRIPT")) {
		words := strings.Split(strings.TrimSuffix(line, "\n")+"   ", " ")
		result, err := run(words[0], words[1], words[2], words[3])
		if errno, ok := errors.AsType[syscall.Errno](err); ok {
			fmt.Println("!", errorName(errno))
		} else if err != nil {
			fmt.Printf("! %q\n", err)
		} else {
			fmt.Println(strings.ReplaceAll(fmt.Sprint(result), top, ""))
		}
	}
}

// WASI has other numbers than Linux, and for these other words too.
func errorName(errno syscall.Errno) string {
	names := map[syscall.Errno]string{syscall.EBADF: "EBADF", syscall.ELOOP: "ELOOP"}
	if name, ok := names[errno]; ok {
		return name
	}
	return strings.ToLower(errno.Error())
}
