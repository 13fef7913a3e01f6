# Changing what was baked to glow

**Topic:** Importing and baking. **Question:** How does a shot change what was baked to glow? **Answer:** A factor and a group for each object, applied wherever a glow is sampled or hit. **Key number:** No stored format changes, and kept hits stay good

**Decision:** a shot's `emitters` gives objects a gain, a tint and a group. **Date:** 2027-01-08. **Status:** in use.

## The problem

Every glowing surface was in the group `default`. To dim one sign, a lighter had to edit the source and bake it again.

## The options

| Option | Verdict |
|---|---|
| Keys in `materials` | Not built. A row of the light table has its object and not its material, so released scenes would need a new bake. Lamps that share a material could not differ. |
| Keys in `objects` | Not built. That list replaces a stage's own, which holds its visibility, and any change to it throws the kept hits away. |
| A list of its own, by object | Chosen. No cast reads it, so an edit is a relight. |

The factor is applied in one function, by the light tree's weights, by samples of the table, and by hits on surfaces, their twins and volumes. So a sample and a hit
cannot disagree, and a row with no light left is not in the tree. Such a row is nobody's twin either, which is why turning one on or off drops the kept trails, though not the kept hits.

## In the live page

The farm tells a client the names of a scene's objects, but not which glow. `ferry live` reads the scene's index once, and takes them from its light table, so the leader has no new work.
What is not in the table is found by a click: that job has no lights and no bounces, so any colour in it is a glow.
