# Keywords were ignored, and steps overflowed

**Keywords.** Under `nullable: true`, Granite could not write null, and made up an age. A list named the keywords to refuse, so every other was ignored.
Now a list names the annotations, and any keyword that is neither one of them nor enforced is refused. `nullable` lets null pass `enum` and `$ref` too.
OpenAPI 3.0.3 wants null listed in the `enum`, but read so, the model would again have to make up a value.

**Steps.** Under `multipleOf` 1/1024, 1 was forbidden and 1.0005950217 allowed. llguidance adds decimals up in 32 bits, and only the step's digits were checked, not its decimals.

| option | result |
| --- | --- |
| [The remainder in a rule's parameter](remainders-in-parameters.patch), a lexeme for each digit | It would cover every step of eight digits. But it refused valid numbers such as 103424 under 101, for a cause that I did not find, and ran into the parser's limits. Dropped |
| llguidance for up to eight digits | Against exact fractions, it refused a maximum that ends in a zero, and ran out of fuel. 2²⁰ ran out of time on a busy machine, so the load decided the answer |
| Our long division for denominators up to 2,048, and llguidance for five digits and eight decimals, with its bounds moved out by one last place | Kept. Other steps are refused by name |

**What is left.** Of 120 steps of up to five digits, most drawn at random with bounds, none allowed a wrong number. But 8 were refused by name, and one forbade a valid number
(`tests/open/test_long_steps.py`). So `tests/model/test_schema_keywords.py` draws only steps of one or two digits, beside a list of longer ones.
Long whole steps are slow: 86,400 passed in 31 s on a busy machine, where no other step took over 6 s, so the list has 3,600.
