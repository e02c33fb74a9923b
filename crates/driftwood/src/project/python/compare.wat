;; The C library compares a byte at a time, which takes forty times as long as on Linux. This passes over what is
;; equal in larger steps. patch.rs says how it is applied.
(module
  (memory 0)

  (func (export "memcmp") (param $one i32) (param $other i32) (param $left i32) (result i32)
    (local $difference i32)
    (block $long
      (loop $next
        (br_if $long (i32.lt_u (local.get $left) (i32.const 32)))
        (br_if $long (v128.any_true (v128.or
          (v128.xor (v128.load (local.get $one)) (v128.load (local.get $other)))
          (v128.xor (v128.load offset=16 (local.get $one)) (v128.load offset=16 (local.get $other))))))
        (local.set $one (i32.add (local.get $one) (i32.const 32)))
        (local.set $other (i32.add (local.get $other) (i32.const 32)))
        (local.set $left (i32.sub (local.get $left) (i32.const 32)))
        (br $next)))
    (block $done
      (loop $next
        (br_if $done (i32.eqz (local.get $left)))
        (br_if $done (local.tee $difference (i32.sub (i32.load8_u (local.get $one)) (i32.load8_u (local.get $other)))))
        (local.set $one (i32.add (local.get $one) (i32.const 1)))
        (local.set $other (i32.add (local.get $other) (i32.const 1)))
        (local.set $left (i32.sub (local.get $left) (i32.const 1)))
        (br $next)))
    (local.get $difference)))
