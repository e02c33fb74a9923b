;; Fills 16 MiB with noise before its first host call, so that every checkpoint has all of it. It then leaves that
;; alone until a user comes, whom it answers only if every byte is as it was. It never blocks meanwhile: an idle program
;; is inherited as a sleeper, whose layers may be read before anything wakes it.

(module
  (import "driftwood" "listen" (func $listen (param i32) (result i32)))
  (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_fdstat_set_flags" (func $set_flags (param i32 i32) (result i32)))
  (memory (export "memory") 1)
  ;; Where the answer is, and where the request goes.
  (data (i32.const 0) "\40\00\00\00\26\00\00\00" "\00\04\00\00\00\04\00\00")
  (data (i32.const 64) "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

  (func $sweep (param $fills i32) (local $at i32) (local $noise i64)
    (loop $next
      (local.set $noise (i64.add (i64.const 1)
        (i64.mul (i64.rotl (local.get $noise) (i64.const 29)) (i64.const 6364136223846793005))))
      (if (local.get $fills) (then (i64.store offset=65536 (local.get $at) (local.get $noise))))
      (if (i64.ne (i64.load offset=65536 (local.get $at)) (local.get $noise)) (then unreachable))
      (local.set $at (i32.add (local.get $at) (i32.const 8)))
      (br_if $next (i32.lt_u (local.get $at) (i32.const 0x100_0000)))))

  (func $spin_until_a_user_comes (local $turns i32)
    (drop (call $set_flags (i32.load (i32.const 16)) (i32.const 4)))
    (loop $next
      (local.set $turns (i32.add (local.get $turns) (i32.const 1)))
      (br_if $next (i32.and (local.get $turns) (i32.const 0x3f_ffff)))
      (br_if $next (call $accept (i32.load (i32.const 16)) (i32.const 0) (i32.const 20)))))

  (func (export "_start")
    ;; Only memory that has been grown is paged in.
    (drop (memory.grow (i32.const 256)))
    (call $sweep (i32.const 1))
    (drop (call $listen (i32.const 16)))
    (loop $next
      (call $spin_until_a_user_comes)
      (drop (call $read (i32.load (i32.const 20)) (i32.const 8) (i32.const 1) (i32.const 24)))
      (call $sweep (i32.const 0))
      (drop (call $write (i32.load (i32.const 20)) (i32.const 0) (i32.const 1) (i32.const 24)))
      (br $next))))
