# One table of the material's parameters

**Topic:** Shading and lights. **Question:** How does a parameter reach textures, overrides and the schema? **Answer:** From one row of one table. **Key number:** It had been named in 12 to 18 files

**Decision.** `shading/material/parameter_table.h` lists each parameter once, and the shot's schema is generated. **Date:** 2027-01-08. **Status:** in use.

**Problem.** A parameter was named in 12 to 18 files: texture targets, two switches over them, the override and its keys, `lay_over`, `sets_extras_`, the conversion of colours, the USD
reader's two lists and the schema. Leaving one out gave a wrong picture and no error. Hair and subsurface will add about fifteen.

**Options.**

| | |
|---|---|
| A macro that makes the structs too | One line for a parameter, but the members vanish from the reader's view and from search. Not built. |
| An array of rows with a variant of member pointers | The plainest to read, but a dispatch for each row at each hit that has overrides. Not built. |
| A constant tuple of typed rows, unrolled | Chosen. A `static_assert` that the rows' sizes add up to the two records' catches a member with no row. |

An override keeps a map by name, so that `shot.h`, which half of the tree includes, does not include the table. A parameter that `TextureTarget` does not name takes its target from its row, so rows only ever go at the end.

The schema's descriptions could have been a fourth argument of each `field`. They come from the tables of docs/shots.md instead, so that a key is explained once.

**Figures.** Bits equal to 289be607's on ToyCar, the chess set and the kitchen, each plain and with overrides in ACEScg. Instructions in `Shader::shade` on ToyCar, by callgrind: +0.2%, and +0.5% with overrides.

**Wrong guess.** It was meant to remove lines. `src/` gained 94: the table's own machinery is longer than the lists were, and the probe must show six more keys and five more targets. The 533 hand-written lines of the
schema became a generator of about 220.
