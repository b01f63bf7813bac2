"""The release. It changes whenever the workers' protocol or a stored format does."""

__version__ = "0.3.0"
