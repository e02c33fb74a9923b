// Goes to whichever limit its user asks for: alarms, files, memory, state, connections, children.
package main

import (
	"bufio"
	"crypto/sha1"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

var (
	mu      sync.Mutex
	count   uint64
	rings   uint64
	padding []byte
	hoard   [][]byte
	sockets int
	results []string
)

func number(r *http.Request, name string) int {
	n, _ := strconv.Atoi(r.URL.Query().Get(name))
	return n
}

func do(method, url, body string) string {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return fmt.Sprint("error: ", err)
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Sprint("error: ", err)
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err != nil {
		return fmt.Sprintf("%d %s error: %v", answer.StatusCode, text, err)
	}
	return fmt.Sprintf("%d %s", answer.StatusCode, text)
}

// Bytes that do not compress.
func noise(to []byte, seed uint64) []byte {
	for i := 0; i+8 <= len(to); i += 8 {
		seed = seed*6364136223846793005 + 1442695040888963407
		binary.LittleEndian.PutUint64(to[i:], seed^seed>>29)
	}
	return to
}

// Answers each short message with a count. To "say N" it sends N KiB, after a second, and to "rings" how many alarms it has had.
func websocket(w http.ResponseWriter, r *http.Request) {
	conn, rw, err := w.(http.Hijacker).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	sum := sha1.Sum([]byte(r.Header.Get("Sec-WebSocket-Key") + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
	fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: %s\r\n\r\n", base64.StdEncoding.EncodeToString(sum[:]))
	sockets++
	defer func() { sockets-- }()
	for {
		opcode, text, ok := frame(rw.Reader)
		if !ok || opcode == 8 {
			conn.Write([]byte{0x88, 0})
			return
		}
		if opcode != 1 {
			continue
		}
		if kib, found := strings.CutPrefix(text, "say "); found {
			n, _ := strconv.Atoi(kib)
			time.Sleep(time.Second)
			for i := 0; i < n; i++ {
				conn.Write(append([]byte{0x82, 126, 3, 252}, noise(make([]byte, 1024), uint64(i))[:1020]...))
			}
			continue
		}
		count++
		answer := fmt.Sprint(count, " ", os.Getenv("VERSION"))
		if text == "rings" {
			answer = fmt.Sprint(rings)
		}
		conn.Write(append([]byte{0x81, byte(len(answer))}, answer...))
	}
}

func frame(from *bufio.Reader) (byte, string, bool) {
	var head [6]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return 0, "", false
	}
	body := make([]byte, head[1]&127)
	_, err := io.ReadFull(from, body)
	for i := range body {
		body[i] ^= head[2+i%4]
	}
	return head[0] & 15, string(body), err == nil
}

func main() {
	handle := func(path string, answer func(r *http.Request) any) {
		http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, answer(r)) })
	}
	http.HandleFunc("/ws", websocket)
	handle("/count", func(r *http.Request) any { count++; return count })
	handle("/state", func(r *http.Request) any {
		return fmt.Sprintf("version=%s count=%d rings=%d sockets=%d padding=%d:%x", os.Getenv("VERSION"), count, rings, sockets, len(padding), crc32.ChecksumIEEE(padding))
	})
	handle("/ring", func(r *http.Request) any { rings++; return "" })
	handle("/pad", func(r *http.Request) any {
		padding = noise(make([]byte, number(r, "bytes")), count)
		return len(padding)
	})
	handle("/env", func(r *http.Request) any { return len(strings.Join(os.Environ(), "\n")) })
	handle("/print", func(r *http.Request) any {
		for i := 0; i < number(r, "n"); i++ {
			fmt.Println(i, r.URL.Query().Get("text"))
		}
		return "ok"
	})
	// Makes the request `method` `url` with this request's body, and says what came back.
	handle("/do", func(r *http.Request) any {
		body, _ := io.ReadAll(r.Body)
		return do(r.URL.Query().Get("method"), r.URL.Query().Get("url"), string(body))
	})
	// The same `n` times, `at_once` at a time, with each `@` in the URL replaced by a number. Counts the statuses.
	handle("/many", func(r *http.Request) any {
		body, _ := io.ReadAll(r.Body)
		q, statuses, example, next := r.URL.Query(), map[string]int{}, map[string]string{}, number(r, "from")
		end := next + number(r, "n")
		var group sync.WaitGroup
		for range max(1, number(r, "at_once")) {
			group.Go(func() {
				for {
					mu.Lock()
					i := next
					next++
					mu.Unlock()
					if i >= end {
						return
					}
					for _, method := range strings.Split(q.Get("method"), ",") {
						answer := do(method, strings.ReplaceAll(q.Get("url"), "@", strconv.Itoa(i)), string(body))
						mu.Lock()
						statuses[answer[:3]]++
						if answer[0] != '2' {
							example[answer[:3]] = answer
						}
						mu.Unlock()
					}
				}
			})
		}
		group.Wait()
		return fmt.Sprint(statuses, example)
	})
	handle("/timer", func(r *http.Request) any {
		ns, _ := strconv.ParseInt(r.URL.Query().Get("ns"), 10, 64)
		time.AfterFunc(time.Duration(ns), func() { rings++ })
		return "set"
	})
	// Takes `mb` more of memory, and writes one byte in every `every`.
	handle("/grow", func(r *http.Request) any {
		block := make([]byte, number(r, "mb")<<20)
		for i := 0; number(r, "every") > 0 && i < len(block); i += number(r, "every") {
			block[i] = byte(len(hoard) + 1)
		}
		hoard = append(hoard, block)
		return len(hoard)
	})
	handle("/hoard", func(r *http.Request) any {
		sum := 0
		for _, block := range hoard {
			for i := 0; i < len(block); i += number(r, "every") {
				sum += int(block[i])
			}
		}
		return sum
	})
	// Writes `n` files of `bytes` each, with `@` in the path replaced by a number.
	handle("/write", func(r *http.Request) any {
		data := make([]byte, number(r, "bytes"))
		for i := number(r, "from"); i < number(r, "from")+max(1, number(r, "n")); i++ {
			count++
			if err := os.WriteFile(strings.ReplaceAll(r.URL.Query().Get("path"), "@", strconv.Itoa(i)), noise(data, count), 0o644); err != nil {
				return fmt.Sprint(i, " ", err)
			}
		}
		return "ok"
	})
	handle("/churn", func(r *http.Request) any {
		data, files, end := make([]byte, 1<<20), number(r, "mb"), time.Now().Add(time.Duration(number(r, "s"))*time.Second)
		go func() {
			for i := 0; time.Now().Before(end); i++ {
				binary.LittleEndian.PutUint64(data, uint64(i))
				if i%files == 0 {
					noise(data, uint64(i))
				}
				os.WriteFile(fmt.Sprint("/workspace/churn", i%files), data, 0o644)
			}
		}()
		return "begun"
	})
	handle("/sum", func(r *http.Request) any {
		file, err := os.Open(r.URL.Query().Get("path"))
		if err != nil {
			return err
		}
		defer file.Close()
		sum := crc32.NewIEEE()
		n, err := io.Copy(sum, file)
		return fmt.Sprintf("%d:%x %v", n, sum.Sum32(), err)
	})
	handle("/truncate", func(r *http.Request) any {
		file, err := os.OpenFile(r.URL.Query().Get("path"), os.O_CREATE|os.O_RDWR, 0o644)
		if err != nil {
			return err
		}
		defer file.Close()
		size, _ := strconv.ParseInt(r.URL.Query().Get("bytes"), 10, 64)
		if err := file.Truncate(size); err != nil {
			return err
		}
		_, err = file.WriteAt([]byte("end"), size-3)
		return err
	})
	handle("/mkdir", func(r *http.Request) any { return os.MkdirAll(r.URL.Query().Get("path"), 0o755) })
	handle("/rename", func(r *http.Request) any { return os.Rename(r.URL.Query().Get("from"), r.URL.Query().Get("to")) })
	handle("/remove", func(r *http.Request) any { return os.RemoveAll(r.URL.Query().Get("path")) })
	handle("/ls", func(r *http.Request) any {
		files, err := os.ReadDir(r.URL.Query().Get("path"))
		return fmt.Sprint(len(files), " ", err)
	})
	handle("/exit", func(r *http.Request) any { go os.Exit(number(r, "code")); return "bye" })
	http.HandleFunc("/.driftwood/state", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Driftwood-State", "1")
		if r.Method == http.MethodGet {
			w.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, count), rings))
			w.Write(padding)
			return
		}
		state := make([]byte, r.ContentLength)
		io.ReadFull(r.Body, state)
		count, rings, padding = binary.LittleEndian.Uint64(state), binary.LittleEndian.Uint64(state[8:]), state[16:]
	})
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
