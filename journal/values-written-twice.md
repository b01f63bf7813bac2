# Values that are written twice

[Keeping every wanted value](every-wanted-value.md) has since replaced this page's comparison, and an enum's forced choice.

**Problem.** After [the rule that values are the model's](values-are-the-models.md), a scripted model still showed four silent changes. `"650"` for a number could come back as 65.
`"split(",")"` ended at its bare quote. A list of answers became its first. And a call's second try could reword `Ann` as `Bob`.
They had one cause: a push was judged by one token, with a regular expression for each case, and nothing compared what came of it.

**Decision.** One rule. Where the refused token does not tell what the model means, the model writes on by itself until that is plain (`lookahead.py`). Those tokens are taken back.
A value that it wrote so, or before its call had a name, is `Meant` (`meant.py`), which says of any further text whether it still spells that value.
This replaced the held quote, the held comma, seven patterns for the starts of values, the rule for an enum's hyphens, and the comparison of a call's two tries.

## Options

| option | why not |
| --- | --- |
| Refuse every value of the wrong type | `"30"` and `True` are harmless |
| Keep the tokens, and strip the quotes from the text | The text would not match its scores, and a front would need the schema |
| Dictate the whole value after a look ahead | An engine may take over amid that value, and knows nothing of tokens that were taken back |
| Refuse every `[` in place of an object | "List three colours in JSON" begins so, and `{"colours": [...]}` loses nothing |

I had believed, as the earlier page did, that a takeover also forbids the comparison. It forbids only steering. The second value is held until it is whole, and only its first token is steered.
Whoever takes over after that token draws the same rest, which has passed already. A call's first try stays in the reply, so there every token can be dictated.

An object after a list of several is refused if its first key is one of the first item's, if its schema has no place for a list, or if it ends before a second item.
Its items were at first not compared with the list's. [The first now is](#what-a-review-found).

My first version also dictated an enum's word that the model had to choose, and so turned `Austria` into `Australia` again. No scripted test saw it. Granite's `--prompts gaps` did, by falling from four errors to none.

## What a second reading found

With a scripted model, these were changed in silence too. All are now kept or refused.

| the model wrote | it became |
| --- | --- |
| `"New York"` under an enum with `"Newark"`, by the rule for hyphens | `"Newark"` |
| `"2 million"`, `"1,5"` or `"-3 kg"` in a call's first try | 2, 15, -3 |
| `"no idea"` or 7 for a boolean; `"yes"` | Either boolean |
| An object for a string; a string for a list or an object | Anything |
| `nine` for an integer or null, which begins as `null` does | Any number |
| A raw carriage return or another control character in a string | Another character |

## What a review found

A model-run review tried about 130 new scripted replies, in Granite's vocabulary, with tokens of one byte, of two, and of full length. These were changed in silence, and are now kept or refused.

| the model wrote | it became | cause |
| --- | --- | --- |
| `"5" million`; `"x", "y"` for a list | 5; `["x"]` | A look ahead stopped at the closing quote |
| `5, 000`, `5"10`, `Apt #5`, `"007"` | 5, 5, `"Apt"`, 7 | What was taken for punctuation, a comment or padding belonged to the value |
| `tbd` or `nurse` in short tokens; `true or false` | `true`, `null`; `true` | Only numbers were guarded once begun |
| `true`, `"-10"`, `5 lb`, `["Austria"]` or `"è"` under an enum | `"no"`, `"10"`, `"5 kg"`, `"Australia"`, `"é"` | Any listed word with the same digits could be chosen |
| A map of two keys in a call's first try | A map of one | Only keys that every choice listed had to come again |
| A list that lacks a comma, or has one too many; a second list or number after the answer | Fewer items, or more | They counted as punctuation |
| `[{"a": 650}]` as the whole answer | `{"a": 500}` | Nothing was compared |

For the last, the first item's values must come again, under the same keys or under new ones, since `{"all": [...]}` loses nothing. Two stricter rules were rejected by reasoning, and not measured.
To read the whole list would double a reply's time, and could not go beyond 256 tokens. To compare after an unlikely draw would refuse a reply that invents its items, as "list three names" does,
for differing from the greedy look ahead. That difference is the temperature's, and not the schema's.

The review also found that a lie could mark a draw as unlucky for good. If the string then broke its limits, that token was taken back again each time. Each pick now replaces what was noted at its place.

## Fewer errors

Granite 3.1 1B ended 19 of 468 ordinary replies with an error, when run again for this page. Eight ignored or overran a pattern at any temperature, or wrote too much prose. Four listed too many keywords.
Five followed an unlucky draw at temperature 1, such as the `6` of `6:45`, which a pattern allows and then can't end. Two were second tries that reworded.

The changes were chosen on 106 replies that are prone to errors: `--prompts prone`, and eleven prompts of the earlier sets. All prompts and right answers are model-written.
A wrong reply has a wrong fact, most often from calling the wrong tool.

| change | right | wrong | errors |
| --- | --- | --- | --- |
| The rule above, alone | 65 | 5 | 36 |
| A pattern's shape, such as `XX-000` | 69 | 13 | 24 |
| Each pattern in words, "never more than" for lists, and shorter prose | 71 | 8 | 27 |
| **A short string's unlucky draws are taken back** | 70 | 5 | 31 |
| That, shorter prose, each pattern in words, and `[A-Z]{2}` as "the standard abbreviation" | 76 | 8 | 22 |
| The same without the pattern itself | 77 | 8 | 21 |
| The same, and the form of a call is explained | 76 | 6 | 24 |
| The same, in the user's message | 65 | 17 | 24 |
| Unlucky draws, shorter prose, words only for letter and digit codes, `HH:MM`, and "nothing else" after other patterns | 81 | 10 | 15 |

The lowest count of errors is a trap. Shown a shape, Granite copied it: `XXX` for a currency. `HH:MM` turned 7:20 into `20:20`, and "nothing else" turned `PAY-392` into `PATCH-392`.
So I kept the last row without those two hints. No wording helped lists. Numbers are never drawn again, since that had invented some.

| errors, and right facts | before | after |
| --- | --- | --- |
| `unseen`, 312 replies, written before the changes and first run after them | 14; 196 of 240 | 11; 198 |
| The three earlier sets, 468 replies | 19; 312 of 390 | 12; 314 |
| `labels`, 360 replies | 9 | 8 |

**The aim of 1% is still missed,** at 3.5% of the unseen replies, and a fall from 14 to 11 may be chance. Those errors showed that I had lost the hint for prose of 30 to 41 characters.
With it back they are 8, or 2.6%, which is no longer an unseen figure. In all eight the value does break its schema: `7:15`, `9:30`, `11-2026`, a colour that does not begin with `#`, a word repeated without end.
Padding would be a guess again, and a wrong one for `7:15`, which was in the evening. Three were right at temperature 0, but drawn before the tool's name, where no grammar holds them yet.
Taking such draws back is the next thing to try. No larger model was measured.

On 28 replies whose fact breaks its pattern, such as a postcode of four digits, the model itself wrote a fitting value 3 times before and 4 times after. Each was `USD` for `USDT`.

## Costs

A look ahead takes a pass for each token, and in `shoal reference --check` a sweep. A short string with limits may come in one burst, and is written once more for each unlucky draw that has to go.

**Tests.** `tests/model/test_rewrites.py`, and `tests/engine/test_doubts.py` for takeovers.
