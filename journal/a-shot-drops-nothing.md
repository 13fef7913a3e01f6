# A shot adds to the scene's lists

**Topic:** Importing and baking. **Question:** What of a scene's own shot does a shot file keep? **Answer:** All that it does not name, since its lists add to the scene's. **Key number:** -

**Decision:** a shot's `objects`, `materials`, `emitters`, `groups` and `aovs` are laid over the scene's, and `replaces` names those that are not. A text that Ferry wrote has whole lists.
**Date:** 2027-01-10. **Status:** in use.

## The problem

An importer keeps a stage's visibility rules in its shot's `objects`, and its tinted glass in `materials`. A shot's list replaced the scene's, so
[one holdout uncovered every hidden card](bugs/holdout-unhides-the-stages-cards.md). Every key of a shot was then read for what it dropped.

| Key | What it dropped | Now |
|---|---|---|
| `objects`, `materials` | The stage's visibility rules, the tint of USD and glTF glass, and the harbor street's cobbles | Its items come after the scene's |
| `aovs` | The stage's render variables | It adds layers. `--aovs` still replaces them, as every option overrides, and scripts rely on getting just the layers that they list. It warns if it drops any, and adds if it starts with `+` |
| `illuminates`, `shadowed_by` in a change to a light | The stage's link, when it followed the manual's `["!fog"]` | A list that starts by taking away starts from the light's own |
| `emitters`, `groups` | Nothing yet, since no source has any | They are laid over too, so that shots can be stacked |
| The print of a still | The rules that its stage gained later | It has checksums of its rules, as an animation's print has |
| A text with six of the keys, through the API | All else of the scene, though the commands kept that | Only a text with all nineteen keys that Ferry writes is whole |
| The camera's `position` or `look_at` | The level horizon | See [the up axis](up-axis.md) |
| `lights` as a list | The scene's lights | As before: a new rig is what the list is for, and `lights` by name keeps them |
| `blockers` in a change to a light | The stage's filters on that light | As before: a blocker has no name, and `ferry live` has saved whole lists, which would be doubled. It [warns](bugs/shots-blockers-drop-the-stages.md) if it drops any |

## The options

These were chosen by argument, and only the last of each table was built.

| How a list meets the scene's | Why not |
|---|---|
| Merge items by name | Names are patterns, and their order matters. |
| Keep the stage's rules outside the shot | Baked scenes have them in their shots, and a print could no longer edit them. |
| Append | Later items already win key by key, so the kernel and a job's shot do not change. |

| How to drop the scene's list | Why not |
|---|---|
| An empty list | A script that has no holdouts for one layer writes that too. |
| Only by giving each key its default | No value brings back the texture that an override has replaced. |
| `"replaces": ["objects"]` | |

A print has the scene's items in it, and an item that was deleted from it must stay out. So a text with `printed`, or with every key that each release has written, replaces the lists.
Stored prints and jobs therefore mean what they did. A stored file that was written by hand now keeps the stage's rules, which is the fix.

`ShotText::lay_over_shot` is the whole of laying one shot over another, and its result can take another text. `finish_laying` then makes a job's shot.

## A wrong guess

The first plan left the print of a still alone, since it lists the stage's rules. It drops the rule of any card that is added afterward, which is the same bug a day later.
