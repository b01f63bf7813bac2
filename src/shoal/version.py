"""The release. It changes whenever the workers' protocol or a stored format does."""

__version__ = "0.4.1"
# The newest. It rises with any change to the bits that a model's folder yields.
ARITHMETIC_LEVEL = 2
