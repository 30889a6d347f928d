#!/usr/bin/env python3
"""A gRPC call declares gzip, which members do not accept. Expected: UNIMPLEMENTED with valid headers. Actual: the response has an empty
grpc-encoding, for which grpcio resets the stream. CONTROL=1 declares identity. It needs curl with HTTP/2."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "failover"))
from failover_helpers import *

start_council()
address = run_json("council", "show")["members"][0]["api_address"]
response = subprocess.run(["curl", "--silent", "--insecure", "--noproxy", "*", "--http2", "--dump-header", "-", "--output", os.devnull, "--data-binary", "@-",
                           "-H", "Content-Type: application/grpc", "-H", "TE: trailers", "-H", "grpc-encoding: " + ("identity" if IS_CONTROL else "gzip"),
                           f"https://{address}/bulwark.v1.CouncilService/GetCouncil"], input=bytes(5), capture_output=True)
headers = {name: value.strip() for name, _, value in (line.partition(":") for line in response.stdout.decode().splitlines())}
require_condition("grpc-status" in headers, f"the response has no grpc-status: {headers}")
check_result(headers.get("grpc-encoding") != "", f"grpc-encoding is {headers.get('grpc-encoding')!r} with grpc-status {headers['grpc-status']}, expected none or an encoding")
exit_with_result()
