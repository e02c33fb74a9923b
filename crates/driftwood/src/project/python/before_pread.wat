;; In front of `pread`: fails unless the descriptor has a position, and can be read.
(module
  (import "libc" "__lseek" (func $__lseek (param i32 i64 i32) (result i64)))
  (import "libc" "read" (func $read (param i32 i32 i32) (result i32)))
  (func (param $descriptor i32) (param $bytes i32) (param $count i32) (param $offset i64)
    (if (i64.lt_s (call $__lseek (local.get $descriptor) (i64.const 0) (i32.const 1)) (i64.const 0))  ;; SEEK_CUR
      (then (return (i32.const -1))))
    (if (i32.lt_s (call $read (local.get $descriptor) (local.get $bytes) (i32.const 0)) (i32.const 0))
      (then (return (i32.const -1))))))
