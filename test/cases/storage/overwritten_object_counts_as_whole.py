#!/usr/bin/env python3
"""A member must notice and repair an evicted segment whose object was overwritten with one changed bit. The control writes the same bytes.
Run it under .ci/with-s3."""
from storage_helpers import *

url = os.environ.get("BULWARK_TEST_S3_URL")
require_condition(url, "BULWARK_TEST_S3_URL is not set; run the case under .ci/with-s3")
ENVIRONMENT.update({name: os.environ[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")})
create_history(2085000, 10)
council_id = json.loads(read_text(COUNCIL_DIRECTORY + "/council.json"))["council_id"]
object_url = f"{url}/{council_id}/{os.path.basename(list_segment_files(0)[0])}"


def request_object(*arguments: str) -> bytes:
    return subprocess.run(["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                           "--user", f"{ENVIRONMENT['AWS_ACCESS_KEY_ID']}:{ENVIRONMENT['AWS_SECRET_ACCESS_KEY']}", *arguments, object_url], check=True, capture_output=True).stdout


write_text(directories[0] + "/archive.json", json.dumps({"url": url, "retention_days": 1}))
start_member(*range(4))
require_condition(wait_until(lambda: list_segment_files(0, "index"), 150), "no segment is evicted after 150 s")
time.sleep(30)  # the first scrub follows the eviction
data = bytearray(request_object())
data[len(data) // 2] ^= not IS_CONTROL
with open(WORK_DIRECTORY + "/object", "wb") as file:
    file.write(data)
request_object("--upload-file", file.name)
is_reported = wait_until(lambda: "log segment is damaged" in read_text("member-0.log"), 60)
check_condition(bool(is_reported) != IS_CONTROL, "member 0 reports damage within 60 s exactly if a bit has changed")
if is_reported:
    check_condition(wait_until(lambda: read_text("member-0.log").count("evicted a log segment") > len(list_segment_files(0, "index")) > 0, 150)
                    and request_object() != data, "the object is replaced and the segment evicted again within 150 s")
print(*[line[:300] for line in read_text("member-0.log").splitlines()][-8:], sep="\n")
exit_with_result()
