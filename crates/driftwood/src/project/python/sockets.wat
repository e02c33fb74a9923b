;; The C library makes EIO of every stream that fails, and only a connection's can. Linux says ECONNRESET, which
;; Python raises as a `ConnectionError`. patch.rs says how this is applied.
(module
  (import "stock" "__wasilibc_read" (func $read (param i32 i32 i32) (result i32)))
  (import "stock" "__wasilibc_write" (func $write (param i32 i32 i32) (result i32)))
  (import "stock" "__errno_location" (func $errno (result i32)))
  (memory 0)

  (func $as_on_linux (param $count i32) (result i32)
    (if (i32.and (i32.lt_s (local.get $count) (i32.const 0)) (i32.eq (i32.load (call $errno)) (i32.const 29)))
      (then (i32.store (call $errno) (i32.const 15))))
    (local.get $count))

  (func (export "__wasilibc_read") (param i32 i32 i32) (result i32)
    (call $as_on_linux (call $read (local.get 0) (local.get 1) (local.get 2))))
  (func (export "__wasilibc_write") (param i32 i32 i32) (result i32)
    (call $as_on_linux (call $write (local.get 0) (local.get 1) (local.get 2)))))
