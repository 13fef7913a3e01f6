# A scene's up axis chooses a shot's defaults

**Topic:** Importing and baking. **Question:** How do a shot's defaults follow a Z-up stage? **Answer:** They are settled as the shot is laid, by an axis that the scene stores or implies. **Key number:** -

**Decision:** a scene's shot has an `up_axis`, which is used only while a text is laid over it. A scene that states none is judged by its camera and its sky.
**Date:** 2027-01-10. **Status:** in use.

## The problem

Blender exports Z-up stages, and every default of a shot was for +y. [A sky's rotation tipped the horizon, and the fog had no top](bugs/z-up-stage-has-y-up-defaults.md).

## The options

These were chosen by argument, and only the last was built.

| Option | Why not |
|---|---|
| Turn the stage to Y-up as it is baked | A shot's positions and the `position` layer are in the source's own coordinates. |
| Give the axis to the kernel | Recorded jobs would need a second meaning, and every light a branch. |
| Settle the defaults while laying | A job's shot has only explicit values, so the workers and recorded jobs know nothing of it. |

Ferry's own texts leave out a light's `up` and `ies_up` where those are +y. So the axis applies only to a text that is laid over a scene, and a print with no axis is read as Y-up.
The writer now states both keys wherever they have an effect. A value that has none yet, such as the `ies_up` of a stage's plain disk, gets the axis's default when a shot first puts it to use.

## Scenes that state no axis

Releases up to 0.2.0 stored no axis, and a pbrt file has none. A level camera's horizon is square to the axis, which decides all views but those whose horizon lies along x. Among those, a Z-up camera that looks down by 70 degrees
is also a Y-up camera that looks up by 20. A wrong +z changes a picture that was right, and a wrong +y only leaves the picture as it was. So unless a sky's pole is +z, `guess_up_axis` takes +y for every camera that
is ordinary in a Y-up world: rolled by under 15 degrees, and looking up by under 45. The first rule lacked that clause, and a tester found two such Y-up cameras that it took for Z-up.
A Y-up camera that looks up by over 45 degrees toward -z is also the commonest Z-up camera of all. It was first taken for Z-up, and now gives [no axis](bugs/upward-camera-is-taken-for-z-up.md).
An old Z-up scene with no sky is still taken as Y-up if its camera faces along +y and looks down by over 45 degrees, or faces along -y and does not look down. A shot's `up_axis` corrects that. A new bake of a stage never guesses.

A Y-up scene stores no axis if the guess gives +y. Nearly all therefore keep their ids, and the price is that the guess is a part of the format.

## The camera

An imported camera's `up` is square to its view, so a new `position` rolled the picture. A shot that turns the view and gives no `up` now keeps the camera's roll about the axis.
Snapping only level cameras to the axis was the first idea, but a hand-held camera would then jump at the frames where it passes through level.

The default lights needed no change. They follow the camera, so they were already the same on a stage and on its turned twin.
