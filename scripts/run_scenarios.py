#!/usr/bin/env python3
"""Runs the cases of tests/scenarios on real processes. internals/testing.md has the conventions."""

import argparse
import fnmatch
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

Verdict = Literal["holds", "bug", "missed", "error"]

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[1] / "tests" / "scenarios"
CASE_PATTERN = re.compile(r"^# (fixed|open):(.*)$", re.MULTILINE)
TIMEOUT_SECONDS = 600
# An uncaught exception also exits with 1, but prints neither prefix.
BUG_PREFIXES = ("BUG", "FAULT")
MISSED_PRECONDITION_STATUS = 2
TRACEBACK_PREFIX = "Traceback (most recent call last)"
PRINTED_LINE_COUNT = 25


@dataclass(frozen=True)
class Case:
    command: str
    is_open: bool

    def get_script(self) -> Path:
        directory, name = self.command.split()[0].split("/")
        return SCENARIO_DIRECTORY / directory / f"repro_{name}.py"

    def accepts_verdict(self, verdict: Verdict) -> bool:
        """An open case must show its bug, and a fixed one must hold.

        >>> [Case("core/name", is_open).accepts_verdict("holds") for is_open in (False, True)]
        [True, False]
        """
        return verdict == ("bug" if self.is_open else "holds")

    def needs_second_attempt(self, verdict: Verdict) -> bool:
        """A set-up or an open case's race can miss its time window. A bug or an error is never repeated.

        >>> [Case("core/name", False).needs_second_attempt(verdict) for verdict in ("missed", "bug", "error")]
        [True, False, False]
        """
        return verdict == "missed" or (verdict == "holds" and self.is_open)


@dataclass(frozen=True)
class Attempt:
    verdict: Verdict
    # The verdict line and, if the case does not accept the verdict, the end of the script's output.
    report: list[str]


def load_cases() -> list[Case]:
    """Reads each script's case comments. A script without one is a fixed case without arguments."""
    cases = []
    for script in sorted(SCENARIO_DIRECTORY.glob("*/repro_*.py")):
        name = f"{script.parent.name}/{script.stem.removeprefix('repro_')}"
        for kind, arguments in CASE_PATTERN.findall(script.read_text()) or [("fixed", "")]:
            cases.append(Case(name + arguments, kind == "open"))
    return cases


def classify_result(status: int, lines: list[str]) -> Verdict:
    """Returns "error" after a timeout, a signal or an exception other than a missed precondition.

    >>> [classify_result(status, ["INCONCLUSIVE: too late"]) for status in (2, 1, 124, -9)]
    ['missed', 'error', 'error', 'error']
    >>> classify_result(2, ["Traceback (most recent call last):", "INCONCLUSIVE: 'id'"])
    'error'
    """
    if status == 0:
        return "holds"
    if status == 1 and any(line.startswith(BUG_PREFIXES) for line in lines):
        return "bug"
    has_traceback = any(line.startswith(TRACEBACK_PREFIX) for line in lines)
    return "missed" if status == MISSED_PRECONDITION_STATUS and not has_traceback else "error"


def run_case(case: Case) -> Attempt:
    start = time.monotonic()
    command = ["timeout", "--kill-after=30", str(TIMEOUT_SECONDS), sys.executable, "-B", str(case.get_script())]
    command += shlex.split(case.command)[1:]
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile("w+", errors="replace") as output:
        status = subprocess.call(command, cwd=directory, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        output.seek(0)
        lines = output.read().strip().splitlines()
    verdict = classify_result(status, lines)
    report = [f"{'open' if case.is_open else 'fixed':5} {verdict:6} {case.command} ({time.monotonic() - start:.0f} s)"]
    if not case.accepts_verdict(verdict):
        report += [f"    {line[:400]}" for line in lines[-PRINTED_LINE_COUNT:]]
    print("\n".join(report), flush=True)
    return Attempt(verdict, report)


def run_cases(cases: list[Case], job_count: int) -> dict[Case, Attempt]:
    with ThreadPoolExecutor(job_count) as executor:
        return dict(zip(cases, executor.map(run_case, cases)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="cases to run, with shell wildcards")
    parser.add_argument("--jobs", type=int, default=4, help="the number of concurrent cases")
    arguments = parser.parse_args()
    os.environ["PYTHONPATH"] = str(SCENARIO_DIRECTORY)
    cases = [case for case in load_cases() if any(fnmatch.fnmatch(case.command, text) for text in arguments.patterns)]
    if not cases:
        sys.exit(f"no case matches {arguments.patterns}")
    # The longest cases are in seals/, and start first. Those in known/ are mostly short, and fill the end.
    cases.sort(key=lambda case: (not case.command.startswith("seals/"), case.command.startswith("known/")))
    first_attempts = run_cases(cases, arguments.jobs)
    # These cases have tested nothing, so they run once more without the others' load.
    second_attempts = run_cases([case for case in cases if case.needs_second_attempt(first_attempts[case].verdict)], 2)
    attempts = first_attempts | second_attempts
    failed = [case for case in cases if not case.accepts_verdict(attempts[case].verdict)]
    # A CI system may keep only the end of the log, so the failures come last.
    for case in second_attempts:
        print(f"first attempt of {case.command}: {first_attempts[case].report[-1].strip()}")
    for case in failed:
        print("\n".join(attempts[case].report))
    expected_count = sum(case.is_open and attempts[case].verdict == "bug" for case in cases)
    commands = [case.command for case in failed]
    print(f"{len(cases)} cases: {expected_count} expected failures, {len(failed)} failed {commands or ''}")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
