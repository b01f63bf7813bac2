"""Everyday errands, whose facts fit their schemas. A model wrote them.

Calls are left to the model, so Granite is free to write their arguments before their names.
"""

from benchmarks.model.office_prompts import asked, one_of, record
from benchmarks.model.ordinary_prompts import ANY, DATE, EMAIL, FLAG, NUMBER, TEXT, WHOLE, like

_RECORDS = [
    record("", "Set the oven to 180 degrees.", "set_oven", degrees=(180, WHOLE | {"maximum": 300})),
    record("", "Book a table for 4 at Nonna's.", "book_table", guests=(4, WHOLE), place=(ANY, TEXT)),
    record("", "Renew my library book until 3 May 2027.", "renew_book", until=("2027-05-03", DATE)),
    record("", "Send the photos to ida@example.org.", "send_photos", to=("ida@example.org", EMAIL)),
    record("", "Top up my bus card with 12.50 euros.", "top_up_card", euros=(12.5, NUMBER)),
    record("", "Turn the porch light off.", "switch_light", room=(ANY, TEXT), on=(False, FLAG)),
    record("", "Start a wool wash.", "start_wash", cycle=("wool", one_of("cotton wool quick"))),
    record("", "Track parcel RB482913.", "track_parcel", code=("RB482913", like(r"[A-Z]{2}\d{6}"))),
    record("", "Wake me at 06:40.", "set_alarm", at=("06:40", like(r"\d{2}:\d{2}"))),
    record("", "Put oat milk on my shopping list.", "add_to_list", item=("oat milk", TEXT)),
    record("", "Water the tomatoes for 15 minutes.", "water_bed", bed=(ANY, TEXT), minutes=(15, WHOLE)),
    record(
        "",
        "Rate the film Heat 4 stars.",
        "rate_film",
        title=("Heat", TEXT),
        stars=(4, WHOLE | {"maximum": 5}),
    ),
    record("", "Find a train from Ghent to Lille.", "find_train", start=("Ghent", TEXT), end=("Lille", TEXT)),
    record("", "Log my weight as 71.3 kg.", "log_weight", kg=(71.3, NUMBER | {"minimum": 0})),
    record(
        "", "Name my new playlist Rainy Days.", "name_playlist", name=("Rainy Days", TEXT | {"maxLength": 30})
    ),
    record("", "Order a large coffee.", "order_coffee", size=("large", one_of("small medium large"))),
    record("", "Print 25 copies of the flyer.", "print_document", document=(ANY, TEXT), copies=(25, WHOLE)),
    record("", "Set the freezer to -18.", "set_freezer", celsius=(-18, WHOLE | {"maximum": 0})),
    record("", "Cancel my dentist visit on 2027-02-11.", "cancel_visit", day=("2027-02-11", DATE)),
    record(
        "",
        "Pay for 2 hours of parking in zone C.",
        "pay_parking",
        hours=(2, WHOLE),
        zone=("C", one_of("A B C")),
    ),
]
_WAYS = "schema", "one tool", "three tools"
ERRANDS = [
    [(way, body, facts) for way, (_, body, facts) in zip(_WAYS, asked(_RECORDS, number, "auto"), strict=True)]
    for number in range(len(_RECORDS))
]
