# An interrupted upload stayed in the embedded store for ever

**How it showed.** An executor was killed while it wrote a layer of 100 MB to the embedded store. The half-written file was still there after `rm`.

**Cause.** The backend writes `KEY#N` and renames it. It hides such files from listings, and every deletion goes by a listing.

**Fix.** The listing for deletion shows such a file under its object's key, and deleting the key deletes the file (`crates/checkpoint/src/unfinished.rs`). So the controller's usual rules decide, and an upload
that is still wanted is never touched.

**Test.** `an_interrupted_upload_to_a_file_is_deleted_under_its_objects_key`.

**Cost.** With the embedded store, a deletion reads its directories twice more. Not measured.
