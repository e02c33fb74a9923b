;; In front of `pread`: fails unless the descriptor has a position, and can be read. It then goes on as
;; whole_read.wat does.
(module
  (import "libc" "__lseek" (func $__lseek (param i32 i64 i32) (result i64)))
  (import "libc" "pread" (func $pread (param i32 i32 i32 i64) (result i32)))
  (import "libc" "read" (func $read (param i32 i32 i32) (result i32)))
  (func (param $descriptor i32) (param $bytes i32) (param $count i32) (param $offset i64)
    (local $done i32) (local $left i32) (local $moved i32)
    (if (i64.lt_s (call $__lseek (local.get $descriptor) (i64.const 0) (i32.const 1)) (i64.const 0))  ;; SEEK_CUR
      (then (return (i32.const -1))))
    (if (i32.lt_s (call $read (local.get $descriptor) (local.get $bytes) (i32.const 0)) (i32.const 0))
      (then (return (i32.const -1))))
    (if (i32.gt_u (local.get $count) (i32.const 65536))
      (then
        (loop $pieces
          (local.set $left (i32.sub (local.get $count) (local.get $done)))
          (local.set $moved
            (call $pread (local.get $descriptor) (i32.add (local.get $bytes) (local.get $done))
              (select (local.get $left) (i32.const 65536) (i32.lt_u (local.get $left) (i32.const 65536)))
              (i64.add (local.get $offset) (i64.extend_i32_u (local.get $done)))))
          (if (i32.lt_s (local.get $moved) (i32.const 0))
            (then (return (select (local.get $done) (i32.const -1) (local.get $done)))))
          (local.set $done (i32.add (local.get $done) (local.get $moved)))
          (br_if $pieces
            (i32.and (i32.eq (local.get $moved) (i32.const 65536)) (i32.lt_u (local.get $done) (local.get $count)))))
        (return (local.get $done))))))
