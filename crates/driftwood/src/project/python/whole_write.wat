;; In front of `write`: goes on, 64 KiB at a time, until all is written or a piece falls short.
(module
  (import "libc" "write" (func $write (param i32 i32 i32) (result i32)))
  (func (param $descriptor i32) (param $bytes i32) (param $count i32)
    (local $done i32) (local $left i32) (local $moved i32)
    (if (i32.gt_u (local.get $count) (i32.const 65536))
      (then
        (loop $pieces
          (local.set $left (i32.sub (local.get $count) (local.get $done)))
          (local.set $moved
            (call $write (local.get $descriptor) (i32.add (local.get $bytes) (local.get $done))
              (select (local.get $left) (i32.const 65536) (i32.lt_u (local.get $left) (i32.const 65536)))))
          (if (i32.lt_s (local.get $moved) (i32.const 0))
            (then (return (select (local.get $done) (i32.const -1) (local.get $done)))))
          (local.set $done (i32.add (local.get $done) (local.get $moved)))
          (br_if $pieces
            (i32.and (i32.eq (local.get $moved) (i32.const 65536)) (i32.lt_u (local.get $done) (local.get $count)))))
        (return (local.get $done))))))
