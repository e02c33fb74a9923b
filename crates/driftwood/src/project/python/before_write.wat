;; In front of `file_get_write_stream`: drops a file's streams if it has one for reading. With `O_APPEND` it also
;; moves to the end, as that is where the bytes go.
(module
  (import "libc" "file_close_streams" (func $file_close_streams (param i32)))
  (import "libc" "file_seek" (func $file_seek (param i32 i64 i32) (result i64)))
  (memory 0)
  (func (param $file i32) (param $out i32)
    (if (i32.load offset=20 (local.get $file))
      (then (call $file_close_streams (local.get $file))))
    ;; O_WRONLY | O_APPEND
    (if (i32.eq (i32.and (i32.load offset=16 (local.get $file)) (i32.const 0x1000_0001)) (i32.const 0x1000_0001))
      (then (drop (call $file_seek (local.get $file) (i64.const 0) (i32.const 2)))))))  ;; SEEK_END
