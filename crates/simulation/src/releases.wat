;; Serves one user at a time. The path of a request is a note of eight letters.
;; It adds the note to its list, and answers with the count of its arguments and the list.
;; A note that begins with R only reads the list.
;; With three arguments a note that begins with X is fatal, and with four it drops the state that it is given.
(module
  (import "driftwood" "listen" (func $listen (param i32) (result i32)))
  (import "wasi_snapshot_preview1" "args_sizes_get" (func $args (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_close" (func $close (param i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 128) "HTTP/1.1 200 OK\r\nDriftwood-State: 1\r\n\r\n")
  ;; The count of arguments follows at 8233, and the list at 8241.
  (data (i32.const 8192) "HTTP/1.1 200 OK\r\nContent-Length: 4096\r\n\r\n")

  (func $iovec (param $at i32) (param $length i32) (result i32)
    (i32.store (i32.const 0) (local.get $at))
    (i32.store (i32.const 4) (local.get $length))
    (i32.const 0))

  (func $write (param $fd i32) (param $at i32) (param $length i32)
    (drop (call $fd_write (local.get $fd)
      (call $iovec (local.get $at) (local.get $length)) (i32.const 1) (i32.const 8))))

  (func $add (param $note i64) (local $end i32)
    (local.set $end (i32.const 8233))
    (loop $next
      (local.set $end (i32.add (local.get $end) (i32.const 8)))
      (br_if $next (i32.load8_u (local.get $end))))
    (i64.store (local.get $end) (local.get $note)))

  (func $serve (param $user i32) (local $length i32) (local $kind i32) (local $release i32)
    (br_if 0 (call $fd_read (local.get $user)
      (call $iovec (i32.const 1024) (i32.const 6144)) (i32.const 1) (i32.const 8)))
    (local.set $length (i32.load (i32.const 8)))
    (br_if 0 (i32.lt_u (local.get $length) (i32.const 13)))
    (local.set $kind (i32.load8_u (i32.const 1029)))
    (local.set $release (i32.load (i32.const 24)))
    ;; The state is the list, and so the last 4088 bytes of a PUT.
    (if (i32.eq (local.get $kind) (i32.const 46)) (then
      (call $write (local.get $user) (i32.const 128) (i32.const 39))
      (if (i32.eq (i32.load8_u (i32.const 1024)) (i32.const 71))
        (then (call $write (local.get $user) (i32.const 8241) (i32.const 4088)))
        (else (if (i32.ne (local.get $release) (i32.const 4)) (then
          (memory.copy (i32.const 8241)
            (i32.sub (local.get $length) (i32.const 3064)) (i32.const 4088))))))
      (return)))
    (if (i32.ne (local.get $kind) (i32.const 82)) (then (call $add (i64.load (i32.const 1029)))))
    (if (i32.and (i32.eq (local.get $kind) (i32.const 88)) (i32.eq (local.get $release) (i32.const 3)))
      (then unreachable))
    (call $write (local.get $user) (i32.const 8192) (i32.const 4137)))

  (func (export "_start") (local $listener i32) (local $user i32)
    (drop (call $args (i32.const 24) (i32.const 28)))
    (i32.store8 (i32.const 8233) (i32.add (i32.const 48) (i32.load (i32.const 24))))
    (drop (call $listen (i32.const 16)))
    (local.set $listener (i32.load (i32.const 16)))
    (loop $next
      (br_if $next (call $accept (local.get $listener) (i32.const 0) (i32.const 16)))
      (local.set $user (i32.load (i32.const 16)))
      (call $serve (local.get $user))
      (drop (call $close (local.get $user)))
      (br $next))))
