# The PAM recipe refused logins without recording why

Found by a model that tested the commands. A CRLF or a trailing space in `/etc/bulwark/resource` locked everyone out, with no message anywhere.

**Cause.** The file was used byte for byte, and `pam_exec` discards standard error.

**Fix.** `bulwark-pam` trims the resource, and copies its errors and warnings to syslog.

**Test.** `TestScriptTrimsResourceAndLogsErrors` in `test/enforcement`.
