"""Checks the Python files with ruff and mypy, and the shell scripts with shellcheck, but for those in unlinted.txt."""

import re
import subprocess
import sys
from pathlib import Path

# Tests need no type annotations.
TESTS = re.compile(r"testing/(audit|bugs)/|scripts/queries/|.*/tests?/")
MYPY_FLAGS = [
    "--strict",
    "--scripts-are-modules",
    "--explicit-package-bases",
    "--cache-dir=target/mypy",
    # The files of unlinted.txt and some packages have no types.
    "--allow-untyped-calls",
    "--follow-imports=silent",
    "--ignore-missing-imports",
]


def written_in(files: list[str], suffix: str, interpreter: bytes) -> list[str]:
    return [name for name in files if name.endswith(suffix) or re.match(rb"#!.*\b" + interpreter, Path(name).read_bytes())]


def main() -> None:
    exempt = Path(__file__).with_name("unlinted.txt").read_text().splitlines()
    listed = subprocess.check_output(["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"], text=True)
    files = [name for name in listed.split("\0") if name not in exempt and Path(name).is_file()]
    python = written_in(files, ".py", b"python")
    commands = [
        [sys.executable, "-m", "ruff", "check", "--no-cache", *python],
        [sys.executable, "-m", "mypy", *MYPY_FLAGS, *(name for name in python if not TESTS.match(name))],
        ["shellcheck", *written_in(files, ".sh", rb"(ba)?sh\b")],
    ]
    sys.exit(max(subprocess.call(command) != 0 for command in commands))


main()
