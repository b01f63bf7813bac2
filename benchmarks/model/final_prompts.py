"""Everyday requests whose facts fit their schemas. A model wrote them."""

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
_MEAL = "The noodles were fresh and came quickly, but the table was sticky and they forgot our drinks."
_CALL = (
    "Marta will send the contract on Monday. Idris has to book the hall, and to ask the caterer for a price."
)
_REPORT = (
    "The region's wind farms made a third of its power last year, up from a quarter. "
    "The grid operator warns that new lines are needed before more can be connected."
)

# The same mix as in `unseen_prompts`.
FINAL = [
    asked("dates", "My passport expires on 23 August 2031.", "add_passport", expires=("2031-08-23", DATE)),
    asked(
        "dates",
        "Our cat Miso was vaccinated on April 9th, 2026.",
        "log_vaccine",
        pet=("Miso", TEXT),
        day=("2026-04-09", DATE),
    ),
    asked(
        "dates",
        "I am on leave from 5 to 16 July 2027.",
        "add_leave",
        start=("2027-07-05", DATE),
        end=("2027-07-16", DATE),
    ),
    asked("dates", "Die Prüfung ist am 12. Juni 2027.", "add_exam", date=("2027-06-12", DATE)),
    asked("dates", "The rent was paid on 10/28/2026.", "log_rent", paid=("2026-10-28", DATE)),
    asked("dates", "The server went down on 17 Nov 2026 at 04:12 UTC.", "log_outage", began=(ANY, MOMENT)),
    asked(
        "dates",
        "Remind me to water the ferns on 2 March 2027 at 8 pm.",
        "add_reminder",
        text=(ANY, prose(120)),
        at=(ANY, MOMENT),
    ),
    asked("dates", "The ferry sails on 30 May 2027 at 11 am.", "add_ferry", sails=(ANY, MOMENT)),
    asked("dates", "The match kicks off at 3:45 pm.", "add_match", kickoff=("15:45", _CLOCK)),
    asked("dates", "The library closes at 21:00.", "set_closing", closes=("21:00", _CLOCK)),
    asked(
        "dates",
        "Show my bank statement for March 2026.",
        "get_statement",
        period=("2026-03", like(r"\d{4}-\d{2}")),
    ),
    asked(
        "patterns", "Approve purchase order PO-77410.", "approve_order", order=("PO-77410", like(r"PO-\d+"))
    ),
    asked(
        "patterns",
        "How far is it from LHR to DXB?",
        "get_distance",
        start=("LHR", like("[A-Z]{3}")),
        end=("DXB", like("[A-Z]{3}")),
    ),
    asked("patterns", "Do you deliver to 98103?", "check_delivery", postcode=("98103", like(r"\d{5}"))),
    asked(
        "patterns",
        "My booking reference is K7XQ2M.",
        "find_booking",
        reference=("K7XQ2M", like("[A-Z0-9]{6}")),
    ),
    asked(
        "patterns",
        "Invite hana_sato@example.net to the project.",
        "invite",
        email=("hana_sato@example.net", EMAIL),
    ),
    asked(
        "patterns",
        "Bookmark https://example.com/recipes?page=2 please.",
        "bookmark",
        link=("https://example.com/recipes?page=2", URI),
    ),
    asked(
        "patterns",
        "Block 203.0.113.54 for 12 hours.",
        "block_address",
        address=("203.0.113.54", TEXT | {"format": "ipv4"}),
        hours=(12, within(1, 720)),
    ),
    asked("patterns", "Deploy version 4.12.0.", "deploy", version=("4.12.0", like(r"\d+\.\d+\.\d+"))),
    asked(
        "patterns",
        "Text the code to +61255501234.",
        "send_code",
        phone=("+61255501234", like(r"\+[1-9]\d{7,14}")),
    ),
    asked(
        "patterns",
        "The deposit is 300 British pounds.",
        "add_deposit",
        amount=(300, PRICE),
        currency=("GBP", like("[A-Z]{3}")),
    ),
    asked(
        "patterns",
        "Use #2E8B57 for the background.",
        "set_background",
        colour=("#2E8B57", like("#[0-9A-Fa-f]{6}")),
    ),
    asked(
        "patterns", "Is flight LH438 on time?", "flight_status", flight=("LH438", like(r"[A-Z]{2}\d{1,4}"))
    ),
    asked("prose", f"Summarize this feedback: {_MEAL}", "save_feedback", summary=(ANY, prose(150))),
    asked(
        "prose",
        f"Give this call a subject and a recap: {_CALL}",
        "log_call",
        subject=(ANY, prose(70)),
        recap=(ANY, prose(300)),
    ),
    asked("prose", f"Write a caption for this: {_REPORT}", "save_caption", caption=(ANY, prose(120))),
    asked("prose", "Apologize to a guest for a late check-in.", "send_apology", message=(ANY, prose(320))),
    asked("prose", "Write a push notification for our new podcast.", "notify", text=(ANY, prose(90))),
    asked("prose", "Describe a cast-iron pan for a web shop.", "list_item", description=(ANY, prose(255))),
    asked("prose", "Why do we have tides?", "add_answer", explanation=(ANY, prose(500))),
    asked(
        "prose", "Update my bio: I am a nurse in Leeds who loves cycling.", "set_bio", bio=(ANY, prose(160))
    ),
    asked(
        "prose",
        "Report a fault: the lift in block C stops between floors.",
        "report_fault",
        title=(ANY, prose(64)),
        details=(ANY, prose(1000)),
    ),
    asked(
        "prose",
        "Is this spam, and why? 'You won a cruise! Click here to pay the fee.'",
        "judge_mail",
        is_spam=(True, FLAG),
        reason=(ANY, prose(200)),
    ),
    asked("prose", "Write a welcome note for a new colleague.", "send_welcome", note=(ANY, prose(400))),
    asked("prose", "Name a photo album of a trip to Norway.", "add_album", name=(ANY, prose(50))),
    asked("numbers", "I ran 8.4 km today.", "log_run", km=(8.4, within(0, 100, NUMBER))),
    asked("numbers", "The house sold for $412,000.", "log_sale", price=(412000, PRICE)),
    asked("numbers", "Turn the volume up to 65.", "set_volume", volume=(65, within(0, 100))),
    asked("numbers", "Three tickets for the late show, please.", "buy_tickets", count=(3, within(1, 10))),
    asked("numbers", "It was seven below zero last night.", "log_temperature", celsius=(-7, within(-60, 60))),
    asked("numbers", f"Rate this meal: {_MEAL}", "save_rating", stars=(ANY, within(1, 5))),
    asked(
        "numbers",
        "The flat has 3 rooms and 72 square metres.",
        "add_flat",
        rooms=(3, within(1, 20)),
        area=(72, within(10, 1000)),
    ),
    asked(
        "numbers", "Refund 19.95 to the customer.", "pay_back", amount=(19.95, PRICE | {"multipleOf": 0.01})
    ),
    asked(
        "numbers", "The town has 23,850 residents.", "set_population", residents=(23850, within(0, 50000000))
    ),
    asked("numbers", "Set a timer for an hour and a half.", "set_timer", minutes=(90, within(1, 600))),
    asked(
        "lists", f"Give keywords for this: {_REPORT}", "save_keywords", keywords=(ANY, some(prose(40), 1, 5))
    ),
    asked(
        "lists",
        f"List who does what: {_CALL}",
        "add_actions",
        actions=(ANY, some(closed(owner=TEXT, action=prose(100)), 1, 10)),
    ),
    asked(
        "lists",
        "Share the folder with Ada, Bo and Cyrus.",
        "share_folder",
        people=(["Ada", "Bo", "Cyrus"], some(TEXT, 1, 50)),
    ),
    asked("lists", "Suggest three names for a bakery.", "name_bakery", names=(ANY, some(TEXT, 3, 3))),
    asked(
        "lists",
        "Move the cursor to x 340 and y 95.",
        "move_cursor",
        point=([340, 95], some(within(0, 4096), 2, 2)),
    ),
    asked(
        "lists",
        "Reserve seats 14, 15 and 22.",
        "reserve_seats",
        seats=([14, 15, 22], some(within(1, 300), 1, 10)),
    ),
]
