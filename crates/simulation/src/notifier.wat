;; A parent that writes numbered requests to its child and to a server, closes each at once, and exits.
;; With an argument it is that child, and tells another server each number that it is given.
;;
;; A body is two letters, which hold five bits of the number each, and a dollar sign.
(module
  (import "driftwood" "listen" (func $listen (param i32) (result i32)))
  (import "driftwood" "connect" (func $connect (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_close" (func $fd_close (param i32) (result i32)))
  (import "wasi_snapshot_preview1" "args_sizes_get" (func $args (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))

  ;; 0 an iovec, 8 a call's result, 512 a subscription, 576 an event, 1024 what has been read
  (memory (export "memory") 1)
  (data (i32.const 32) "outside:84outside:85child.app.driftwood:80")
  (data (i32.const 128) "POST /kid/ HTTP/1.1\r\ncontent-length: 3\r\n\r\n@@$")
  (data (i32.const 192) "PUT /kid HTTP/1.1\r\n\r\n")
  (data (i32.const 256) "HTTP/1.1 204 No Content\r\n\r\n")

  (func $write_and_close (param $fd i32) (param $at i32) (param $length i32)
    (i32.store (i32.const 0) (local.get $at))
    (i32.store (i32.const 4) (local.get $length))
    (drop (call $fd_write (local.get $fd) (i32.const 0) (i32.const 1) (i32.const 8)))
    (drop (call $fd_close (local.get $fd))))

  (func $dial (param $address i32) (param $length i32) (result i32)
    (if (call $connect (local.get $address) (local.get $length) (i32.const 8)) (then unreachable))
    (i32.load (i32.const 8)))

  (func $notify (param $address i32) (param $length i32)
    (call $write_and_close
      (call $dial (local.get $address) (local.get $length)) (i32.const 128) (i32.const 45)))

  (func $parent (local $number i32)
    (call $write_and_close (call $dial (i32.const 52) (i32.const 22)) (i32.const 192) (i32.const 21))
    (i32.store (i32.const 528) (i32.const 1))
    (i64.store (i32.const 536) (i64.const 100_000_000))
    (loop $next
      (i32.store8 (i32.const 170) (i32.add (i32.const 64) (i32.shr_u (local.get $number) (i32.const 5))))
      (i32.store8 (i32.const 171) (i32.add (i32.const 64) (i32.and (local.get $number) (i32.const 31))))
      (call $notify (i32.const 52) (i32.const 22))
      (call $notify (i32.const 32) (i32.const 10))
      (drop (call $poll (i32.const 512) (i32.const 576) (i32.const 1) (i32.const 8)))
      (local.set $number (i32.add (local.get $number) (i32.const 1)))
      (br_if $next (i32.lt_u (local.get $number) (i32.const 100)))))

  (func $take_call (param $fd i32) (local $end i32)
    (local.set $end (i32.const 1024))
    (loop $more
      (i32.store (i32.const 0) (local.get $end))
      (i32.store (i32.const 4) (i32.const 1024))
      (if (i32.or (call $fd_read (local.get $fd) (i32.const 0) (i32.const 1) (i32.const 8))
            (i32.eqz (i32.load (i32.const 8))))
        (then (return (drop (call $fd_close (local.get $fd))))))
      (local.set $end (i32.add (local.get $end) (i32.load (i32.const 8))))
      (br_if $more (i32.ne (i32.load8_u (i32.sub (local.get $end) (i32.const 1))) (i32.const 36))))
    (i32.store16 (i32.const 170) (i32.load16_u (i32.sub (local.get $end) (i32.const 3))))
    (call $notify (i32.const 42) (i32.const 10))
    (call $write_and_close (local.get $fd) (i32.const 256) (i32.const 27)))

  (func (export "_start") (local $listener i32)
    (drop (call $args (i32.const 8) (i32.const 12)))
    (if (i32.eq (i32.load (i32.const 8)) (i32.const 1)) (then (return (call $parent))))
    (if (call $listen (i32.const 8)) (then unreachable))
    (local.set $listener (i32.load (i32.const 8)))
    (loop $next
      (if (call $accept (local.get $listener) (i32.const 0) (i32.const 8)) (then unreachable))
      (call $take_call (i32.load (i32.const 8)))
      (br $next))))
