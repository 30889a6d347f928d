#!/usr/bin/env python3
"""A dry run must refuse a forbid that compares a boolean attribute with a string. It accepts `[resource.critical].contains("true")`.
The control uses containsAny."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors"))
from connectors_helpers import *

start_council()
for literal, expected_code in (("true", 5), ('"true"', 1)):
    condition = f"[resource.critical].containsAny([{literal}])" if IS_CONTROL else f"[resource.critical].contains({literal})"
    write_text("next.cedar", 'permit (principal, action == Action::"breaker.open", resource);\n'
               f'forbid (principal, action == Action::"breaker.open", resource) when {{ resource has critical && {condition} }};')
    result = run_bulwark("governance", "set-policy", "next.cedar", "--dry-run", key="admin-0")
    check_result(result.returncode == expected_code, f"{condition}: exit {result.returncode}, expected {expected_code}")
exit_with_result()
