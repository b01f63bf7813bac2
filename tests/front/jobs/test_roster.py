"""Which front runs a job, in virtual time."""

from msgspec.structs import replace

from shoal.front.jobs.records import Name, QueueEntry
from shoal.front.jobs.roster import SCAN_S, SILENT_S, Roster


def queue_entry(number, front="a", account="ada"):
    return QueueEntry(Name(str(number), str(number), 0), "response", account, front, number, 1e9, 1)


QUEUE_ENTRIES = [queue_entry(number) for number in range(40)]


def play(rosters, seconds, unfit=()):
    for now_s in seconds:
        for roster in rosters:
            roster.tick(roster not in unfit, now_s)
            news = roster.tell()
            for other in rosters:
                other.hear(news, now_s)


def three():
    rosters = [Roster(name, 0) for name in "abc"]
    play(rosters, range(10))
    return rosters


def shares(*rosters):
    assert all(sum(roster.is_mine(each) for roster in rosters) == 1 for each in QUEUE_ENTRIES)
    return [sum(map(roster.is_mine, QUEUE_ENTRIES)) for roster in rosters]


def test_a_silent_fronts_jobs_are_shared_out_until_it_is_back():
    a, b, c = three()
    assert shares(a, b, c) == [40, 0, 0]
    play([b, c], range(10, 11 + int(SILENT_S)))
    assert min(shares(b, c)) > 10
    play([a, b, c], [20])
    assert shares(a, b, c) == [40, 0, 0]


def test_an_unfit_front_keeps_its_jobs_only_if_no_other_is_fit():
    a, b, c = rosters = three()
    play(rosters, [10], unfit=[a, b])
    assert shares(a, b, c) == [0, 0, 40]
    play(rosters, [11], unfit=rosters)
    assert shares(a, b, c) == [40, 0, 0]


def test_a_front_that_starts_or_wakes_listens_before_it_takes_any():
    for roster in three()[1], Roster("d", 0):
        roster.tick(True, 100)
        assert not any(map(roster.is_mine, QUEUE_ENTRIES))
        play([roster], range(101, 105))
        assert shares(roster) == [40]


def test_the_store_is_read_once_a_minute_and_after_lost_news():
    a, b, _ = rosters = three()
    assert b.begin_scan(10)
    play(rosters, range(10, 20))
    assert not b.begin_scan(20)
    a.tell()
    play(rosters, [20])
    assert b.begin_scan(21) and not b.begin_scan(20 + SCAN_S) and b.begin_scan(21 + SCAN_S)


def test_news_that_comes_during_a_scan_outranks_it():
    a, b, _ = three()
    ended, kept, new = QUEUE_ENTRIES[:3]
    b.begin_scan(10)
    a.change(ended.name, None)
    a.change(new.name, new)
    b.hear(a.tell(), 10)
    b.end_scan([ended, kept])
    assert list(b.queue_entries.values()) == [kept, new]


def test_accounts_take_turns_in_line():
    roster, queue_entries = Roster("a", 0), [*QUEUE_ENTRIES[:3], queue_entry(3, account="bob")]
    for each in queue_entries:
        roster.change(each.name, each)
    assert [roster.place(each.name) for each in queue_entries] == [1, 3, 4, 2]
    roster.change(queue_entries[0].name, replace(queue_entries[0], has_started=True))
    roster.change(queue_entries[0].name, queue_entries[0])  # Late news.
    roster.tick(True, 0)
    assert [roster.place(each.name) for each in queue_entries] == [None, 1, 3, 2]
