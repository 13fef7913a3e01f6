# Refusing what cannot be rendered as the file asks

**Topic:** Importing and baking. **Question:** What if Ferry cannot render what a file asks for? **Answer:** It exits 2, unless `--allow` names each kind. **Key number:** 24 kinds

**Decision:** an import that would change the picture ends in exit 2, unless `--allow` names each kind that it met. **Date:** 2027-01-08. **Status:** adopted.

## The problem

An importer warned once, of the first prim, and the command exited 0. The bake forgot the warning. Of about 45 public reports that were retried, most gave
a wrong picture in this way, and a farm manager, which sees only the exit code, would have shipped each.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The default | Refuse | `--strict`: the default would still be wrong. |
| When | Once the importer has read the whole file, before the bake finishes or a push sends anything | At the first prim: a user would learn one kind a run. |
| What is allowed | 24 kinds, which are named for what a user can judge | One switch: it hides tomorrow's missing texture behind today's known hair. A name for each message: those change with every release. |
| The count | Distinct places, by their hashes, up to a million a kind (16 MB at most) | Counting calls: a push reads a file up to four times and a bake once, and the count is in the index, so the two would give different ids. |
| The places listed | The first in natural order | The first to arrive: that depends on threads. |
| A second push | Importers report from the main file, which every push and reader reads | Keeping refusals in the farm's summaries of skipped files: no refusal needs what a deferred read learns, so it would be a second mechanism for nothing. |
| The record | One text in the index, with only the kinds that were met | The option as it was given: `--allow all` would change the id of a sound scene. The prims too: they would put a file's path in the id. |
| A studio's setting | `FERRY_ALLOW`, beside `FERRY_FARM` | The farm file: `bake` and `render` read none, and each artist's token has its own. |
| `--leave-out-unreadable` | Stays, as a spelling | Removing it would break documented scripts, and gain their users nothing. |

## Where the line is

- A glTF extension that Ferry does not read, and that the file does not require, falls back as the format says. One that Ferry reads in part gives neither
  the extension's picture nor the fallback's, and is refused where the missing part has an effect. So unlit materials and a light's range are refused.
- A pixel filter, a sampler, an integrator that tends to the same picture, and the fineness of a sphere are warnings.
- A pbrt parameter that nothing reads is refused. pbrt-v4 refuses it too, and `"rgb Kd"` on a `diffuse` plainly asks for a colour.
- The materials of a pbrt object that has no instance are refused needlessly. Telling that would mean keeping every report until the file's end.

## Wrong guesses

- Warnings looked ready to be turned into refusals one for one. But pbrt warned of a medium that nothing used, of `ActiveTransform` with equal ends, and of a
  constant spectrum's dispersion, and glTF of white vertex colours. Each needed a test of whether it has an effect.
- Others were silent: a mesh light's `power` on unequal triangles, tangents `S`, the filter `point`, and the alpha of vertex colours.
