# Barn doors and blockers

**Topic:** Importing and baking. **Question:** How do barn doors and blockers stay unbiased? **Answer:** They multiply radiance, for samples and hits alike, and change no density. **Key number:** Within 0.5% of closed forms

**Decision:** both are factors on a light's radiance. **Date:** 2027-01-08. **Status:** in use.

## The problem

A lighter could keep a light off a wall only by linking, which takes whole objects, or by baking a card. Every stage with a light filter was refused.

## The options

| Option | Verdict |
|---|---|
| Cards as geometry of the shot, linked to one light | Not built. They have no soft edge, and a light with `shadowed_by` is found by light sampling alone, and drops the kept hits. |
| A factor on shadow rays only | Not built. A large light would then have to be dark to BSDF rays, and its highlights noisy. |
| A factor of the lit point, the direction and the distance, for samples and hits alike | Chosen. No density changes, so the weights of the two still add up to one. |

Barn doors are a part of the beam, so the light tree and the sampling of narrow beams know of them. The tree knows nothing of blockers, and wastes samples on a light where it is blocked.

A sample's distance stops short of its light, and a hit's does not. A card that lies in the light's own plane would then block one and not the other. So both use the sample's distance, and a thousandth more.

## What USD's filters mean

No picture was compared with RenderMan's, Arnold's or Karma's. The meanings are from these:

- RenderMan's names and defaults: the schema `usdRiPxr` of OpenUSD, for RenderMan 26.
- That a rod's `width` is half its side, while a barn's is whole, and that scales leave the edge alone: Gaffer's drawings of those filters. The size and the edges of Arnold's blocker are from there too.
- Houdini's doors: SideFX's manual. Arnold's: how arnold-usd converts Houdini's, and a Maya rig that draws them.

Arnold's decay and gobo are in [studio-assets.md](studio-assets.md).

Karma's filter prims, and the plane and the cylinder of Arnold's blocker, stay refused, since no definition was found that settles them.

## Wrong guesses

A rod's `intensity` looked like a factor on the whole light. Its default is 0, so it is taken for what is left inside the rod.
