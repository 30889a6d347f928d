"""Adds the control flag, `BUG:` lines and exit code 2 for set-up errors to http_mocks.py."""
from http_mocks import *

import traceback

IS_CONTROL = os.environ.get("CONTROL") == "1"


def exit_on_exception(*exception):
    traceback.print_exception(*exception)
    stop_processes()
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_exception


def require_condition(is_satisfied, description):
    if not is_satisfied:
        print("SETUP ERROR:", description, flush=True)
        sys.exit(2)


def check_result(is_correct, description):
    print("ok  " if is_correct else "BUG:", description, flush=True)
    if not is_correct:
        failures.append(description)


def exit_with_result():
    sys.exit(1 if failures else 0)
