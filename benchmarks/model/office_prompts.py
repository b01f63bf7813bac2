"""Records from many trades, whose facts fit their schemas. A model wrote them. No change was chosen on them.

Each is an extraction, a call, and a call among the tools of two other records.
"""

from benchmarks.model.ordinary_prompts import (
    ANY,
    DATE,
    EMAIL,
    FLAG,
    MOMENT,
    NUMBER,
    PRICE,
    TEXT,
    URI,
    WHOLE,
    closed,
    like,
    prose,
    some,
    within,
)
from benchmarks.model.tools import tool


def record(kind, text, action, /, **fields):
    """A field is a fact and its schema."""
    return kind, text, action, fields


def one_of(labels):
    return TEXT | {"enum": labels.split()}


_BOILER = (
    "Tenant in flat 3B says the boiler bangs every morning and the radiators stay cold upstairs. "
    "She has bled them twice. She works nights, so please come after lunch."
)
_TRIAL = (
    "We planted barley on twelve plots, and gave half of them compost. Those yielded a fifth more, "
    "but ripened a week later. Rain was unusually heavy, so the trial should be repeated."
)
_CRASH = "I was reversing out of the bay when a van clipped my rear bumper. Nobody was hurt."
_RECORDS = [
    record(
        "dates",
        "Fire extinguisher no. 17 was inspected on Feb 3rd, 2026 and passed.",
        "log_inspection",
        unit=(17, WHOLE),
        inspected=("2026-02-03", DATE),
        passed=(True, FLAG),
    ),
    record(
        "dates",
        "LEASE: Okafor, from 1 Sept 2025 until 31 Aug 2026, rent 940 a month.",
        "file_lease",
        begins=("2025-09-01", DATE),
        ends=("2026-08-31", DATE),
        rent=(940, PRICE),
    ),
    record(
        "dates",
        "Calf 2291 was born on the twelfth of April 2026, weighing 38.5 kg.",
        "register_calf",
        born=("2026-04-12", DATE),
        kg=(38.5, within(10, 90, NUMBER)),
    ),
    record(
        "dates",
        "The backup finished at 02:47 UTC on December 9, 2026.",
        "record_backup",
        finished=("2026-12-09T02:47:00Z", MOMENT),
    ),
    record(
        "dates",
        "Grandmother Ilse: b. 30 Nov 1921, d. 6 Jan 2004.",
        "add_ancestor",
        born=("1921-11-30", DATE),
        died=("2004-01-06", DATE),
    ),
    record(
        "dates",
        "This cheese was made on 2026/05/18 and must ripen for 60 days.",
        "label_cheese",
        made=("2026-05-18", DATE),
        days=(60, within(1, 999)),
    ),
    record(
        "dates",
        "Bids close on Friday 15 October 2027 at 17:00 UTC.",
        "open_tender",
        closes=("2027-10-15T17:00:00Z", MOMENT),
    ),
    record(
        "dates",
        "The library is shut on 24, 25 and 26 December 2026.",
        "close_library",
        days=(["2026-12-24", "2026-12-25", "2026-12-26"], some(DATE, 1, 20)),
    ),
    record(
        "dates",
        "Hearing in courtroom 4, adjourned to July 21, 2027.",
        "adjourn_hearing",
        room=(4, within(1, 30)),
        date=("2027-07-21", DATE),
    ),
    record("dates", "Die Garantie endet am 8. März 2028.", "note_warranty", ends=("2028-03-08", DATE)),
    record(
        "patterns",
        "Container MSKU4417305 has cleared customs.",
        "release_container",
        container=("MSKU4417305", like(r"[A-Z]{4}\d{7}")),
    ),
    record(
        "patterns",
        "Patch CVE-2024-38812 first, it scores 9.8.",
        "track_flaw",
        id=("CVE-2024-38812", like(r"CVE-\d{4}-\d{4,}")),
        score=(9.8, within(0, 10, NUMBER)),
    ),
    record(
        "patterns",
        "Put Mr Haddad in seat 23C, please.",
        "assign_seat",
        seat=("23C", like(r"\d{1,2}[A-K]")),
        passenger=(ANY, prose(60)),
    ),
    record(
        "patterns",
        "The printer's MAC is 3C:52:82:0A:F1:9E and it has 10.4.0.31.",
        "add_printer",
        mac=("3C:52:82:0A:F1:9E", like("([0-9A-F]{2}:){5}[0-9A-F]{2}")),
        ip=("10.4.0.31", TEXT | {"format": "ipv4"}),
    ),
    record(
        "patterns",
        "Enrol me in BIO204 for 6 credits.",
        "enrol_student",
        course=("BIO204", like(r"[A-Z]{3}\d{3}")),
        credits=(6, within(1, 30)),
    ),
    record(
        "patterns",
        "Diagnosis: type 2 diabetes, code E11.9.",
        "code_diagnosis",
        code=("E11.9", like(r"[A-Z]\d{2}(\.\d{1,2})?")),
    ),
    record(
        "patterns",
        "Revert commit 9fceb02, it broke the login page.",
        "revert_commit",
        commit=("9fceb02", like("[0-9a-f]{7,40}")),
        why=(ANY, prose(120)),
    ),
    record(
        "patterns",
        "Buy 15 shares of NVDA.",
        "place_trade",
        ticker=("NVDA", like("[A-Z]{1,5}")),
        side=("buy", one_of("buy sell")),
        shares=(15, within(1, 10000)),
    ),
    record(
        "patterns",
        "Press contact: lena.roos@fjordfilm.example, kit at https://fjordfilm.example/press",
        "add_contact",
        email=("lena.roos@fjordfilm.example", EMAIL),
        page=("https://fjordfilm.example/press", URI),
    ),
    record(
        "patterns",
        "The night shift starts at 22:30 and ends at 06:15.",
        "plan_shift",
        starts=("22:30", like(r"\d{2}:\d{2}")),
        ends=("06:15", like(r"\d{2}:\d{2}")),
    ),
    record("prose", _BOILER, "order_repair", flat=("3B", prose(10)), fault=(ANY, prose(200))),
    record("prose", f"Leave a note for the plumber. {_BOILER}", "brief_plumber", note=(ANY, prose(300))),
    record(
        "prose", f"What was found? {_TRIAL}", "file_finding", finding=(ANY, prose(160)), repeat=(True, FLAG)
    ),
    record("prose", f"Name this report. {_TRIAL}", "name_report", name=(ANY, prose(80))),
    record("prose", _CRASH, "open_claim", account=(ANY, prose(250)), injuries=(False, FLAG)),
    record(
        "prose",
        "Tell passengers that platform 2 is closed and trains leave from platform 5.",
        "show_on_board",
        notice=(ANY, prose(120)),
    ),
    record(
        "prose",
        "Write the menu line for our lentil soup with smoked paprika, 6.50.",
        "add_dish",
        line=(ANY, prose(140)),
        price=(6.5, PRICE),
    ),
    record(
        "prose",
        "Comment for Priya's school report: reads well, rushes her sums, kind to others.",
        "write_report",
        comment=(ANY, prose(400)),
    ),
    record(
        "prose",
        "Turn down Mr Weiss's request for a refund politely: the ticket was already used.",
        "decline_refund",
        reply=(ANY, prose(500)),
    ),
    record(
        "prose",
        "A museum label for a Roman oil lamp of clay, found in York.",
        "label_exhibit",
        heading=(ANY, prose(60)),
        label=(ANY, prose(280)),
    ),
    record(
        "numbers",
        "BP 128 over 84, pulse 71.",
        "chart_vitals",
        systolic=(128, within(50, 260)),
        diastolic=(84, within(30, 160)),
        pulse=(71, within(20, 250)),
    ),
    record(
        "numbers",
        "The buoy lies at latitude -33.86, longitude 151.21.",
        "mark_buoy",
        lat=(-33.86, within(-90, 90, NUMBER)),
        lon=(151.21, within(-180, 180, NUMBER)),
    ),
    record("numbers", "The odometer reads 104,730 km.", "log_mileage", km=(104730, within(0, 2000000))),
    record(
        "numbers",
        "Fire the kiln to 1220 degrees and hold for twenty minutes.",
        "program_kiln",
        degrees=(1220, within(100, 1400)),
        hold_minutes=(20, within(0, 240)),
    ),
    record(
        "numbers",
        "Table for two adults and three children.",
        "seat_party",
        adults=(2, within(1, 20)),
        children=(3, within(0, 20)),
    ),
    record(
        "numbers",
        "Pool water today: pH 7.4, chlorine 1.5 ppm.",
        "test_pool",
        ph=(7.4, within(0, 14, NUMBER)),
        chlorine=(1.5, within(0, 10, NUMBER)),
    ),
    record(
        "numbers",
        "Rovers lost 0-3 at home.",
        "enter_result",
        home_goals=(0, within(0, 30)),
        away_goals=(3, within(0, 30)),
    ),
    record(
        "numbers",
        "Taxi receipt, $23.80, no tip recorded.",
        "claim_fare",
        fare=(23.8, PRICE | {"multipleOf": 0.01}),
        tip=(ANY, {"type": ["number", "null"]}),
    ),
    record(
        "lists",
        "Pick 4 hinges, 12 screws and 1 handle.",
        "pick_parts",
        parts=(ANY, some(closed(part=TEXT, count=within(1, 99)), 1, 10)),
    ),
    record(
        "lists",
        "The cake contains eggs, milk and nuts.",
        "declare_allergens",
        allergens=(["eggs", "milk", "nuts"], some(one_of("eggs fish milk nuts soy"), 0, 5)),
    ),
    record(
        "lists",
        "Lap times were 61.2, 59.8 and 60.4 seconds.",
        "save_laps",
        laps=([61.2, 59.8, 60.4], some(PRICE, 1, 50)),
    ),
    record(
        "lists",
        "The quartet is Ana, Joon, Femi and Ruth.",
        "book_players",
        players=(["Ana", "Joon", "Femi", "Ruth"], some(prose(40), 4, 4)),
    ),
    record(
        "lists",
        "The crate is 120 by 80 by 95 cm.",
        "measure_crate",
        cm=([120, 80, 95], some(within(1, 999), 3, 3)),
    ),
    record("lists", f"Tag this. {_CRASH}", "tag_claim", tags=(ANY, some(prose(30), 1, 6))),
    record(
        "labels",
        "Smoke is coming out of the server room!",
        "rate_alarm",
        urgency=("high", one_of("low medium high")),
    ),
    record(
        "labels",
        "I was charged twice this month.",
        "route_caller",
        desk=("billing", one_of("billing sales technical")),
    ),
    record(
        "labels",
        "The jacket has been worn once and has no marks.",
        "grade_garment",
        condition=("used", one_of("new used damaged")),
    ),
    record(
        "labels",
        "Sorry, we can't make it to the wedding.",
        "note_reply",
        answer=("declined", one_of("accepted declined undecided")),
    ),
    record(
        "labels",
        "Which bin does an empty wine bottle go in?",
        "sort_waste",
        bin=("GLASS", one_of("PAPER GLASS PLASTIC OTHER")),
    ),
    record(
        "labels",
        f"Whom do we send? {_BOILER}",
        "send_trade",
        trade=("Plumber", one_of("Electrician Plumber Roofer")),
    ),
]


def _schemas(fields):
    return {key: schema for key, (_, schema) in fields.items()}


def _tool(action, fields):
    return tool(action, action.replace("_", " ").capitalize(), " ".join(fields), **_schemas(fields))


def asked(records, number, choice):
    kind, text, _, fields = records[number]
    among = sorted((number + step) % len(records) for step in (0, 17, 34))
    for more in [
        {"response_format": {"type": "json_schema", "json_schema": {"schema": closed(**_schemas(fields))}}},
        {"tools": [_tool(*records[number][2:])], "tool_choice": choice},
        {"tools": [_tool(*records[each][2:]) for each in among], "tool_choice": choice},
    ]:
        facts = {key: fact for key, (fact, _) in fields.items() if fact is not ANY}
        yield kind, {"messages": [{"role": "user", "content": text}]} | more, facts


OFFICE = [list(asked(_RECORDS, number, "required")) for number in range(len(_RECORDS))]
