"""More everyday requests whose facts fit their schemas. A model wrote them."""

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
    asked,
    closed,
    like,
    prose,
    some,
    within,
)

_CLOCK = like(r"\d{2}:\d{2}")
_STAY = "The room was spotless and the staff were kind, but the street was noisy and breakfast cost extra."
_NOTES = "We agreed to hire a second designer. Priya will draft the advert, and Tom will check the budget."
_STUDY = (
    "A study of 900 adults found that those who slept under six hours caught colds more often. "
    "The authors advise regular bedtimes, and say that more research is needed on shift workers."
)

# The kinds that end with an error most often. Changes were chosen on these, so their rate says little.
PRONE = [
    asked("dates", "The bus leaves at 7:20.", "add_bus", leaves=("07:20", _CLOCK)),
    asked("dates", "Yoga starts at 8 am.", "add_class", starts=("08:00", _CLOCK)),
    asked("patterns", "She moved to Lyon in France.", "set_home", country=("FR", like("[A-Z]{2}"))),
    asked("patterns", "Our office is in Denver, Colorado.", "add_office", state=("CO", like("[A-Z]{2}"))),
    asked("patterns", "Bill me in Swiss francs.", "set_billing", currency=("CHF", like("[A-Z]{3}"))),
    asked("patterns", "Switch the app to Italian.", "set_language", language=("it", like("[a-z]{2}"))),
    asked(
        "patterns",
        "Publish the post 'Ten Winter Soups'.",
        "publish",
        slug=("ten-winter-soups", like("[a-z0-9-]+")),
    ),
    asked("patterns", "Reopen case HR-77.", "reopen_case", case=("HR-77", like(r"[A-Z]+-\d+"))),
    asked("patterns", "Call me on (212) 555-0187.", "call_back", phone=("2125550187", like(r"\d{10}"))),
    asked("prose", "Sum up the story of Moby-Dick.", "save_story", summary=(ANY, prose(200))),
    asked("prose", "Give an essay on remote work a title.", "add_essay", title=(ANY, prose(50))),
    asked("prose", "Explain how vaccines work.", "save_note", note=(ANY, prose(300))),
    asked(
        "lists",
        "Tag a photo of children who build a snowman in a park.",
        "tag_photo",
        tags=(ANY, some(TEXT, 1, 4)),
    ),
    asked("lists", "What should I pack for a hike?", "save_list", items=(ANY, some(TEXT, 1, 6))),
]
# The same mix as the first three sets, twice over. Written before those changes, and run once after them.
UNSEEN = [
    asked("dates", "The car's inspection is on 19 May 2027.", "add_inspection", day=("2027-05-19", DATE)),
    asked(
        "dates",
        "Sam joined the firm on October 1st, 2019.",
        "add_employee",
        name=("Sam", TEXT),
        joined=("2019-10-01", DATE),
    ),
    asked(
        "dates",
        "Rent a van from 11 to 13 March 2027.",
        "rent_van",
        first=("2027-03-11", DATE),
        last=("2027-03-13", DATE),
    ),
    asked("dates", "Le concert a lieu le 4 juillet 2027.", "add_concert", date=("2027-07-04", DATE)),
    asked("dates", "The warranty ran out on 12/15/2025.", "log_warranty", ended=("2025-12-15", DATE)),
    asked("dates", "The backup finished on 3 Jan 2027 at 23:40 UTC.", "log_backup", finished=(ANY, MOMENT)),
    asked(
        "dates",
        "Book a call with Ines on 7 December 2026 at 9 am.",
        "book_call",
        topic=(ANY, prose(100)),
        start=(ANY, MOMENT),
    ),
    asked("dates", "The auction ends on 28 February 2027 at 6 pm.", "add_auction", ends=(ANY, MOMENT)),
    asked("dates", "Dinner is at 7:15 pm.", "book_table", time=("19:15", _CLOCK)),
    asked("dates", "The shop opens at 9:30.", "set_opening", opens=("09:30", _CLOCK)),
    asked(
        "dates", "Get my payslip for November 2026.", "get_payslip", month=("2026-11", like(r"\d{4}-\d{2}"))
    ),
    asked("dates", "The milk is best before 6 Feb 2027.", "add_food", best_before=("2027-02-06", DATE)),
    asked("patterns", "Refund invoice INV-20931.", "refund", invoice=("INV-20931", like(r"INV-\d+"))),
    asked(
        "patterns",
        "Find flights from JFK to SFO.",
        "find_flights",
        origin=("JFK", like("[A-Z]{3}")),
        destination=("SFO", like("[A-Z]{3}")),
    ),
    asked("patterns", "Are there stores near 60614?", "find_stores", zip=("60614", like(r"\d{5}"))),
    asked("patterns", "Use the coupon SPRING25.", "use_coupon", code=("SPRING25", like("[A-Z0-9]{4,12}"))),
    asked(
        "patterns",
        "Send the receipt to m.okafor@example.com.",
        "send_receipt",
        to=("m.okafor@example.com", EMAIL),
    ),
    asked(
        "patterns",
        "Fetch https://example.org/news/today for me.",
        "fetch_page",
        url=("https://example.org/news/today", URI),
    ),
    asked(
        "patterns",
        "Ping 198.51.100.7 four times.",
        "ping",
        host=("198.51.100.7", TEXT | {"format": "ipv4"}),
        count=(4, within(1, 100)),
    ),
    asked("patterns", "Revert commit 9fceb02.", "revert", commit=("9fceb02", like("[0-9a-f]{7,40}"))),
    asked(
        "patterns",
        "My number is +442079460958.",
        "set_phone",
        phone=("+442079460958", like(r"\+[1-9]\d{7,14}")),
    ),
    asked(
        "patterns",
        "The fee is 40 US dollars.",
        "add_fee",
        amount=(40, PRICE),
        currency=("USD", like("[A-Z]{3}")),
    ),
    asked("patterns", "Paint the button #FF8800.", "paint", colour=("#FF8800", like("#[0-9A-Fa-f]{6}"))),
    asked("patterns", "Enrol me in the course CS101.", "enrol", course=("CS101", like(r"[A-Z]{2,4}\d{3}"))),
    asked("prose", f"Summarize this review: {_STAY}", "save_review", summary=(ANY, prose(160))),
    asked(
        "prose",
        f"Give these notes a title and a summary: {_NOTES}",
        "file_notes",
        title=(ANY, prose(80)),
        summary=(ANY, prose(280)),
    ),
    asked("prose", f"Write a headline for this: {_STUDY}", "save_headline", headline=(ANY, prose(100))),
    asked("prose", "Thank a customer for her first order.", "send_thanks", message=(ANY, prose(300))),
    asked("prose", "Write a subject line for our autumn sale.", "set_subject", subject=(ANY, prose(78))),
    asked("prose", "Describe a wool scarf for a catalogue.", "add_product", description=(ANY, prose(250))),
    asked("prose", "What is photosynthesis?", "add_card", answer=(ANY, prose(500))),
    asked("prose", "Set my status: I am at the dentist until three.", "set_status", status=(ANY, prose(100))),
    asked(
        "prose",
        "Open a ticket: the printer on floor two jams on every page.",
        "open_ticket",
        title=(ANY, prose(60)),
        body=(ANY, prose(1000)),
    ),
    asked(
        "prose",
        "Is this polite, and why? 'Send it now, I won't ask again.'",
        "judge_tone",
        is_polite=(False, FLAG),
        reason=(ANY, prose(200)),
    ),
    asked("prose", "Write an out-of-office note for next week.", "set_away", note=(ANY, prose(400))),
    asked("prose", "Name a playlist for a rainy Sunday.", "add_playlist", name=(ANY, prose(50))),
    asked("numbers", "The parcel weighs 2.75 kg.", "weigh", kilograms=(2.75, within(0, 30, NUMBER))),
    asked("numbers", "Her salary is $84,500 a year.", "set_salary", salary=(84500, PRICE)),
    asked("numbers", "Dim the lights to 40 percent.", "dim", level=(40, within(0, 100))),
    asked("numbers", "A table for six, please.", "reserve", people=(6, within(1, 20))),
    asked("numbers", "Set the freezer to minus 18.", "set_freezer", celsius=(-18, within(-30, 0))),
    asked("numbers", f"Score this review: {_STAY}", "save_score", score=(ANY, within(1, 10))),
    asked(
        "numbers",
        "Leo is 34 years old and 181 cm tall.",
        "add_member",
        age=(34, within(0, 120)),
        height_cm=(181, within(50, 250)),
    ),
    asked("numbers", "Tip the driver 4.50.", "tip", amount=(4.5, PRICE | {"multipleOf": 0.01})),
    asked("numbers", "The odometer shows 120,400 km.", "log_mileage", km=(120400, within(0, 2000000))),
    asked("numbers", "Snooze it for a quarter of an hour.", "snooze", minutes=(15, within(1, 120))),
    asked("lists", f"Give topics for this: {_STUDY}", "save_topics", topics=(ANY, some(prose(40), 1, 5))),
    asked(
        "lists",
        f"List the tasks: {_NOTES}",
        "add_tasks",
        tasks=(ANY, some(closed(who=TEXT, what=prose(100)), 1, 10)),
    ),
    asked(
        "lists",
        "Add rice, lentils and onions to my list.",
        "add_groceries",
        items=(["rice", "lentils", "onions"], some(TEXT, 1, 50)),
    ),
    asked("lists", "Suggest two names for a sailing boat.", "name_boat", names=(ANY, some(TEXT, 2, 2))),
    asked(
        "lists", "Resize the image to 1280 by 720.", "resize", size=([1280, 720], some(within(1, 8192), 2, 2))
    ),
    asked("lists", "Print pages 2, 5 and 9.", "print_pages", pages=([2, 5, 9], some(within(1, 999), 1, 20))),
]
