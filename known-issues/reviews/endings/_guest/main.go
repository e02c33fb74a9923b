// Streams large, known byte sequences in every direction, and puts each request on a hash chain.
package main

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	mrand "math/rand"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"
)

var (
	mu    sync.Mutex
	state struct{ N, Chain uint64 }
	pages [][]byte
	sums  []uint32
	sink  uint64
)

func num(r *http.Request, k string) int { n, _ := strconv.Atoi(r.URL.Query().Get(k)); return n }
func nap(r *http.Request, k string)     { time.Sleep(time.Duration(num(r, k)) * time.Millisecond) }

// Words that count up from the seed.
func stream(seed, n int) []byte {
	b := make([]byte, n+4)
	for i := 0; i < n; i += 4 {
		binary.LittleEndian.PutUint32(b[i:], uint32(seed+i/4))
	}
	return b[:n]
}

func drain(r io.Reader) string {
	h := crc32.NewIEEE()
	n, err := io.Copy(h, r)
	return fmt.Sprint(n, " ", h.Sum32(), " ", err)
}

func link() string {
	mu.Lock()
	defer mu.Unlock()
	before := state.Chain
	state.N, state.Chain = state.N+1, (before^mrand.Uint64())*0x9e3779b97f4a7c15
	line := fmt.Sprint(state.N, " ", before, " ", state.Chain)
	fmt.Println(line)
	return line
}

func main() {
	boot, _ := strconv.Atoi(os.Getenv("BOOT_MS"))
	time.Sleep(time.Duration(boot) * time.Millisecond)
	handle := func(path string, f func(r *http.Request) any) {
		http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) { got := f(r); fmt.Fprint(w, link(), "|", got) })
	}
	http.HandleFunc("/down", func(w http.ResponseWriter, r *http.Request) { w.Write(stream(num(r, "id"), num(r, "down"))) })
	// Writes all, closes, says so in its log, and exits if asked to.
	http.HandleFunc("/bye", func(w http.ResponseWriter, r *http.Request) {
		c, _, _ := w.(http.Hijacker).Hijack()
		nap(r, "ms")
		fmt.Fprintf(c, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", num(r, "down"))
		_, err := c.Write(stream(num(r, "id"), num(r, "down")))
		fmt.Println("written", err, c.Close())
		pages = append(pages, make([]byte, num(r, "hoard")<<20))
		if r.URL.Query().Has("exit") {
			os.Exit(num(r, "exit"))
		}
	})
	handle("/up", func(r *http.Request) any { nap(r, "ms"); return drain(r.Body) })
	handle("/raw", func(r *http.Request) any {
		c, err := net.Dial("tcp", os.Getenv("RAW"))
		if err != nil {
			return err
		}
		defer c.Close()
		done := make(chan error)
		go func() {
			fmt.Fprintf(c, "%-200s", r.URL.RawQuery)
			_, err := c.Write(stream(num(r, "id"), num(r, "up")))
			c.(interface{ CloseWrite() error }).CloseWrite()
			done <- err
		}()
		nap(r, "ms")
		got := drain(c)
		if err := <-done; err != nil {
			return err
		}
		return got
	})
	handle("/effect", func(r *http.Request) any {
		a, err := http.Post(os.Getenv("TOOL")+"/x?"+r.URL.RawQuery, "a/b", bytes.NewReader(stream(num(r, "id"), num(r, "up"))))
		if err != nil {
			return err
		}
		defer a.Body.Close()
		if nap(r, "ms"); a.StatusCode != 200 {
			text, _ := io.ReadAll(a.Body)
			return fmt.Sprint(a.Status, a.Header, string(text))
		}
		return drain(a.Body)
	})
	handle("/timer", func(r *http.Request) any {
		t := time.Now()
		nap(r, "ms")
		return time.Since(t).Milliseconds() >= int64(num(r, "ms"))
	})
	handle("/env", func(r *http.Request) any { return os.Getenv("V") })
	handle("/heap", func(r *http.Request) any {
		mu.Lock()
		defer mu.Unlock()
		for len(pages) < num(r, "pages") {
			p := make([]byte, 16<<10)
			rand.Read(p[:mrand.Intn(len(p))])
			pages, sums = append(pages, p), append(sums, crc32.ChecksumIEEE(p))
		}
		for k := num(r, "touch"); k > 0; k-- {
			i := mrand.Intn(len(pages))
			if crc32.ChecksumIEEE(pages[i]) != sums[i] {
				return "BAD PAGE"
			}
			switch mrand.Intn(4) {
			case 0:
				clear(pages[i])
			case 1:
				rand.Read(pages[i])
			default:
				pages[i][mrand.Intn(16<<10)]++
			}
			sums[i] = crc32.ChecksumIEEE(pages[i])
		}
		for i := num(r, "spin") * 1000000; i > 0; i-- {
			sink = sink*6364136223846793005 + 1
		}
		for i, p := range pages {
			if r.URL.Query().Has("verify") && crc32.ChecksumIEEE(p) != sums[i] {
				return "BAD PAGE"
			}
		}
		return true
	})
	http.HandleFunc("/.driftwood/state", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Driftwood-State", "1")
		if r.Method == http.MethodGet {
			json.NewEncoder(w).Encode(state)
		} else {
			json.NewDecoder(r.Body).Decode(&state)
			if os.Getenv("QUIT") != "" { // A bad release, whose main loop ends at its first tick.
				time.AfterFunc(300*time.Millisecond, func() { code, _ := strconv.Atoi(os.Getenv("QUIT")); os.Exit(code) })
			}
		}
	})
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
