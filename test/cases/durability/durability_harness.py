"""Extends harness.py with runbook steps, clock offsets for child processes and private file systems."""
from harness import *

import ctypes, glob, re, struct, traceback, urllib.error

directories, metrics_ports = {}, {}


def exit_on_exception(*exception):
    traceback.print_exception(*exception)
    stop_processes()
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_exception
IS_CONTROL = os.environ.get("CONTROL") == "1"


def require_condition(is_satisfied, description):
    if not is_satisfied:
        print("SETUP ERROR:", description, flush=True)
        sys.exit(2)


def exit_with_result():
    sys.exit(1 if failures else 0)


def create_council(member_count=4, program=BULWARK, options=()):
    subprocess.run([program, "init", "--dir", COUNCIL_DIRECTORY, "--members", str(member_count), "--base-port", str(BASE_PORT), *options],
                   check=True, capture_output=True)
    register_members(member_count)


def register_members(member_count):
    for member_id in range(member_count):
        directories[member_id], metrics_ports[member_id] = f"{COUNCIL_DIRECTORY}/members/{member_id:02}", BASE_PORT + 3 * member_id + 2


def generate_member(name, member_id, port_index, site):
    """Runs `member keygen` with the three ports from BASE_PORT + 3 * port_index, and returns the path of member.json."""
    port = BASE_PORT + 3 * port_index
    directories[name], metrics_ports[name] = f"{WORK_DIRECTORY}/machines/{name}", port + 2
    os.makedirs(f"{WORK_DIRECTORY}/machines", exist_ok=True)
    peer_address, api_address = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
    run_bulwark("member", "keygen", "--dir", directories[name], "--id", member_id, "--site", site, "--peer-address", peer_address, "--peer-listen", peer_address,
                "--api-address", api_address, "--api-listen", api_address, "--metrics-listen", f"127.0.0.1:{port + 2}", expected_code=0)
    return directories[name] + "/member.json"


def initialize_member(name, genesis_directory=COUNCIL_DIRECTORY, expected_code=0):
    council_id = json.loads(read_text(genesis_directory + "/council.json"))["council_id"]
    return run_bulwark("member", "init", "--dir", directories[name], "--genesis", genesis_directory, "--council-id", council_id, expected_code=expected_code)


def stop_member(*names, signal_number=signal.SIGTERM):
    for name in names:
        members[name].send_signal(signal_number)
    for name in names:
        members.pop(name).wait(30)


def fetch_path(name, path):
    """Returns (HTTP status, body) from the metrics port of a member. The status is 0 for a transport error."""
    try:
        response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{metrics_ports[name]}/{path}", timeout=2)
    except urllib.error.HTTPError as error:
        response = error
    except OSError as error:
        return 0, repr(error)
    return response.status, response.read().decode().strip()


def wait_until_ready(names=None, timeout=40):
    return wait_until(lambda: all(fetch_path(name, "readyz")[0] == 200 for name in names or members), timeout)


def print_result(result):
    print("$ bulwark", " ".join(result.args[1:]).replace(WORK_DIRECTORY + "/", ""), f"  [exit {result.returncode}]")
    print((result.stdout + result.stderr).replace(WORK_DIRECTORY + "/", "").rstrip(), flush=True)
    return result


def print_status():
    return print_result(run_bulwark("status", key="admin-0"))


def request_pump_start(timeout="5s"):
    return run_bulwark("request", "--action", "pump.start", "--resource", "pump/east/0001", "--timeout", timeout)


def check_result(is_correct, description):
    """Prints description, which states the wrong result, unless is_correct."""
    if not is_correct:
        print("BUG:", description, flush=True)
        failures.append(description)


PTRACE_TRACEME, PTRACE_DETACH, CLONE_NEWNS = 0, 17, 0x20000
libc = ctypes.CDLL(None)


def find_vdso_address(process_id):
    return next(int(line.split("-")[0], 16) for line in read_text(f"/proc/{process_id}/maps").splitlines() if line.endswith("[vdso]"))


def set_clock_offset(process, offset_seconds):
    """Adds offset_seconds to CLOCK_REALTIME in the private vDSO page of one child process. It needs Linux on amd64."""
    symbol_offset = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - find_vdso_address("self")
    seconds, nanoseconds = divmod(round(-offset_seconds * 10**9), 10**9)
    # mov eax, 228; syscall; test edi, edi; jnz return; sub dword [rsi+8], nanoseconds; jnc borrow; add dword [rsi+8], 1000000000;
    # borrow: sbb qword [rsi], seconds; return: ret
    code = (bytes.fromhex("b8e4000000 0f05 85ff 7517 816e08") + struct.pack("<i", nanoseconds) + bytes.fromhex("7307 81460800ca9a3b 48811e")
            + struct.pack("<i", seconds) + b"\xc3")
    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(find_vdso_address(process.pid) + symbol_offset)
        memory.write(code)


def start_process(command, clock_offset=None, **options):
    """Starts command with a wall clock that is clock_offset seconds ahead."""
    request_trace = None if clock_offset is None else lambda: libc.ptrace(PTRACE_TRACEME, 0, 0, 0) == 0 or os._exit(1)
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, preexec_fn=request_trace, **options)
    processes.append(process)
    if clock_offset is not None:
        require_condition(os.WIFSTOPPED(os.waitpid(process.pid, 0)[1]), "ptrace of a child process is not permitted")
        set_clock_offset(process, clock_offset)
        libc.ptrace(PTRACE_DETACH, process.pid, 0, 0)
    return process


def start_member(*names, program=BULWARK, **options):
    for name in names:
        with open(f"member-{name}.log", "a") as log:
            members[name] = start_process([program, "member", "run", "--dir", directories[name]], env=ENVIRONMENT, stdout=log, stderr=log, **options)


def start_test_council(member_count=4, program=BULWARK, options=(), **process_options):
    create_council(member_count, program, options)
    start_member(*range(member_count), program=program, **process_options)
    require_condition(wait_until_ready(), "the members are not ready after 40 s")


def enter_mount_namespace():
    """Makes later mounts private to this process and its children. It needs root."""
    require_condition(libc.unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) is not permitted")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def mount_file_system(path, *arguments):
    os.makedirs(path, exist_ok=True)
    subprocess.run(["mount", *arguments, path], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", path], capture_output=True)


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def create_history(entry_count):
    """Creates 4 stopped members with a log of entry_count requests. A million entries take about 30 s of CPU time."""
    subprocess.run([BINARY_DIRECTORY + "/bulwark-lab", "history", "--dir", COUNCIL_DIRECTORY, "--members", "4", "--base-port", str(BASE_PORT),
                    "--entries", str(entry_count), "--rate", "2000"], check=True, capture_output=True)
    register_members(4)
