# A metadata node went on showing its old certificate

**How it showed.** `every_role_shows_its_renewed_certificate_without_a_restart` failed in CI, and then in 3 runs of 30 under load. In those three, a metadata
node's election port still showed the old certificate after two minutes. Once that had expired, the node could have joined no election.

**Cause.** ZooKeeper watches the certificate and the authorities with a thread each, and either thread loads both files. A renewal writes both. From reading,
the thread that saw the first file change can read the old certificate, and yet finish last. Neither thread notices a folder that is replaced whole.

**Fix.** `QuorumCertificates` compares the files with what it last loaded whenever a connection is made, under one lock. ZooKeeper's watchers are off;
its client port already read the files for each connection.

**Test.** `a_metadata_node_shows_the_certificate_of_a_folder_that_was_replaced_whole`, which fails every time without the fix, and the test above.

**Cost.** Two small reads for each connection between metadata nodes.
