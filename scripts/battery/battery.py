#!/usr/bin/env python3
"""One machine's part in a series of scenarios on five member machines and five load machines.

Start it on all ten with the same arguments, apart from --role and --site. They share only their wall clocks.
BUILDS/NAME holds bulwark-lab and council.tar.gz, and BUILDS holds colluders; see docs/performance-machines.md.
"""
import argparse
import collections
import contextlib
import dataclasses
import json
import math
import os
import random
import re
import resource
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

SITES = ["central", "north", "east", "south", "west"]
START_UP_S, CLEAN_UP_S = 6, 5
FIRST_COLLUDER = 3990
BURST_SITE, BURST_SIZE, BURST_INTERVAL_S = "west", 50, 2


@dataclasses.dataclass
class Scenario:
    phases: list[tuple[int, int]]  # the council's requests a second, and seconds
    timeout_s: int = 5
    faults: list[dict[str, Any]] = dataclasses.field(default_factory=list)
    colluders: str = ""  # arguments of two principals at each site, which send during the second phase
    load_arguments: str = ""
    has_bursts: bool = False  # BURST_SITE sends bursts of large requests in place of its load


def attack_leaders(kind: str, count: int = 1, **options: Any) -> list[dict[str, Any]]:
    return [{"start_s": 3, "target": "leader", "count": count, "kind": kind, **options}]


INCIDENT = [(2000, 3), (2000, 8)]
SCENARIOS = {
    "steady": Scenario([(2000, 3), (2000, 12)], 2),
    "steady-light": Scenario([(2000, 4), (2000, 10)], 2, load_arguments="--clients 200"),
    "bursts": Scenario([(2000, 3), (2000, 12)], has_bursts=True),
    "steps": Scenario([(2000, 2), *((rate, 4) for rate in (10000, 12000, 14000, 16000, 18000, 20000))], 2),
    "overload": Scenario([(2000, 2), (30000, 6), (2000, 3), (2000, 5)], 3),
    "frozen-site": Scenario(INCIDENT, faults=[{"start_s": 3, "kind": "pause", "target": "leader_site"}]),
    "frozen-site-light": Scenario([(2000, 4), (2000, 8)], faults=[{"start_s": 4, "kind": "pause", "target": "leader_site"}],
                                  load_arguments="--clients 200"),
    "frozen-site-peak": Scenario([(8000, 3), (8000, 8)], faults=[{"start_s": 3, "kind": "pause", "target": "leader_site"}]),
    "colluders-4k": Scenario([*INCIDENT, (2000, 3)], colluders="--rate 82 --padding 4000 --copies 3"),
    "colluders-4k-all": Scenario([*INCIDENT, (2000, 3)], colluders="--rate 82 --padding 4000 --copies 31"),
    "colluders-28k": Scenario([*INCIDENT, (2000, 3)], colluders="--rate 100 --padding 28000 --copies 3"),
    "colluders-small": Scenario([*INCIDENT, (2000, 3)], colluders="--rate 3000 --padding 1 --copies 3"),
    "censor": Scenario(INCIDENT, faults=attack_leaders("censorship", principal="eng-0011")),
    "slow": Scenario(INCIDENT, faults=attack_leaders("slow_leader", delay_ms=200)),
    "ten-censors": Scenario(INCIDENT, 10, attack_leaders("censorship", 10, principal="eng-0011")),
    "ten-mute": Scenario(INCIDENT, 10, attack_leaders("mute_leader", 10)),
    "ten-mute-colluders": Scenario(INCIDENT, 10, attack_leaders("mute_leader", 10), "--rate 82 --padding 4000 --copies 3"),
}


def list_members(council: Path, site: str) -> list[dict[str, Any]]:
    members = json.loads((council / "council.json").read_text())["genesis"]["membership"]["members"]
    return [member for member in members if member["site"] == site]


def fill_sparse_files(council: Path, site: str) -> None:
    """Writes the zeros of this site's WALs, as init did, so that an fsync allocates nothing."""
    for member in list_members(council, site):
        for path in council.glob(f"members/{member['id']:02}/data/wal/*"):
            path.write_bytes(path.read_bytes())
    os.sync()


def read_metrics(council: Path, site: str) -> dict[str, float]:
    """Sums the metrics of this site's members. A frozen member adds nothing."""
    totals: dict[str, float] = collections.defaultdict(float)
    for member in list_members(council, site):
        address = json.loads((council / f"members/{member['id']:02}/config.json").read_text())["metrics_listen"]
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{address}/metrics", timeout=0.1) as response:
            for name, value in re.findall(r"^(bulwark_\S+) (\S+)$", response.read().decode(), re.MULTILINE):
                totals[name] += float(value)
    return totals


def read_steal_time() -> float:
    """Returns the seconds for which the hypervisor has withheld this machine's CPUs."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def run_members(build: Path, directory: Path, site: str, start_at: int, end_at: int) -> str:
    before, steal_before_s = resource.getrusage(resource.RUSAGE_CHILDREN), read_steal_time()
    process = subprocess.Popen([build / "bulwark-lab", "members", "--dir", directory / "council", "--site", site,
                                "--faults", directory / "faults.json", "--start-at", str(start_at)],
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(end_at - time.time())
    logs = [path.read_text() for path in directory.glob("council/members/*/member.log")]
    metrics = read_metrics(directory / "council", site)
    time.sleep(1.5)  # SIGTERM starts a handover, which the other machines must not count
    process.terminate()
    process.wait()
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    causes = collections.Counter(cause for log in logs for cause in re.findall(r'leader".*?cause"?[=:]"([^"]*)', log))
    view_change_count = max(log.count("entered view") for log in logs)
    cpu_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return f"views={view_change_count} cpu={cpu_s:.0f}s steal={read_steal_time() - steal_before_s:.0f}s submissions={metrics['bulwark_api_submissions_total']:.0f} {dict(causes) or ''}"


def summarize_history(path: Path, scenario: Scenario, start_at: int) -> str:
    """Returns p50/p99/max in ms for each phase after the first, with the share that failed and five times the certificates a second."""
    records = [r for r in map(json.loads, path.read_text().splitlines()) if r["principal"] < f"eng-{FIRST_COLLUDER}"]
    cells, phase_start_us = [], start_at * 10**6
    for _, seconds in scenario.phases:
        phase = range(phase_start_us, phase_start_us + seconds * 10**6)
        waits = sorted((r["completed_us"] - r["scheduled_us"]) / 1000 if "leaf_hash" in r else math.inf
                       for r in records if r["scheduled_us"] in phase)
        goodput = sum("leaf_hash" in r and r["completed_us"] in phase for r in records) * len(SITES) / seconds
        failed_count = waits.count(math.inf)
        cells.append(f"{waits[len(waits) // 2]:.0f}/{waits[len(waits) * 99 // 100]:.0f}/{waits[-1]:.0f}"
                     + (f"({failed_count / len(waits):.1%} failed, {goodput:.0f}/s)" if failed_count else ""))
        phase_start_us = phase.stop
    return " ".join(cells[1:])


def write_bursts(path: Path, duration_s: int) -> None:
    """Writes a trace in which one principal sends BURST_SIZE requests of 8 to 28 KB at once, every BURST_INTERVAL_S."""
    sizes = random.Random(1)
    path.write_text("".join(
        json.dumps({"at_ms": 1000 * at_s, "principal": "eng-3000", "action": "gate.open", "resource": "gate/1",
                    "context": {"padding": "x" * sizes.randint(8000, 28000)}}) + "\n"
        for at_s in range(1, duration_s, BURST_INTERVAL_S) for _ in range(BURST_SIZE)))


def run_load(build: Path, directory: Path, site: str, start_at: int, scenario: Scenario) -> str:
    council = directory / "council" / "council.json"
    if scenario.colluders:
        subprocess.Popen([build.parent / "colluders", "--council", council, "--first", str(FIRST_COLLUDER + 2 * SITES.index(site)),
                          "--start-at", str(start_at + scenario.phases[0][1]), "--duration", f"{scenario.phases[1][1]}s",
                          *scenario.colluders.split()])
    duration_s = sum(seconds for _, seconds in scenario.phases)
    load = ["--phases", ",".join(f"{rate // len(SITES)}:{seconds}s" for rate, seconds in scenario.phases), "--duration", f"{duration_s}s"]
    if scenario.has_bursts and site == BURST_SITE:
        write_bursts(directory / "trace.jsonl", duration_s)
        load = ["--trace", str(directory / "trace.jsonl")]
    result = subprocess.run(
        [build / "bulwark-lab", "run", "--council", council, "--site", site, "--start-at", str(start_at), "--retries", "0",
         *load, "--timeout", f"{scenario.timeout_s}s",
         "--seed", str(start_at), "--history", directory / "history.jsonl", "--json", *scenario.load_arguments.split()],
        capture_output=True, text=True)
    if not result.stdout:
        return f"error: {result.stderr[-200:]}"
    return summarize_history(directory / "history.jsonl", scenario, start_at) + "".join(json.loads(result.stdout)["violations"] or [])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", choices=["member", "client"], required=True)
    parser.add_argument("--site", choices=SITES, required=True)
    parser.add_argument("--builds", type=Path, required=True)
    parser.add_argument("--data", type=Path, required=True, help="directory for the councils")
    parser.add_argument("--start-at", type=int, required=True, help="Unix seconds")
    parser.add_argument("names", help="builds, separated by commas, which alternate in each scenario")
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    arguments = parser.parse_args()
    slot_at = arguments.start_at
    for scenario_name in arguments.scenarios:
        for name in arguments.names.split(","):
            scenario, build, directory = SCENARIOS[scenario_name], arguments.builds.resolve() / name, arguments.data / "run"
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir(parents=True)
            subprocess.run(["tar", "-xzf", build / "council.tar.gz", "-C", directory], check=True)
            if arguments.role == "member":
                fill_sparse_files(directory / "council", arguments.site)
            (directory / "faults.json").write_text(json.dumps(scenario.faults))
            time.sleep(max(slot_at - time.time(), 0))
            start_at = slot_at + START_UP_S * (2 if scenario.load_arguments else 1)  # 200 clients open 2,200 connections
            end_at = start_at + sum(seconds for _, seconds in scenario.phases) + min(scenario.timeout_s, 4)
            line = (run_members(build, directory, arguments.site, start_at, end_at) if arguments.role == "member"
                    else run_load(build, directory, arguments.site, start_at, scenario))
            print(f"{scenario_name} {name}: {line}", flush=True)
            slot_at = end_at + CLEAN_UP_S


if __name__ == "__main__":
    main()
