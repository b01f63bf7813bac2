"""One ordered log of all that was ended, in the store and in every folder, so that no restore undoes it."""
