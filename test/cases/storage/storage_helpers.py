"""Extends the helpers of the audit and archive cases."""
import os
import sys

sys.path += [os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", area) for area in ("auditing", "runbooks")]
from archive_helpers import *
from auditing_helpers import *

ENVIRONMENT["AWS_EC2_METADATA_DISABLED"] = "true"


def create_lagging_history(entry_count: int, rate: int, lag: int) -> None:
    """Is create_history, but member 3 lacks the last lag requests."""
    def run_history(*arguments: object) -> None:
        subprocess.run([BINARY_DIRECTORY + "/bulwark-lab", "history", *map(str, arguments)], check=True, capture_output=True)
    cached_directory = f"{os.environ.setdefault('HISTORY_CACHE', WORK_DIRECTORY)}/history-{BASE_PORT}-{entry_count}-{rate}"
    if not os.path.exists(cached_directory):
        run_history("--dir", cached_directory, "--members", 4, "--base-port", BASE_PORT, "--entries", entry_count, "--rate", rate, "--keep-lags", lag)
    create_history(entry_count, rate)
    run_history("--dir", COUNCIL_DIRECTORY, "--reset", "--behind", 3, "--lag", lag)
