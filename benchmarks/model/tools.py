"""Holds a real model's constrained replies against its unconstrained ones, on ordinary tools.

    python -m benchmarks.model.tools MODEL_DIR [--seeds 4] [--first-seed 0] [--group NAME]

Wherever the unconstrained reply is a valid call, the constrained one must be the same call.
"""

import argparse
import collections
import functools
import json
import re
from pathlib import Path

import jsonschema
from msgspec.structs import replace

from shoal.api.request import parse_request
from shoal.model.experts import expert
from shoal.model.format import Model
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.reference import Reference
from shoal.text.request import resolve

TEXT, FLAG, WHOLE = {"type": "string"}, {"type": "boolean"}, {"type": "integer"}
CITIES = ["Zürich", "São Paulo", "Málaga", "Kraków", "Malmö", "Montréal", "Düsseldorf", "Bogotá"]


def tool(name, description, required, /, **properties):
    parameters = {"type": "object", "properties": properties, "required": required.split()}
    return {
        "type": "function",
        "function": {"name": name, "description": description, "parameters": parameters, "strict": True},
    }


WEATHER = tool("get_weather", "The weather in a city", "city", unit={"enum": ["C", "F"]}, city=TEXT)
LOCATE = tool("find_home", "The city where a person lives", "person", person=TEXT)
POINT = {"type": "object", "properties": {"y": {"type": "number"}, "x": {"type": "number"}}}
ONE_TURN = [
    (
        tool("delete_file", "Delete a file", "path", dry_run=FLAG, path=TEXT),
        "Delete /tmp/a.log, as a dry run.",
    ),
    (WEATHER, "What is the weather in Oslo, in F?"),
    (WEATHER, "What is the weather in Lima and in Kraków?"),
    (
        tool(
            "send_mail",
            "Send an email",
            "to body",
            cc=TEXT,
            subject=TEXT,
            body=TEXT,
            to=TEXT | {"format": "email"},
        ),
        'Mail ann@example.com, cc bo@example.com, with the subject Lunch and the text: Say "hi" at noon.',
    ),
    (
        tool("search", "Search", "query", limit=WHOLE | {"minimum": 1, "maximum": 50}, site=TEXT, query=TEXT),
        "Search for lanternfish on wikipedia.org, 5 results.",
    ),
    (
        tool(
            "train",
            "Start training",
            "rate",
            epochs=WHOLE,
            rate={"type": "number", "minimum": 0, "maximum": 1},
        ),
        "Train with a rate of 1e-5 for 3 epochs.",
    ),
    (
        tool(
            "pay", "Send money", "to amount", memo=TEXT, currency={"enum": ["€", "$"]}, amount=WHOLE, to=TEXT
        ),
        "Pay René 40 € with the memo rent.",
    ),
    (
        tool("move", "Move a shape", "shape to", snap=FLAG, to=POINT, shape=TEXT),
        "Move the shape star to x 1.5 and y -2, with snap.",
    ),
    (
        tool(
            "book",
            "Book a room",
            "day room",
            guests={"items": TEXT},
            room=TEXT,
            day=TEXT | {"format": "date"},
        ),
        "Book the room Atlas on 2027-03-04 for the guests Li and Zoë.",
    ),
    (
        tool(
            "order",
            "Look up an order",
            "id",
            full=FLAG,
            id=WHOLE | {"minimum": -(2**63), "maximum": 2**63 - 1},
        ),
        "Look up order 9007199254740993 in full.",
    ),
    (
        tool("add_user", "Add a user", "name", admin=FLAG, name=TEXT | {"pattern": r"^(?!root)\w+$"}),
        "Add the user kim_7 as an admin.",
    ),
    (
        tool("run", "Run a shell command", "command", timeout=WHOLE, folder=TEXT, command=TEXT),
        r'Run grep "a\|b" notes.txt in the folder C:\work with a timeout of 10.',
    ),
]


def called(question, name, arguments, result, answer):
    """The messages of a turn that took one call."""
    call = {"id": "1", "type": "function", "function": {"name": name, "arguments": json.dumps(arguments)}}
    return [
        {"role": "user", "content": question},
        {"role": "assistant", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "1", "content": json.dumps(result)},
        {"role": "assistant", "content": answer},
    ]


def cases():
    """Each with its group, and what the call must hold."""
    for each, question in ONE_TURN:
        yield "one turn", [each], [{"role": "user", "content": question}], ""
        turns = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": question}]
        yield "with a system message", [each], turns, ""
    every_tool = list({each["function"]["name"]: each for each, _ in ONE_TURN}.values())
    for _, question in ONE_TURN:
        yield "one turn, all tools", every_tool, [{"role": "user", "content": question}], ""
    for city in CITIES:
        found = called("Where does Ann live?", "find_home", {"person": "Ann"}, {"city": city}, "I found it.")
        again = {"role": "user", "content": "Get the weather there."}
        yield "after a result", [LOCATE, WEATHER], [*found, again], city
        question, answer = "What is the weather in Oslo?", "It is 4 degrees in Oslo."
        told = called(question, "get_weather", {"city": "Oslo"}, {"degrees": 4}, answer)
        yield "second call", [WEATHER], [*told, {"role": "user", "content": f"And in {city}?"}], city


def valid_calls(text, tools):
    schemas = {each["function"]["name"]: each["function"]["parameters"] for each in tools}
    try:
        calls = json.loads(re.split(r"<\|?tool_call\|?>", text, maxsplit=1)[1])
        for call in calls:
            jsonschema.validate(call["arguments"], schemas[call["name"]])
    except (LookupError, TypeError, ValueError, jsonschema.ValidationError):
        return None
    return calls or None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_dir", type=Path)
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--group", default="", help="Only the groups whose names hold this.")
    arguments = parser.parse_args()
    model = Model.open(arguments.model_dir)
    reference = Reference(model, functools.partial(NativeTrunk, build=BEST_BUILD), expert.compute)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    counts = collections.defaultdict(collections.Counter)
    for number, (group, tools, messages, wanted) in enumerate(cases()):
        for seed in seeds if arguments.group in group else []:
            body = {"messages": messages, "tools": tools, "seed": 1000 * seed + number, "temperature": 0.7}
            request = parse_request(json.dumps(body | {"max_tokens": 90}).encode(), "chat")
            held = resolve(request, reference.text, model)
            free = held._replace(options=replace(held.options, grammar=""))
            texts = [reference.text.show(reference.generate(each).tokens) for each in (free, held)]
            own, constrained = (valid_calls(text.removesuffix("<|end_of_text|>"), tools) for text in texts)
            counts[group].update(
                replies=1,
                valid_unconstrained=own is not None,
                changed=own is not None and own != constrained,
                valid_constrained=constrained is not None,
                with_the_text=bool(constrained) and wanted in json.dumps(constrained, ensure_ascii=False),
            )
            if own is None or own != constrained:
                print(json.dumps(texts, ensure_ascii=False), flush=True)
    for group, counted in counts.items():
        print(f"{group}: {dict(counted)}")
    raise SystemExit(any(counted["changed"] for counted in counts.values()))


if __name__ == "__main__":
    main()
