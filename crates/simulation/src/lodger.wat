;; A guest of 1 MiB that answers one request at a time.
;; If its environment begins with an A, it sets an alarm for every full minute, and calls a server whenever that rings.
(module
  (import "driftwood" "listen" (func $listen (param i32) (result i32)))
  (import "driftwood" "connect" (func $connect (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_close" (func $close (param i32) (result i32)))
  (import "wasi_snapshot_preview1" "environ_get" (func $environ (param i32 i32) (result i32)))

  ;; 0 an iovec, 8 a call's result, 1024 what has been read
  (memory (export "memory") 16)
  (data (i32.const 32) "outside:88self.driftwood:80")
  (data (i32.const 128) "PUT /alarms/a HTTP/1.1\r\nContent-Length: 33\r\n\r\n{\"cron\":\"0 * * * * *\",\"path\":\"/\"}")
  (data (i32.const 256) "POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n")
  (data (i32.const 384) "HTTP/1.1 204 No Content\r\n\r\n")

  (func $write (param $fd i32) (param $at i32) (param $length i32)
    (i32.store (i32.const 0) (local.get $at))
    (i32.store (i32.const 4) (local.get $length))
    (drop (call $fd_write (local.get $fd) (i32.const 0) (i32.const 1) (i32.const 8))))

  (func $read (param $fd i32)
    (i32.store (i32.const 0) (i32.const 1024))
    (i32.store (i32.const 4) (i32.const 4096))
    (drop (call $fd_read (local.get $fd) (i32.const 0) (i32.const 1) (i32.const 8))))

  (func $ask (param $address i32) (param $address_length i32) (param $at i32) (param $length i32) (local $fd i32)
    (if (call $connect (local.get $address) (local.get $address_length) (i32.const 8)) (then unreachable))
    (local.set $fd (i32.load (i32.const 8)))
    (call $write (local.get $fd) (local.get $at) (local.get $length))
    (call $read (local.get $fd))
    (drop (call $close (local.get $fd))))

  (func (export "_start") (local $listener i32) (local $has_alarm i32) (local $fd i32)
    (if (call $listen (i32.const 8)) (then unreachable))
    (local.set $listener (i32.load (i32.const 8)))
    (drop (call $environ (i32.const 512) (i32.const 1024)))
    (local.set $has_alarm (i32.eq (i32.load8_u (i32.const 1024)) (i32.const 65)))
    (if (local.get $has_alarm) (then (call $ask (i32.const 42) (i32.const 17) (i32.const 128) (i32.const 79))))
    (loop $next
      (if (call $accept (local.get $listener) (i32.const 0) (i32.const 8)) (then unreachable))
      (local.set $fd (i32.load (i32.const 8)))
      (call $read (local.get $fd))
      (if (local.get $has_alarm) (then (call $ask (i32.const 32) (i32.const 10) (i32.const 256) (i32.const 38))))
      (call $write (local.get $fd) (i32.const 384) (i32.const 27))
      (drop (call $close (local.get $fd)))
      (br $next))))
