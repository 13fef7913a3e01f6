# Writing a shot back as a USD layer

**Topic:** Importing and baking. **Question:** How does a layer render a shot's very bits, when USD rounds and rearranges its numbers? **Answer:** The layer is plain USD that is read back and compared, with a note of the exact numbers that holds until it is edited. **Key number:** -

**Decision.** `ferry layer` has the translator write overrides (`translator/writing/`), reads those back, and refuses by name whatever differs beyond rounding.
**Date:** 2027-01-10. **Status:** in use.

## The problem

A shot has a field of view, a direction of any length, and an exposure that the kernel applies in floats. USD has a focal length and an aperture in floats, a matrix, and an exposure that the translator applies in doubles.
The same light therefore comes back a bit or two away, and the picture's noise may differ.

## The design

The writer decides nothing about what USD can say. It writes what it knows, and `shot_differences` compares the shot that comes back with the one that was wanted, each in a plain form, to one part in 100,000.
So a key that is added to shots later is refused by its name until somebody teaches the writer, and so is an edit that another renderer's attribute would overrule.

Only then is the remaining difference stored, as a JSON patch with a checksum of the camera and lights that it applies to (`src/import/exact_values.h`). Any edit of those changes the checksum, so the note can never hide one.
The layer is an [overlay](hydra-delegate.md), so the scene's body is the stage's own, and the command checks that too. The tests also render each layer with its note removed.

## The options that lost

These were chosen by argument.

| Option | Why it lost |
|---|---|
| Search for floats that come back exactly | A disk's radius and a spot's inner angle are products of floats, which skip some values. A shot would be refused by luck, and matrices would carry odd scales. |
| Put the whole shot in the layer's custom data | Ferry would show one picture, and every other program another. |
| Give another renderer's attributes for the samples and bounces | Their numbers mean other things. Settings now have `ferry:spp` and the like. |

## Wrong guesses

- A new resolution was taken to need only render settings. But the stage's own frame has a whole number of rows, so its field of view is not quite the aperture's. Reading back caught a difference of 0.0003 degrees, and the film is now written too.

## What is left

- Barn doors and blockers could be written as Houdini's and RenderMan's, which Ferry reads, and `aovs` as render variables.
- A shot's keys could become time samples.
