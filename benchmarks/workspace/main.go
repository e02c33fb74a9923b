// The guest of benchmarks/workspace.py. It also runs natively, with its files in $ROOT.
package main

import (
	"bytes"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
)

const filesPerDirectory = 100

var (
	root = "/workspace"
	// Files are cut from this, which compresses about as well as source code.
	text   []byte
	buffer = make([]byte, 1<<16)
	files  int
	turns  int
)

func main() {
	if dir := os.Getenv("ROOT"); dir != "" {
		root = dir
	}
	words := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 2, 50_000)
	for len(text) < 4<<20 {
		text = append(strconv.AppendUint(text, words.Uint64()*2654435761%(1<<30), 36), ' ')
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	fmt.Println(listener.Addr())
	for name, work := range map[string]func(int){"write": write, "read": skim, "compare": compare} {
		http.HandleFunc("/"+name+"/{from}/{to}", func(_ http.ResponseWriter, r *http.Request) {
			from, _ := strconv.Atoi(r.PathValue("from"))
			to, _ := strconv.Atoi(r.PathValue("to"))
			for file := from; file < to; file++ {
				work(file)
			}
		})
	}
	// A turn reads one of the first so many files, and rewrites one of the first 20.
	http.HandleFunc("/turn/{reach}", func(w http.ResponseWriter, r *http.Request) {
		if reach, _ := strconv.Atoi(r.PathValue("reach")); reach > 0 {
			compare(rand.IntN(reach))
			write(rand.IntN(min(reach, 20)))
		}
		turns++
		fmt.Fprint(w, turns)
	})
	check(http.Serve(listener, nil))
}

// contents has 21,475 bytes on average, so 100,000 files make 2 GiB.
func contents(file int) []byte {
	return text[file*7919%(len(text)-len(buffer)):][:1+file*104_729%42_949]
}

func directory(file int) string {
	return root + "/" + strconv.Itoa(file/filesPerDirectory)
}

func path(file int) string {
	return directory(file) + "/file-" + strconv.Itoa(file) + ".txt"
}

func write(file int) {
	if file == files && file%filesPerDirectory == 0 {
		check(os.Mkdir(directory(file), 0o755))
	}
	check(os.WriteFile(path(file), contents(file), 0o644))
	files = max(files, file+1)
}

func read(file int) []byte {
	handle, err := os.Open(path(file))
	check(err)
	count, err := handle.Read(buffer)
	check(err)
	check(handle.Close())
	return buffer[:count]
}

// skim checks only a file's length and its end, since Go compares bytes more slowly in WebAssembly than it reads them.
func skim(file int) {
	found, wanted := read(file), contents(file)
	if len(found) != len(wanted) || !bytes.HasSuffix(found, wanted[max(0, len(wanted)-32):]) {
		log.Fatal(path(file), " is not what was written")
	}
}

func compare(file int) {
	if !bytes.Equal(read(file), contents(file)) {
		log.Fatal(path(file), " is not what was written")
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
