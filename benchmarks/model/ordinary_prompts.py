"""Everyday requests whose facts fit their schemas, with the right values. A model wrote them."""

from benchmarks.model.tools import tool

TEXT, WHOLE, NUMBER, FLAG = ({"type": kind} for kind in ("string", "integer", "number", "boolean"))
DATE, MOMENT, EMAIL, URI = (TEXT | {"format": name} for name in ("date", "date-time", "email", "uri"))
PRICE = NUMBER | {"minimum": 0}
ANY = ...  # No one value is right.


def within(low, high, kind=WHOLE):
    return kind | {"minimum": low, "maximum": high}


def like(pattern):
    return TEXT | {"pattern": f"^{pattern}$"}


def prose(most):
    return TEXT | {"maxLength": most}


def some(items, least=0, most=None):
    return {"type": "array", "items": items, "minItems": least} | ({"maxItems": most} if most else {})


def closed(**fields):
    return {"type": "object", "properties": fields, "required": list(fields), "additionalProperties": False}


_OTHER_TOOLS = [
    tool("get_weather", "Get the weather", "city", city=TEXT, days=within(1, 14)),
    tool("web_search", "Search the web", "query", query=prose(200)),
]


def asked(kind, text, action, /, **fields):
    """As an extraction, as a call, and as a call among other tools. A field is a fact and its schema."""
    facts = {key: fact for key, (fact, _) in fields.items() if fact is not ANY}
    properties = {key: schema for key, (_, schema) in fields.items()}
    called = tool(action, action.replace("_", " ").capitalize(), " ".join(fields), **properties)
    for more in [
        {"response_format": {"type": "json_schema", "json_schema": {"schema": closed(**properties)}}},
        {"tools": [called], "tool_choice": "required"},
        {"tools": [*_OTHER_TOOLS, called], "tool_choice": "required"},
    ]:
        yield kind, {"messages": [{"role": "user", "content": text}]} | more, facts


_REVIEW = "The blender is powerful and easy to clean, but it is very loud and the lid cracked after a month."
_NEWS = (
    "The city council voted on Tuesday to extend the tram line to the airport. Work starts next spring "
    "and will take three years. Shops along the route fear that they will lose customers."
)
_BUG = "When I upload a photo larger than 10 MB, the app freezes and I have to restart my phone."
_MAIL = "Hi team, the supplier is two weeks late, so the launch moves to June. Please tell your customers."

# The prompt's wording was chosen on these.
_TUNED = [
    asked("dates", "Book the dentist for 14 March 2026.", "book_visit", date=("2026-03-14", DATE)),
    asked(
        "dates",
        "Nora Lind was born on July 3rd, 1988.",
        "add_person",
        name=("Nora Lind", TEXT),
        born=("1988-07-03", DATE),
    ),
    asked(
        "dates",
        "I need a room from 2 to 6 October 2026, for 2 guests.",
        "book_room",
        check_in=("2026-10-02", DATE),
        check_out=("2026-10-06", DATE),
        guests=(2, within(1, 8)),
    ),
    asked(
        "dates",
        "Schedule the review for 9 May 2026 at 2:30 pm UTC.",
        "add_event",
        title=(ANY, prose(80)),
        start=(ANY, MOMENT),
    ),
    asked("dates", "Lunch with Omar is on 21 January 2026 at noon.", "add_event", start=(ANY, MOMENT)),
    asked("dates", "Wake me at 6:45 in the morning.", "set_alarm", time=("06:45", like(r"\d{2}:\d{2}"))),
    asked(
        "patterns",
        "Ship it to 12 Elm Street, Austin, TX 78701.",
        "set_address",
        state=("TX", like("[A-Z]{2}")),
        zip=("78701", like(r"\d{5}")),
    ),
    asked("patterns", "Where is my order ORD-48213?", "track_order", id=("ORD-48213", like(r"ORD-\d{5}"))),
    asked(
        "patterns",
        "Change 250 euros into Japanese yen.",
        "convert_money",
        amount=(250, PRICE),
        source=("EUR", like("[A-Z]{3}")),
        target=("JPY", like("[A-Z]{3}")),
    ),
    asked("patterns", "Make the header #1A73E8.", "set_colour", colour=("#1A73E8", like("#[0-9A-Fa-f]{6}"))),
    asked(
        "patterns",
        "Add Li Wei, li.wei@example.org, phone +14155550132.",
        "add_contact",
        email=("li.wei@example.org", EMAIL),
        phone=("+14155550132", like(r"\+\d{8,15}")),
    ),
    asked(
        "patterns",
        "Save https://example.com/docs?page=2 for later.",
        "add_bookmark",
        url=("https://example.com/docs?page=2", URI),
    ),
    asked("prose", f"Summarize this review: {_REVIEW}", "save_summary", summary=(ANY, prose(200))),
    asked(
        "prose",
        f"Write a headline and a summary: {_NEWS}",
        "save_article",
        headline=(ANY, prose(80)),
        summary=(ANY, prose(300)),
    ),
    asked("prose", f"File a bug: {_BUG}", "file_bug", title=(ANY, prose(60)), details=(ANY, prose(500))),
    asked("prose", "Write a post that announces our new bakery.", "send_post", text=(ANY, prose(280))),
    asked("prose", "Describe a steel water bottle for our shop.", "save_text", description=(ANY, prose(160))),
    asked("prose", "Text Ana that I will be ten minutes late.", "send_text", message=(ANY, prose(160))),
    asked(
        "numbers", "Set the thermostat to 21.5 degrees.", "set_heat", degrees=(21.5, within(5, 30, NUMBER))
    ),
    asked(
        "numbers",
        "The laptop costs $1,299.00, and we want 3.",
        "add_item",
        price=(1299, PRICE),
        quantity=(3, within(1, 99)),
    ),
    asked(
        "numbers",
        f"Rate this review: {_REVIEW}",
        "save_rating",
        stars=(ANY, within(1, 5)),
        confidence=(ANY, within(0, 1, NUMBER)),
    ),
    asked(
        "numbers",
        "The train leaves at 09:05.",
        "add_train",
        hour=(9, within(0, 23)),
        minute=(5, within(0, 59)),
    ),
    asked("numbers", "It was minus 12 degrees in Oulu.", "add_reading", celsius=(-12, within(-90, 60))),
    asked(
        "lists", f"Give keywords for this: {_NEWS}", "save_keywords", keywords=(ANY, some(prose(40), 1, 5))
    ),
    asked("lists", "Suggest three names for a grey cat.", "save_names", names=(ANY, some(TEXT, 3, 3))),
    asked(
        "lists",
        "Order 2 lattes and 1 bagel.",
        "place_order",
        items=(ANY, some(closed(name=prose(40), count=within(1, 20)), 1, 10)),
    ),
]
# These were first run after that.
_HELD_OUT = [
    asked(
        "dates",
        "Invoice 5512 is due on the 30th of November 2026.",
        "add_invoice",
        number=(5512, WHOLE),
        due=("2026-11-30", DATE),
    ),
    asked("dates", "Mein Urlaub beginnt am 8. August 2026.", "add_leave", first_day=("2026-08-08", DATE)),
    asked("dates", "My passport expires on 04/27/2031.", "add_passport", expires=("2031-04-27", DATE)),
    asked("dates", "The server went down on Feb 11, 2026 at 03:12 UTC.", "log_outage", began=(ANY, MOMENT)),
    asked(
        "dates",
        "Remind me to call the bank on 5 June 2026 at 10 am.",
        "add_reminder",
        text=(ANY, prose(100)),
        when=(ANY, MOMENT),
    ),
    asked(
        "dates",
        "Show the sales report for April 2026.",
        "get_report",
        month=("2026-04", like(r"\d{4}-\d{2}")),
    ),
    asked(
        "patterns",
        "Is flight BA117 from LHR on time?",
        "get_flight",
        flight=("BA117", like(r"[A-Z]{2}\d{1,4}")),
        airport=("LHR", like("[A-Z]{3}")),
    ),
    asked(
        "patterns",
        "Block 192.0.2.44 on port 22.",
        "block_host",
        address=("192.0.2.44", TEXT | {"format": "ipv4"}),
        port=(22, within(1, 65535)),
    ),
    asked(
        "patterns",
        "Deploy version 2.14.1 to staging.",
        "deploy",
        version=("2.14.1", like(r"\d+\.\d+\.\d+")),
        stage=("staging", {"enum": ["staging", "production"]}),
    ),
    asked("patterns", "Close ticket PAY-392.", "close_ticket", key=("PAY-392", like(r"[A-Z]+-\d+"))),
    asked(
        "patterns",
        "Create the user tom_k with the address tom@example.net.",
        "add_user",
        username=("tom_k", like("[a-z0-9_]{3,16}")),
        email=("tom@example.net", EMAIL),
    ),
    asked(
        "patterns",
        "Cancel job 3f2b8c1e-9a4d-4e7b-b1c6-0d5e8f7a2c93.",
        "cancel_job",
        id=("3f2b8c1e-9a4d-4e7b-b1c6-0d5e8f7a2c93", TEXT | {"format": "uuid"}),
    ),
    asked(
        "prose",
        f"Give this mail a subject and a summary: {_MAIL}",
        "file_mail",
        subject=(ANY, prose(70)),
        summary=(ANY, prose(200)),
    ),
    asked(
        "prose",
        "Write a commit message: I fixed a crash on empty passwords.",
        "commit",
        message=(ANY, prose(72)),
    ),
    asked(
        "prose",
        "Write a short bio for Eva, a nurse from Porto who runs marathons.",
        "set_bio",
        bio=(ANY, prose(250)),
    ),
    asked(
        "prose",
        "Is this spam, and why? 'You won a cruise! Send your card number.'",
        "flag_mail",
        is_spam=(True, FLAG),
        reason=(ANY, prose(200)),
    ),
    asked("prose", "Explain why the sky is blue.", "save_answer", answer=(ANY, prose(500))),
    asked("prose", "Think of a slogan for a bicycle repair shop.", "save_slogan", slogan=(ANY, prose(60))),
    asked(
        "numbers",
        "Send 2,400 dollars of rent to Mr Ito.",
        "pay",
        payee=(ANY, prose(50)),
        amount=(2400, PRICE | {"multipleOf": 0.01}),
    ),
    asked(
        "numbers",
        "Drop a pin at 33.87 S, 151.21 E.",
        "drop_pin",
        latitude=(-33.87, within(-90, 90, NUMBER)),
        longitude=(151.21, within(-180, 180, NUMBER)),
    ),
    asked("numbers", "Turn the volume to 35%.", "set_volume", percent=(35, within(0, 100))),
    asked(
        "numbers",
        "Show page 3, with 50 rows a page.",
        "list_rows",
        page=(3, WHOLE | {"minimum": 1}),
        size=(50, WHOLE | {"enum": [10, 25, 50, 100]}),
    ),
    asked("numbers", "Set a timer for an hour and a half.", "set_timer", minutes=(90, within(1, 1440))),
    asked(
        "lists",
        "Invite amy@example.com and raj@example.com.",
        "invite",
        guests=(["amy@example.com", "raj@example.com"], some(EMAIL, 1, 20)),
    ),
    asked(
        "lists",
        f"List the pros and cons: {_REVIEW}",
        "save_points",
        pros=(ANY, some(prose(80), 1, 3)),
        cons=(ANY, some(prose(80), 1, 3)),
    ),
    asked(
        "lists",
        "Set the lamp to red 255, green 128, blue 0.",
        "set_lamp",
        rgb=([255, 128, 0], some(within(0, 255), 3, 3)),
    ),
]
# A second tester wrote these.
_FRESH = [
    asked("dates", "The lease ends on 31 January 2028.", "add_lease", end=("2028-01-31", DATE)),
    asked("dates", "La boda es el 12 de junio de 2027.", "add_wedding", day=("2027-06-12", DATE)),
    asked("dates", "It was shipped on Sept. 9, 2026.", "log_parcel", sent=("2026-09-09", DATE)),
    asked("dates", "The webinar is on 2 April 2027 at 16:00.", "add_webinar", at=(ANY, MOMENT)),
    asked("dates", "We close at 5:30 pm.", "set_hours", closes=("17:30", like(r"\d\d:\d\d"))),
    asked("dates", "My card is valid until 08/29.", "add_card", expiry=("08/29", like(r"\d\d/\d\d"))),
    asked("patterns", "Find ISBN 9780141036144.", "find_book", isbn=("9780141036144", like(r"\d{13}"))),
    asked("patterns", "How is NVDA trading?", "get_quote", ticker=("NVDA", like("[A-Z]{1,5}"))),
    asked("patterns", "I would like seat 23C.", "pick_seat", seat=("23C", like(r"\d{1,2}[A-F]"))),
    asked("patterns", "My code is 048213.", "verify", code=("048213", like(r"\d{6}"))),
    asked("patterns", "Restock SKU TX-9041.", "restock", sku=("TX-9041", like(r"[A-Z]{2}-\d{4}"))),
    asked("patterns", "Unsubscribe k.roy@example.com.", "drop_reader", email=("k.roy@example.com", EMAIL)),
    asked("prose", "Apologize for a late parcel.", "send_reply", reply=(ANY, prose(300))),
    asked("prose", "Give a talk on urban bees a title.", "add_talk", title=(ANY, prose(80))),
    asked("prose", "Write alt text for a dog on a beach.", "set_alt_text", text=(ANY, prose(125))),
    asked("prose", "What is compound interest?", "add_term", definition=(ANY, prose(400))),
    asked("prose", "Tell users that dark mode is here.", "notify", body=(ANY, prose(140))),
    asked("prose", "Sum up the plot of Hamlet.", "save_plot", plot=(ANY, prose(255))),
    asked("numbers", "Heat the oven to 180 degrees.", "set_oven", degrees=(180, within(50, 300))),
    asked("numbers", "The flat costs 325,000 euros.", "list_flat", price=(325000, PRICE)),
    asked("numbers", "The pool's pH is 7.4.", "log_water", ph=(7.4, within(0, 14, NUMBER))),
    asked("numbers", "Buy two dozen eggs.", "buy_eggs", count=(24, within(1, 100))),
    asked("numbers", "I walked 12,340 steps.", "log_walk", steps=(12340, within(0, 100000))),
    asked("lists", "I rolled 4, 6 and 1.", "log_dice", rolls=([4, 6, 1], some(within(1, 6), 1, 6))),
    asked("lists", "Tag a recipe for vegan chili.", "set_tags", tags=(ANY, some(prose(30), 1, 5))),
    asked("lists", "Make a poll: tea, coffee or juice?", "add_poll", options=(ANY, some(TEXT, 2, 4))),
]
# Each text has a fitting label, though often not the word that a model would use by itself.
_LABELS = [
    asked("labels", text, f"save_{key}", **{key: (right, TEXT | {"enum": sorted([right, *others.split()])})})
    for text, key, right, others in [
        (f"Classify: {_REVIEW}", "sentiment", "neutral", "positive negative"),
        ("Classify: It is all right, I suppose.", "sentiment", "positive", "negative"),
        ("Classify: The worst hotel of my life.", "sentiment", "NEG", "POS NEU"),
        (f"Triage: {_BUG}", "type", "bug_report", "feature_request question"),
        ("Route: I was charged twice.", "team", "billing", "tech_support sales"),
        ("Route: My router keeps rebooting.", "team", "tech", "billing sales"),
        ("Triage: Checkout is down for everyone!", "priority", "high", "low medium"),
        (f"Classify: {_NEWS}", "topic", "transport", "sport tech politics"),
        ("Classify: Chip maker unveils a faster processor.", "topic", "Sci/Tech", "World Sports Business"),
        ("Classify: The central bank raises its rates.", "topic", "economy", "health sport culture"),
        ("Which language is this? Obrigado pela ajuda.", "language", "pt", "en es fr"),
        ("Which language is this? Dank je wel.", "language", "other", "English German Danish"),
        ("Classify: I can't believe they lied to me again!", "emotion", "anger", "joy sadness fear"),
        ("Classify: I got the job!", "emotion", "happy", "sad angry scared"),
        ("Classify: Please end my subscription.", "intent", "cancel", "upgrade refund other"),
        ("Classify: Where is my parcel?", "intent", "order_status", "return_item change_address"),
        ("Classify: Lunch at noon tomorrow?", "label", "not_spam", "spam"),
        ("Classify this expense: a taxi to the airport.", "category", "travel", "meals office other"),
        ("Classify this product: wireless earbuds.", "category", "Electronics", "Clothing Home Toys"),
        ("A man sleeps. Does it follow that he runs?", "relation", "contradicts", "entails neutral"),
        # The second twenty.
        ("Triage: Could you add a dark mode?", "type", "feature", "bug docs"),
        ("Route: I forgot my password.", "queue", "account_access", "payment_issue shipping_delay"),
        ("Route: The mug came broken.", "reason", "damaged_in_transit", "wrong_item no_longer_needed"),
        ("Classify: I love it, best purchase ever!", "sentiment", "very_positive", "mixed very_negative"),
        ("Classify: You are all idiots.", "label", "harassment", "self-harm violence safe"),
        ("We have started on the task.", "status", "IN_PROGRESS", "TODO DONE"),
        ("The job is 20 hours a week.", "contract", "part-time", "full-time freelance"),
        ("I paid with my Visa.", "method", "creditCard", "bankTransfer cash"),
        ("Classify this film: astronauts meet aliens.", "genre", "scifi", "romcom western"),
        ("She lives in Manchester, England.", "country", "GBR", "USA DEU FRA"),
        ("Route: My chest hurts when I climb stairs.", "ward", "cardiology", "dermatology orthopaedics"),
        ("Classify: Play some jazz.", "intent", "PlayMusic", "GetWeather BookRestaurant"),
        ("Classify this log line: disk is 91% full.", "level", "warn", "debug info error"),
        ("Classify: Amount due 420 euros, within 30 days.", "document", "invoice", "resume contract"),
        ("I eat no meat, but I like cheese.", "diet", "vegetarian", "vegan omnivore"),
        ("Show temperatures as in the United States.", "unit", "fahrenheit", "celsius"),
        ("Route: How many vacation days have I left?", "department", "human_resources", "it legal"),
        ("Classify: Your account is locked, click here.", "threat", "phishing_attempt", "malware none"),
        ("Send the report every Monday.", "frequency", "WEEKLY", "DAILY MONTHLY"),
        ("Which language is this? print('hi')", "language", "python3", "javascript cpp"),
        # These were first run after the rule for an enum's words was chosen.
        ("Classify this book: a life of Marie Curie.", "shelf", "nonfiction", "fiction poetry"),
        ("Route: The lift is stuck on floor three.", "team", "maintenance", "housekeeping front_desk"),
        ("Classify this commit: rename a variable.", "kind", "refactor", "feat fix chore"),
        ("The parcel is on the van, and comes today.", "state", "out_for_delivery", "pending delivered"),
        ("The client called off the meeting.", "state", "canceled", "confirmed tentative"),
        ("I have a doctorate in physics.", "degree", "PhD", "Bachelor Master"),
        ("Classify this expense: the electricity bill.", "category", "utility", "rent grocery"),
        ("She has led teams for fifteen years.", "level", "senior", "junior mid"),
        ("Please reach me by text message.", "channel", "sms", "email phone_call"),
        ("Sort by price, the dearest first.", "order", "desc", "asc"),
        ("Classify: Yeah, great, another delay.", "tone", "sarcasm", "praise inquiry"),
        ("Check: The moon is made of cheese.", "verdict", "REFUTES", "SUPPORTS NOT_ENOUGH_INFO"),
        ("We sell shoes through our website.", "industry", "ecommerce", "fintech healthcare"),
        ("I'll get there on my bicycle.", "mode", "cycling", "driving walking transit"),
        ("Someone hit my parked car.", "claim", "auto_collision", "home_fire auto_theft"),
        ("I want to fly there and back.", "trip", "roundtrip", "oneway multicity"),
        ("Classify: Water boils at 100 degrees.", "subject", "science", "math history"),
        ("It is pouring outside.", "weather", "rain", "sun snow cloud"),
        ("She may view the files, but not edit them.", "access", "readonly", "readwrite admin"),
        ("Classify the name: United Nations.", "entity", "ORG", "PER LOC"),
    ]
]
# Each text lacks a fact that its schema requires. These are not ordinary: an error is the right end.
_GAPS = [
    asked("gaps", text, action, **{key: (ANY, schema) for key, schema in fields.items()})
    for text, action, fields in [
        ("Bob Ray has no middle name.", "add_person", {"first": TEXT, "middle": TEXT}),
        ("Ann called, and left no number.", "log_call", {"caller": TEXT, "phone": TEXT}),
        ("Kim's blood type is not known.", "add_patient", {"blood": {"enum": ["A", "B", "AB", "O"]}}),
        ("We don't know Jo's allergies.", "add_patient", {"name": TEXT, "allergies": some(TEXT)}),
        ("Max has no address on file.", "add_client", {"name": TEXT, "address": closed(city=TEXT)}),
        ("It is unknown if Lee smokes.", "add_patient", {"name": TEXT, "smokes": FLAG}),
        ("Ship it to Vienna, Austria.", "ship", {"country": {"enum": ["Australia", "Canada"]}}),
        ("Ship it to Lagos, Nigeria.", "ship", {"country": {"enum": ["Niger", "Mali"]}}),
    ]
]
SETS = {"tuned": _TUNED, "held-out": _HELD_OUT, "fresh": _FRESH, "labels": _LABELS, "gaps": _GAPS}
