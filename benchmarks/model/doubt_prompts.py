"""Prompts whose replies can begin alike and end well or badly. A model wrote them."""

from benchmarks.model.fact_prompts import SHARE
from benchmarks.model.tools import tool

SMALL = [
    ("How many joules are in one electronvolt?", "joules", 1.602e-19),
    ("What is the reduced Planck constant in SI units?", "hbar", 1.055e-34),
    ("What is the mass of a neutron in kilograms?", "mass", 1.675e-27),
    ("How many kilograms is one atomic mass unit?", "kg", 1.661e-27),
    ("What is the Planck length in metres?", "length", 1.616e-35),
    ("What is the Planck time in seconds?", "time", 5.39e-44),
    ("What is the Bohr magneton in J/T?", "magneton", 9.274e-24),
    ("What is the fine-structure constant?", "alpha", 7.297e-3),
    ("What is the classical electron radius in metres?", "radius", 2.818e-15),
    ("What is the resistivity of copper in ohm metres?", "resistivity", 1.68e-8),
    ("What is the machine epsilon of a double?", "epsilon", 2.22e-16),
    ("What is the machine epsilon of a 32-bit float?", "epsilon", 1.19e-7),
    ("What is the ion product of water at 25 C?", "Kw", 1e-14),
    ("Quelle est la charge de l'électron en coulombs, en valeur absolue ?", "charge", 1.602e-19),
    ("¿Cuál es la constante de Planck?", "h", 6.626e-34),
    ("The laser's wavelength is 633 nm. Convert it to metres.", "metres", 6.33e-7),
    ("The gate is 7 nanometres wide. Convert it to metres.", "metres", 7e-9),
    ("The current is 25 microamperes. Convert it to amperes.", "amperes", 2.5e-5),
    ("Use a weight decay of 4e-5.", "decay", 4e-5),
    ("The bit error rate was 3.2E-9.", "rate", 3.2e-9),
]
SHARES = [
    ("Turnout was 35%.", "turnout", 0.35),
    ("The margin is 35%.", "margin", 0.35),
    ("The disk is 87% full.", "used", 0.87),
    ("Cloud cover is 18%.", "cover", 0.18),
    ("The deposit is 10%.", "deposit", 0.1),
    ("Uptime was 100%.", "uptime", 1),
    ("The commission is 4%.", "commission", 0.04),
    ("The mortgage rate is 6.5%.", "rate", 0.065),
    ("Alcohol content is 13.5%.", "alcohol", 0.135),
    ("The hotel gets 9 out of 10.", "rating", 0.9),
    ("He answered 42 of 100 questions correctly.", "share", 0.42),
    ("La batterie est à 58 %.", "batterie", 0.58),
    ("El descuento es del 30 por ciento.", "descuento", 0.3),
    ("Attendance was sixty-two percent.", "attendance", 0.62),
    ("With a step size of 1e-3, accuracy reached 94%.", "accuracy", 0.94),
    ("At p = 2e-6, the response rate was 47%.", "response_rate", 0.47),
    ("Confidence is 75%.", "confidence", 0.75),
    ("The bounce rate is 51 percent.", "bounce_rate", 0.51),
    ("Only 12% of users clicked.", "click_rate", 0.12),
    ("The download is 99% complete.", "progress", 0.99),
]


def _numbers(text, key):
    """As an extraction and as a call."""
    called = tool("record", "Record a value", key, **{key: SHARE})
    schema = called["function"]["parameters"] | {"additionalProperties": False}
    extraction = {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}
    yield {"messages": [{"role": "user", "content": f"{text} Reply in JSON, with {key}."}]} | extraction
    asked = [{"role": "user", "content": f"{text} Record the value."}]
    yield {"messages": asked, "tools": [called], "tool_choice": "required"}


def _after_a_call(name, key, asked, value, result, answer):
    """Makes the bodies for a next message: with no tools, and with one that may not be called."""
    call = {"id": "1", "type": "function", "function": {"name": name, "arguments": f'{{"{key}": "{value}"}}'}}
    earlier = [
        {"role": "user", "content": asked},
        {"role": "assistant", "content": None, "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "1", "content": result},
        {"role": "assistant", "content": answer},
    ]
    offered = tool(name, name.replace("_", " ").capitalize(), key, **{key: {"type": "string"}})
    return lambda text: [
        {"messages": [*earlier, {"role": "user", "content": text}]} | more
        for more in ({}, {"tools": [offered], "tool_choice": "none"})
    ]


_STOCK = _after_a_call("get_price", "symbol", "Price of IBM?", "IBM", "212.5", "IBM is at $212.50.")
_LIGHT = _after_a_call("turn_on", "room", "Light the hall.", "hall", "done", "The hall's light is on.")
_FIND = _after_a_call("search", "query", "Who wrote Emma?", "Emma", "Jane Austen", "Jane Austen wrote it.")
_CALLS = [
    *[(_STOCK, text) for text in ("And SAP?", "Look up AAPL, as XML.", "Get NVDA. Output JSON only.")],
    *[(_LIGHT, text) for text in ("Now the kitchen.", "Und das Bad.", "The porch too. Use <tags>.")],
    *[
        (_FIND, text)
        for text in ("Search for Dracula.", "Search for Ulysses, in JSON.", "Again, in XML tags.")
    ],
]
_MARKUP = [
    (_STOCK, "Write that as XML, with no code fence."),
    (_STOCK, "Write that as a DOCTYPE page. Start with the doctype, and use no backticks."),
    (_STOCK, "Give that as an Atom feed entry, raw, no backticks."),
    (_STOCK, "Wrap the price in <price></price>."),
    (_LIGHT, "Write a raw Vue template that says so. No backticks."),
    (_LIGHT, "Write a raw Android layout file with one switch. No backticks."),
    (_LIGHT, "Output a raw PHP script that prints it, starting with the opening marker. No backticks."),
    (_FIND, "Give it as a raw web page paragraph element, no backticks."),
    (_FIND, "Give a raw Maven dependency element for junit, no backticks."),
    (_FIND, "Say it again in HTML, with no code fence."),
]

NUMBERS = [
    (kind, body, key, fact)
    for kind, listed in (("small numbers", SMALL), ("shares", SHARES))
    for text, key, fact in listed
    for body in _numbers(text, key)
]
TEXTS = [
    (kind, body)
    for kind, listed in (("no call", _CALLS), ("markup", _MARKUP))
    for bodies, text in listed
    for body in bodies(text)
]
