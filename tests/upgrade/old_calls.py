"""What every release before 0.4 sends to its store, to read a record and to bind an id."""

import contextlib
import sqlite3

from pymongo.errors import PyMongoError

REFUSED = sqlite3.Error, PyMongoError


class OldSqlite:
    """It keeps its connection, as a coordinator that sleeps does."""

    def __init__(self, path):
        self._db = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        self._db.execute("PRAGMA journal_mode = WAL")
        self._db.execute(
            "CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB, revision INTEGER)"
        )

    def get(self, key):
        return self._db.execute("SELECT value, revision FROM records WHERE key = ?", (key,)).fetchone()

    def insert(self, key, value):
        self._db.execute("INSERT INTO records VALUES (?, ?, ?)", (key, value, 1))

    def cas(self, key, revision, value):
        update = "UPDATE records SET value = ?, revision = revision + 1 WHERE key = ? AND revision = ?"
        return self._db.execute(update, (value, key, revision)).rowcount == 1

    def delete(self, key):
        self._db.execute("DELETE FROM records WHERE key = ?", (key,))

    def scan(self):
        return dict(self._db.execute("SELECT key, value FROM records WHERE key >= '' ORDER BY key"))

    def close(self):
        self._db.close()


class OldMongo:
    def __init__(self, database):
        self._records = database["records"]

    def get(self, key):
        found = self._records.find_one({"_id": key})
        return found and (found["value"], found["revision"])

    def insert(self, key, value):
        self._records.insert_many([{"_id": key, "value": value, "revision": 1}], ordered=False)

    def cas(self, key, revision, value):
        change = {"$set": {"value": value, "revision": revision + 1}}
        return bool(self._records.update_one({"_id": key, "revision": revision}, change).matched_count)

    def delete(self, key):
        self._records.delete_one({"_id": key})

    def scan(self):
        self._records.database["barriers"].update_one({"_id": 0}, {"$inc": {"n": 1}}, upsert=True)
        return {each["_id"]: each["value"] for each in self._records.find({"_id": {"$gte": ""}}).sort("_id")}

    def close(self):
        pass


def failures(old, key):
    """The error of each kind of call, or None where it went through."""

    def failure(call, *arguments):
        try:
            call(*arguments)
        except REFUSED as error:
            return str(error)
        return None

    calls = (old.get, key), (old.scan,), (old.cas, key, 1, b"2"), (old.insert, "new", b""), (old.delete, key)
    return [failure(*call) for call in calls]


def binds_anew(old, key):
    with contextlib.suppress(*REFUSED):
        old.insert(key, b"a second answer")
        return True
    return False


def opens_folder(folder):
    """Their first step in a coordinator's folder."""
    with contextlib.suppress(OSError), (folder / "owner.lock").open("a"):
        return True
    return False
