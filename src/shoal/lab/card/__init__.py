"""An emulated GPU for the trunk's process. It moves real bytes, and takes ASSUMED times."""
