#!/usr/bin/env python3
"""put-members must refuse to replace the only member that has a segment on its disk. As a control, it replaces another one.
Run it under .ci/with-s3."""
from storage_helpers import *

url = os.environ.get("BULWARK_TEST_S3_URL")
require_condition(url, "BULWARK_TEST_S3_URL is not set; run the case under .ci/with-s3")
ENVIRONMENT.update({name: os.environ[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")})
create_history(2085000, 10)


def propose_replacement(member_id: int) -> subprocess.CompletedProcess:
    descriptor_path = generate_member(f"replacement-{member_id}", member_id, member_id + 4, "east")
    return run_bulwark("governance", "put-members", descriptor_path, key="admin-0")


for member_id in range(3):
    write_text(directories[member_id] + "/archive.json", json.dumps({"url": url, "retention_days": 1}))
start_member(*range(4))
require_condition(wait_until(lambda: all(list_segment_files(member_id, "index") for member_id in range(3)), 300), "no segment is evicted after 300 s")
require_condition(wait_until_ready(timeout=90), "the members are not ready after 90 s")
result = propose_replacement(3)
check_condition(result.returncode == 1 and "only in an archive" in result.stderr, f"the replacement of member 3 is refused; exit {result.returncode}: {result.stderr}")
result = propose_replacement(2)
check_condition(result.returncode == 5, f"the replacement of member 2 is proposed; exit {result.returncode}: {result.stderr}")
exit_with_result()
