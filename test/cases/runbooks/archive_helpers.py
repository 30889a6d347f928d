"""A loopback archive that holds the sealed segments of a generated log."""
from runbooks_harness import *
from s3_mock import S3Handler, start_s3_mock

import mmap

ENVIRONMENT.update(AWS_ACCESS_KEY_ID="dummy-access-key", AWS_SECRET_ACCESS_KEY="dummy-secret-key")


def start_archive(member_ids):
    """Stores the segments of member 0 in a mock, and gives member_ids that archive with a retention of one day."""
    S3Handler.disable_nagle_algorithm = True
    url, council_id = start_s3_mock(), json.loads(read_text(COUNCIL_DIRECTORY + "/council.json"))["council_id"]
    for path in list_segment_files(0):
        with open(path, "rb") as file:
            S3Handler.versions[f"{council_id}/{os.path.basename(path)}"] = [memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))]
    for member_id in member_ids:
        write_text(directories[member_id] + "/archive.json", json.dumps({"url": url, "retention_days": 1}))


def fail_archive_reads(status, code):
    S3Handler.do_GET = lambda handler: handler.send_body(status, f"<Error><Code>{code}</Code></Error>".encode())
