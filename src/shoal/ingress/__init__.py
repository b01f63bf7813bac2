"""A role's public HTTP port: who gets the process's time there, and in what order."""
