"""The pages' links, and the files, benchmarks and commands that they name, all exist."""

import re
from pathlib import Path

import click
import pytest

from shoal.cli.main import main

ROOT = Path(__file__).parents[1]
READMES = [
    path for name in ("benchmarks", "checks", "scenarios") for path in (ROOT / name).rglob("README.md")
]
MANUAL = sorted([ROOT / "README.md", *ROOT.glob("docs/*.md"), *READMES])
PAGES = sorted([*MANUAL, ROOT / "CHANGELOG.md", *ROOT.glob("journal/**/*.md")])
FENCED = re.compile(r"^```.*?^```", re.DOTALL | re.MULTILINE)
CODE = re.compile(r"`[^`]+`")
FILE = re.compile(r"(?<![\w/])(?:benchmarks|checks|scenarios|src|tests)/[a-z0-9_/-]+\.(?:py|toml)\b")


def each(pages):
    return pytest.mark.parametrize("page", pages, ids=lambda page: str(page.relative_to(ROOT)))


def anchors(page):
    headings = re.findall(r"^#+ (.+)", FENCED.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def lines_of_code(page):
    text = page.read_text()
    blocks = "\n".join(FENCED.findall(text)).replace("\\\n", " ")
    return blocks.splitlines() + [" ".join(span[1:-1].split()) for span in CODE.findall(FENCED.sub("", text))]


def unknown_words(words):
    """The subcommand or the options, of those after `shoal`, that it does not have."""
    command, context = main, click.Context(main)
    while isinstance(command, click.Group) and words and words[0].islower() and words[0][0] != "-":
        name, *words = words
        if not (command := command.get_command(context, name)):
            return [name]
    known = {option for parameter in command.get_params(context) for option in parameter.opts}
    return [word for word in words if word.startswith("--") and word not in known]


@each(PAGES)
def test_links_lead_somewhere(page):
    prose = CODE.sub("", FENCED.sub("", page.read_text()))
    links = re.findall(r"\]\((?!https?:)([^)]+)\)", prose)
    assert [link for link in links if not leads_somewhere(page, link)] == []


@each(MANUAL)
def test_named_benchmarks_and_files_exist(page):
    code = "\n".join(lines_of_code(page))
    paths = FILE.findall(code)
    paths += [module.replace(".", "/") + ".py" for module in re.findall(r"\bbenchmarks(?:\.\w+)+", code)]
    assert [path for path in paths if not (ROOT / path).exists()] == []


def test_journal_entries_that_the_source_names_exist():
    sources = [path for folder in ("src", "benchmarks", "checks") for path in (ROOT / folder).rglob("*.py")]
    named = {entry for path in sources for entry in re.findall(r"journal/[\w.-]+\.md", path.read_text())}
    assert named and [entry for entry in named if not (ROOT / entry).exists()] == []


@each(MANUAL)
def test_commands_and_their_options_exist(page):
    code = "\n".join(lines_of_code(page))
    commands = re.findall(r"(?:^ *|[|&(=] ?|bin/|until |pem )shoal ([^|&;)#\n]+)", code, re.MULTILINE)
    signed_text = "device"  # The protocol's, which is no command.
    wrong = {command: unknown_words(command.split()) for command in commands if command != signed_text}
    assert {command: words for command, words in wrong.items() if words} == {}


@each(MANUAL)
def test_nothing_is_installed_into_a_system_python(page):
    """Debian's and Ubuntu's refuse it."""
    for block in FENCED.findall(page.read_text()):
        assert not re.search(r"(?<!/bin/)\bpip3? install", block.partition("/bin/activate")[0]), block
