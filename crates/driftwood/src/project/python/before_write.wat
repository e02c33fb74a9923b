;; In front of `file_get_write_stream`: drops a file's streams if it has one for reading.
(module
  (import "libc" "file_close_streams" (func $file_close_streams (param i32)))
  (memory 0)
  (func (param $file i32) (param $out i32)
    (if (i32.load offset=20 (local.get $file))
      (then (call $file_close_streams (local.get $file))))))
