;; In front of `file_seek`: hides `O_APPEND` from it, with which it would first move to the end.
(module
  (import "libc" "file_seek" (func $file_seek (param i32 i64 i32) (result i64)))
  (memory 0)
  (func (param $file i32) (param $offset i64) (param $whence i32) (local $flags i32)
    (if (i32.and (local.tee $flags (i32.load offset=16 (local.get $file))) (i32.const 1))
      (then
        (i32.store offset=16 (local.get $file) (i32.xor (local.get $flags) (i32.const 1)))
        (call $file_seek (local.get $file) (local.get $offset) (local.get $whence))
        (i32.store offset=16 (local.get $file) (local.get $flags))
        (return)))))
