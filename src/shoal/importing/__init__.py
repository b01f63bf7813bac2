"""From a Hugging Face checkpoint to a model folder.

Weights are rotated and rounded to int8, with a scale for each row, or for each expert's `down`. Constant
multipliers are folded into the scales. A short text runs through each layer, whose floor becomes the median
exponent that a token's loudest expert needs, less two.
"""

from shoal.importing.importer import import_model
from shoal.importing.imports import find_or_import, reuse

__all__ = ["find_or_import", "import_model", "reuse"]
