"""The simpler policies that the product is measured against.

Each module replaces one role of a coordinator through the `[modules]` setting: `--dispatch NAME` runs
`<NAME>_dispatch` as the dispatcher, and `--placement NAME` runs `<NAME>_placement` as the steward.
"""
