#!/usr/bin/env python3
"""Credentials that are named but unusable must be reported, and not replaced by anonymous requests. The control has valid ones."""
from auditing_helpers import *
from s3_mock import S3Handler, start_s3_mock


def refuse_request(handler):
    is_signed.append("Authorization" in handler.headers)
    handler.send_body(403, b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")


start_test_council()
S3Handler.do_GET, url = refuse_request, start_s3_mock()
valid_file = {"AWS_SHARED_CREDENTIALS_FILE": write_text("valid", "[default]\naws_access_key_id=a\naws_secret_access_key=b\n")}
invalid_settings = ({"AWS_SHARED_CREDENTIALS_FILE": write_text("malformed", "[default\nx")}, {"AWS_SHARED_CREDENTIALS_FILE": "missing"},
                    {**valid_file, "AWS_PROFILE": "unknown"}, {"AWS_ACCESS_KEY_ID": "a"})
for variables in [valid_file] if IS_CONTROL else invalid_settings:
    is_signed = []
    result = run_audit("search", "--archive", url, **variables)
    check_condition(all(is_signed) or "credentials" in result.stderr, f"with {variables}, {is_signed.count(False)} requests are anonymous; {format_result(result)}")
exit_with_result()
