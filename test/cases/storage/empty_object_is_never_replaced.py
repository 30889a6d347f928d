#!/usr/bin/env python3
"""Members that hold a segment must replace its archived object if that has 0 bytes. In the control it has 1 byte.
Under .ci/with-s3 it uses that server, and otherwise a mock."""
from storage_helpers import *

serve_request = S3Handler.do_GET


def refuse_empty_range(handler: S3Handler) -> None:
    if S3Handler.versions.get(handler.parse_target()[0], [None])[-1] == b"":
        return handler.send_body(416, b"<Error><Code>InvalidRange</Code><Message>The requested range is not satisfiable</Message></Error>")
    serve_request(handler)


create_history(2085000, 10)
if url := os.environ.get("BULWARK_TEST_S3_URL"):
    ENVIRONMENT.update({name: os.environ[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")})
else:
    S3Handler.do_GET, url = refuse_empty_range, start_s3_mock()
council_id = json.loads(read_text(COUNCIL_DIRECTORY + "/council.json"))["council_id"]
subprocess.run(["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                "--user", f"{ENVIRONMENT['AWS_ACCESS_KEY_ID']}:{ENVIRONMENT['AWS_SECRET_ACCESS_KEY']}", "--upload-file", write_text("object", "B" if IS_CONTROL else ""),
                f"{url}/{council_id}/{os.path.basename(list_segment_files(0)[0])}"], check=True)
write_text(directories[0] + "/archive.json", json.dumps({"url": url, "retention_days": 1}))
start_member(*range(4))
require_condition(wait_until_ready(timeout=90), "the members are not ready after 90 s")
result = run_audit("search", "--archive", url, "--to", 5)
check_condition(result.returncode == 0, f"an audit reads the damaged segment from the members; exit {result.returncode}: {result.stderr[-200:]!r}")
check_condition(wait_until(lambda: list_segment_files(0, "index"), 150), "the object is replaced and the segment evicted within 150 s")
print(*[line[:450] for line in read_text("member-0.log").splitlines()][-2:], sep="\n")
exit_with_result()
