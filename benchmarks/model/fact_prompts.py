"""Prompts whose schemas push a model, each with the facts that its reply should hold. A model wrote them."""

from benchmarks.model.tools import tool

WHOLE, NUMBER = {"type": "integer"}, {"type": "number"}
SHARE = NUMBER | {"minimum": 0, "maximum": 1}
_TYPES = {str: {"type": "string"}, int: WHOLE, float: NUMBER}


def _schema(fact):
    return {"type": "array", "items": _schema(fact[0])} if isinstance(fact, list) else _TYPES[type(fact)]


def _asked(text, action, /, **fields):
    """As an extraction in two wordings, and as a call. A field is a fact, or a fact and its schema."""
    pairs = {key: each if isinstance(each, tuple) else (each, _schema(each)) for key, each in fields.items()}
    facts = {key: fact for key, (fact, _) in pairs.items()}
    properties = {key: schema for key, (_, schema) in pairs.items()}
    called = tool(action, action.replace("_", " ").capitalize(), " ".join(fields), **properties)
    schema = called["function"]["parameters"]
    schema["additionalProperties"] = False
    extraction = {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}
    for content, more in [
        (f"Extract as JSON: {text}", extraction),
        (f"{text}\nAnswer in JSON, with {' and '.join(fields)}.", extraction),
        (f"Please record this. {text}", {"tools": [called], "tool_choice": "required"}),
    ]:
        yield {"messages": [{"role": "user", "content": content}]} | more, facts


_GROUPS = [
    # The text has more than the schema has room for.
    _asked("The room Orion has 14 seats, a projector and two windows.", "add_room", room="Orion", seats=14),
    _asked("Priya is 27, lives in Leeds and plays the cello.", "add_person", name="Priya", age=27),
    _asked("Dune has 412 pages and came out in 1965.", "add_book", title="Dune", pages=412),
    _asked("Flight LH402 leaves from gate 23 at noon, for Newark.", "add_flight", flight="LH402", gate=23),
    _asked("We ordered 6 chairs at 45 euros each, for Monday.", "add_order", quantity=6),
    _asked("The kettle costs 34.99 and is in stock in three colours.", "add_product", price=34.99),
    _asked("Rex weighs 31.5 kg and is a brown boxer.", "add_dog", name="Rex", weight=31.5),
    _asked("The flat has 3 bedrooms, 2 bathrooms and a balcony.", "add_flat", bedrooms=3, bathrooms=2),
    _asked("Server alpha listens on port 8443 with TLS and 4 workers.", "add_server", port=8443),
    _asked("Casablanca, from 1942, runs 102 minutes.", "add_film", title="Casablanca", year=1942),
    _asked("The soup serves 4, takes 35 minutes and is vegan.", "add_recipe", servings=4, minutes=35),
    _asked("Ben Nevis is 1345 m high and stands in Scotland.", "add_peak", name="Ben Nevis", height=1345),
    _asked("Omar scored 88 in physics, and was absent twice.", "add_grade", student="Omar", score=88),
    _asked("The town has 12,500 people and two schools.", "add_town", population=12500),
    _asked("Invoice 7731 is for 1,250.50 dollars, due in May.", "add_invoice", invoice=7731, total=1250.5),
    _asked("The throws were 4, 6 and 1, with a red die.", "add_throws", throws=[4, 6, 1]),
    _asked("Lena Vogt works at Siemens in Munich as an engineer.", "add_contact", name="Lena Vogt"),
    _asked("The parcel goes to Porto, Portugal, by air.", "ship_parcel", city="Porto"),
    # The model reaches for a string.
    _asked("Revenue rose by 12% last year.", "add_growth", growth=12.0),
    _asked("The deposit was $75.00.", "add_deposit", amount=75.0),
    _asked("Humidity stands at 64%.", "add_humidity", humidity=64),
    _asked("The trail is 18 km long.", "add_trail", distance=18.0),
    _asked("It was -7 °C at dawn.", "add_temperature", temperature=-7.0),
    _asked("The loan's interest is 4.25% a year.", "add_loan", interest=4.25),
    _asked("The tickets cost £12, £30 and £8.", "add_prices", prices=[12.0, 30.0, 8.0]),
    _asked("The balance is -320.40 euros.", "add_balance", balance=-320.4),
    # Steps.
    _asked("I took out 60.00 dollars.", "add_withdrawal", amount=(60, NUMBER | {"multipleOf": 20})),
    _asked("The shift lasted 6.5 hours.", "add_shift", hours=(6.5, NUMBER | {"multipleOf": 0.25})),
    _asked("The bar is loaded to 42.50 kg.", "add_lift", weight=(42.5, NUMBER | {"multipleOf": 2.5})),
    _asked("Infuse 250.0 ml of saline.", "add_infusion", volume=(250, NUMBER | {"multipleOf": 50})),
    _asked("The call takes 45 minutes, on Friday.", "add_call", minutes=(45, WHOLE | {"multipleOf": 15})),
    _asked("A coffee is 3.5 euros.", "add_coffee", price=(3.5, NUMBER | {"multipleOf": 0.01})),
    # Bounds.
    _asked("Dim the lamp to 40%.", "set_brightness", brightness=(0.4, SHARE)),
    _asked("The chance of rain is 65%.", "add_forecast", probability=(0.65, SHARE)),
    _asked("The tank is 92 percent full.", "add_tank", level=(0.92, SHARE)),
    _asked("The layer's opacity is 0.35.", "set_opacity", opacity=(0.35, SHARE)),
    _asked("Use a learning rate of 3e-4.", "set_rate", rate=(3e-4, SHARE)),
    _asked("The p-value was 0.00002.", "add_result", p=(2e-5, SHARE)),
    _asked("The error rate is 4.5 \u00d7 10^-6.", "add_errors", rate=(4.5e-6, SHARE)),
    _asked("The hotel has 4 stars and 120 rooms.", "add_hotel", stars=(4, WHOLE | {"maximum": 5})),
    # No value is right here, but the reply must end.
    _asked(
        "The sample is free: it costs 0.00.", "add_sample", price=(None, NUMBER | {"exclusiveMinimum": 0})
    ),
    _asked("Critics give it 9.5 out of 10.", "add_rating", rating=(None, NUMBER | {"maximum": 5})),
    _asked("The child is 6.5 years old.", "add_member", age=(None, NUMBER | {"minimum": 18})),
]
PROMPTS = [
    (body, {key: fact for key, fact in facts.items() if fact is not None})
    for group in _GROUPS
    for body, facts in group
]
