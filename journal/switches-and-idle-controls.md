# Telling switches from effort, and allowing one control

**Topic:** Importing and baking. **Question:** When is a control only a measure of effort, or without effect? **Answer:** That depends on its value and on what the whole stage has, and `--allow` takes its name. **Key number:** -

**Decision:** a control is judged by its value and by what the whole stage has, and `--allow` takes its name. **Date:** 2027-01-10. **Status:** adopted.

## The problem

[Refusing what was not read](unread-controls.md) erred both ways. Wildcards among the harmless controls [matched switches](bugs/switches-taken-for-effort.md), lights
[lost the controls of shapes](bugs/light-drops-controls-of-shapes.md), and controls [with nothing to act on](bugs/idle-controls-are-refused.md) were refused.
The only way past a false refusal was to allow its kind, which also let the true ones of that kind pass.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A count that is on no list | It is effort above one, and refused at one or zero | Always harmless, which was the bug. Always refused, which would stop every export of a renderer for which Ferry has no list. |
| Wildcards | Only for a family that has no switch, such as `log:*`. Omniverse's hundreds of viewport settings keep one, and its switches for effects have rules that come first. | Naming all of Omniverse's, of which no public list was found. |
| What a light's or the settings' control acts on | The walk notes what each shown prim is, and such a refusal waits for the end | A walk ahead of the real one, which would load every payload twice. |
| One sample of motion | The shape's blur is scaled to zero, if that stops all of its motion and it is in no prototype. Otherwise the control is refused. | Separate switches for transforms and for points through all the code of keys, for a rare case. |
| A light's `arnold:intensity`, `exposure` and `color` | They overrule UsdLux's, as in Arnold | Refusing them unless they are at Arnold's defaults. That was wrong too: an intensity of 1 overrules a UsdLux intensity of 7. |
| How `--allow` tells a name from a misspelt kind | A name has a colon or an inner capital, and is not a kind in another spelling | A prefix such as `control=`, which users would have to learn. An error for a name that the stage lacks, which would break a studio's one `FERRY_ALLOW` for all its shots. |
| The message | A line with the names, above the old line with the kinds | Replacing the old line, which scripts read. |

A scene still records only kinds and their counts, so no stored format changed.

No other renderer was run. The names and their meanings are from exported files, from the sources of arnold-usd and hdMoonray, and from public descriptions of Karma's properties.
The cost and the count of public files are in [the entry on inputs and schemas](unread-inputs-and-schemas.md).
