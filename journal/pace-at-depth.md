# The pace and the drafts at 60 layers

## Drafts

The figures are being measured.
