# `--out` made a certificate readable by all users, and could leave a linked file half written

A model that tested the clients got mode 0644 under `umask 077`, and over a file from `mktemp`. The command used the writer of public files, and wrote
through a symbolic link in place.

`disk.WriteOutputFile` applies the umask to a new file and replaces a link's target atomically. A replaced file keeps its mode and, as far as the process may
set them, its owner and group; so do `council.json` and cursors. Devices, descriptors such as `/dev/stdout`, and a link's target in a directory
that cannot be written are still written in place, since they cannot be replaced.

Tests: `TestOutputFileIsReplacedAtomicallyAndKeepsItsMode`, `TestUmaskAppliesToNewOutputFileAndPublicFileKeepsItsMode`.
