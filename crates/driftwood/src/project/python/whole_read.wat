;; In front of `read`: goes on, 64 KiB at a time, until there is enough or the file ends. What has no position is no
;; file, and might block.
(module
  (import "libc" "__lseek" (func $__lseek (param i32 i64 i32) (result i64)))
  (import "libc" "read" (func $read (param i32 i32 i32) (result i32)))
  (func (param $descriptor i32) (param $bytes i32) (param $count i32)
    (local $done i32) (local $left i32) (local $moved i32)
    (if (if (result i32) (i32.gt_u (local.get $count) (i32.const 65536))
          (then (i64.ge_s (call $__lseek (local.get $descriptor) (i64.const 0) (i32.const 1)) (i64.const 0)))  ;; SEEK_CUR
          (else (i32.const 0)))
      (then
        (loop $pieces
          (local.set $left (i32.sub (local.get $count) (local.get $done)))
          (local.set $moved
            (call $read (local.get $descriptor) (i32.add (local.get $bytes) (local.get $done))
              (select (local.get $left) (i32.const 65536) (i32.lt_u (local.get $left) (i32.const 65536)))))
          (if (i32.lt_s (local.get $moved) (i32.const 0))
            (then (return (select (local.get $done) (i32.const -1) (local.get $done)))))
          (local.set $done (i32.add (local.get $done) (local.get $moved)))
          (br_if $pieces
            (i32.and (i32.eq (local.get $moved) (i32.const 65536)) (i32.lt_u (local.get $done) (local.get $count)))))
        (return (local.get $done))))))
