# Keywords were ignored, and steps overflowed

**Keywords.** Under `nullable: true`, Granite could not write null, and made up an age. A list named the keywords to refuse, so every other was ignored.
Now a list names the annotations, and any keyword that is neither one of them nor enforced is refused. `nullable` lets null pass `enum` and `$ref` too.
OpenAPI 3.0.3 wants null listed in the `enum`, but read so, the model would again have to make up a value.

**Steps.** Under `multipleOf` 1/1024, 1 was forbidden and 1.0005950217 allowed. llguidance adds decimals up in 32 bits, and only the step's digits were checked, not its decimals.

| option | result |
| --- | --- |
| [The remainder in a rule's parameter](remainders-in-parameters.patch), a lexeme for each digit | It would cover every step of eight digits. But it refused valid numbers such as 103424 under 101, for a cause that I did not find, and ran into the parser's limits. Dropped |
| llguidance for up to eight digits | Against exact fractions, it refused a maximum that ends in a zero, and ran out of fuel. 2²⁰ ran out of time on a busy machine, so the load decided the answer |
| Our long division for denominators up to 2,048, and llguidance for five digits and eight decimals, with its bounds moved out by one last place | Of 120 steps, none allowed a wrong number, but 8 were refused by name and one forbade a valid number. 86,400 took 31 s on a busy machine. It also narrowed the documented eight digits. Dropped |
| Long division where it is small. For any other step, the grammar knows only the worth of its last digit, and exact fractions judge the whole reply | Kept. llguidance's division is gone, and eight digits work: 80 steps and ranges agree with exact fractions |

The first three tries assumed that the grammar must enforce the step. That stopped being true once [a refused number ended the reply](../values-are-the-models.md):
a check at the end gives the same error as a mask. It could replace the long division too, but a toy never means its numbers, so nearly all of its replies under a step would fail.

**What was left,** until [0.3.1](../admitted.md#fixed) mended the refusal. The check does not know which choice of an `anyOf` the grammar took. It tells objects apart by their required keys and constant strings.
Where that leaves several, a number must keep the long steps of them all, so it may refuse a valid reply, and never passes an invalid one.
Compiling a second grammar from the reply's own numbers would be exact, but the engine would wait seconds for it. An unlucky draw under a long step is an error too, where a mask would redraw it.
