#!/usr/bin/env python3
"""A member gets SIGTERM while 100 connections poll /log/checkpoint. Each response with status 200 must hold a checkpoint. Some are empty.
CONTROL=1 stops the member only after the readers."""
import os, sys

sys.path.append(os.path.dirname(os.path.abspath(__file__)) + "/../promises")
from promises_helpers import *

context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
body_sizes = []


def poll_checkpoint(deadline):
    connection = http.client.HTTPSConnection("127.0.0.1", BASE_PORT + 3 * 3 + 1, timeout=10, context=context)
    try:
        while time.monotonic() < deadline:
            connection.request("GET", "/log/checkpoint")
            response = connection.getresponse()
            body = response.read()
            if response.status == 200:
                body_sizes.append(len(body))
    except (OSError, http.client.HTTPException):
        pass  # a transport error is a correct result
    connection.close()


start_council()
for _ in range(8):
    readers = [threading.Thread(target=poll_checkpoint, args=(time.monotonic() + 3.5,)) for _ in range(100)]
    for reader in readers:
        reader.start()
    time.sleep(2.5)
    if not IS_CONTROL:
        members[3].terminate()
    for reader in readers:
        reader.join()
    stop_process(members[3])
    if 0 in body_sizes:
        break
    start_members([3])
require_condition(any(body_sizes), "no response held a checkpoint")
check_promise(0 not in body_sizes, f"{body_sizes.count(0)} of {len(body_sizes)} complete responses with status 200 are empty, expected 0")
exit_with_result()
