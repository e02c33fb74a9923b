;; Serves one user at a time. The path of a request is a note of eight letters.
;; It adds the note to its list, posts it to a server, and answers with the list.
;; A note that begins with R only reads the list, and one with X is fatal once it has been posted.
(module
  (import "driftwood" "listen" (func $listen (param i32) (result i32)))
  (import "driftwood" "connect" (func $connect (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_close" (func $close (param i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 64) "outside:86")
  ;; The note follows, at 166.
  (data (i32.const 128) "POST / HTTP/1.1\r\nContent-Length: 8\r\n\r\n")
  ;; The list follows, at 4137.
  (data (i32.const 4096) "HTTP/1.1 200 OK\r\nContent-Length: 4096\r\n\r\n")
  (global $end (mut i32) (i32.const 4137))

  (func $iovec (param $at i32) (param $length i32) (result i32)
    (i32.store (i32.const 0) (local.get $at))
    (i32.store (i32.const 4) (local.get $length))
    (i32.const 0))

  ;; Returns how many bytes it has read to 1024, or 0 after an error.
  (func $read (param $fd i32) (result i32)
    (select (i32.const 0)
      (block (result i32)
        (local.set $fd (call $fd_read (local.get $fd)
          (call $iovec (i32.const 1024) (i32.const 2048)) (i32.const 1) (i32.const 8)))
        (i32.load (i32.const 8)))
      (local.get $fd)))

  (func $write (param $fd i32) (param $at i32) (param $length i32)
    (drop (call $fd_write (local.get $fd)
      (call $iovec (local.get $at) (local.get $length)) (i32.const 1) (i32.const 8))))

  (func $post (param $note i64) (local $server i32)
    (br_if 0 (call $connect (i32.const 64) (i32.const 10) (i32.const 16)))
    (local.set $server (i32.load (i32.const 16)))
    (i64.store (i32.const 166) (local.get $note))
    (call $write (local.get $server) (i32.const 128) (i32.const 46))
    (drop (call $read (local.get $server)))
    (drop (call $close (local.get $server))))

  (func $serve (param $user i32) (local $note i64) (local $kind i32)
    (br_if 0 (i32.lt_u (call $read (local.get $user)) (i32.const 13)))
    (local.set $note (i64.load (i32.const 1029)))
    (local.set $kind (i32.load8_u (i32.const 1029)))
    (if (i32.ne (local.get $kind) (i32.const 82)) (then
      (i64.store (global.get $end) (local.get $note))
      (global.set $end (i32.add (global.get $end) (i32.const 8)))
      (call $post (local.get $note))))
    (if (i32.eq (local.get $kind) (i32.const 88)) (then unreachable))
    (call $write (local.get $user) (i32.const 4096) (i32.const 4137)))

  (func (export "_start") (local $listener i32) (local $user i32)
    (drop (call $listen (i32.const 16)))
    (local.set $listener (i32.load (i32.const 16)))
    (loop $next
      (br_if $next (call $accept (local.get $listener) (i32.const 0) (i32.const 16)))
      (local.set $user (i32.load (i32.const 16)))
      (call $serve (local.get $user))
      (drop (call $close (local.get $user)))
      (br $next))))
