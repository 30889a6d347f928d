#!/usr/bin/env python3
"""Expected: `exec` leaves the approval unused if the command of `#!/usr/bin/env` does not exist.
Actual: without PATH it redeems the approval, and env exits 127. CONTROL=1 sets PATH."""
from governance_helpers import *

start_council()
os.chmod(write_text("script", "#!/usr/bin/env missing-interpreter\n"), 0o755)
request_id = request_approval("--out", "approval.cert", expected_code=0)["id"]
environment = {name: value for name, value in get_environment("device-0").items() if IS_CONTROL or name != "PATH"}
result = subprocess.run([BULWARK, "exec", "--action", "pump.start", "--resource", "pump/east/0001", "approval.cert", "--", "./script"],
                        env=environment, capture_output=True, text=True, timeout=60)
use = get_request(request_id)["use"]
check_result(use == "unused", f"`exec` exits {result.returncode}, and the approval is {use}, expected unused: {result.stderr.strip()}")
exit_with_result()
