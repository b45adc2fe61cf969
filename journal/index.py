"""Writes INDEX.md from the entries' headers. With --check it only says whether that is current."""

import re
import sys
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path

FOLDER = Path(__file__).parent
INDEX = FOLDER / "INDEX.md"
PARTS = {path.name for path in (FOLDER.parent / "crates").iterdir()}
PARTS |= {"cli", "ci", "lab", "checker", "docs"}
HEADER = re.compile(
    r"# (?P<title>.+)\n\nDate: (?P<date>\d{4}-\d\d-\d\d) · "
    r"Kind: (?P<kind>decision|bug|measurement|review) · Crate: (?P<crate>\w+) · "
    r"Status: (?P<status>stands|replaced|undone)\n"
)
# What was undone comes early, since it is what someone is likeliest to try again.
SECTIONS = {
    "decision": "Key decisions",
    "undone": "Fixes that were undone",
    "bug": "Bugs",
    "measurement": "Measurements",
    "review": "Reviews",
    "replaced": "Replaced since",
}


@dataclass(frozen=True)
class Entry:
    file: str
    title: str
    date: str
    kind: str
    crate: str
    status: str

    @property
    def section(self) -> str:
        return self.kind if self.status == "stands" else self.status

    def place(self) -> tuple[str, int, str, str]:
        return self.crate, list(SECTIONS).index(self.section), self.date, self.file


def read(path: Path) -> Entry:
    header = HEADER.match(path.read_text())
    if not header or header["crate"] not in PARTS:
        sys.exit(f"{path} does not begin with the header that README.md describes")
    return Entry(path.name, **header.groupdict())


def index(entries: list[Entry]) -> str:
    crates = sorted({entry.crate for entry in entries})
    lines = ["# The journal by crate", "", "`python journal/index.py` writes this page.", ""]
    lines.append(" · ".join(f"[{crate}](#{crate})" for crate in crates))
    for crate, own in groupby(sorted(entries, key=Entry.place), lambda entry: entry.crate):
        lines += ["", f"## {crate}"]
        for section, alike in groupby(own, lambda entry: entry.section):
            lines += ["", f"### {SECTIONS[section]}", ""]
            lines += [f"- {entry.date} [{entry.title}]({entry.file})" for entry in alike]
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    paths = set(FOLDER.glob("*.md")) - {INDEX, FOLDER / "README.md"}
    text = index([read(path) for path in paths])
    if sys.argv[1:] != ["--check"]:
        INDEX.write_text(text)
    elif INDEX.read_text() != text:
        sys.exit("journal/INDEX.md is out of date: run `python journal/index.py`")
