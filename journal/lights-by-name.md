# Changing one light by its name

**Topic:** Importing and baking. **Question:** How does a shot change one light of an animated scene? **Answer:** `lights` may be an object, by name. **Key number:** –

**Decision:** `lights` may be an object, by name, as well as a list. **Date:** 2027-01-08. **Status:** in use.

## The problem

A list of lights replaces the scene's. To dim one light of an animated stage, a lighter had to print all of them, and `ferry live` froze the others at one frame.

## The options

| Option | Verdict |
|---|---|
| A second key, `light_changes`, with patterns | Not built. A file could have both keys, and the live page's edit of the list would then be overruled by a change further down. |
| An object in place of the list | Chosen. It is merged key by key, as `camera` is, and a file cannot have both. Groups already do what patterns would. A light called `keys` cannot be named. |

A name that the scene lacks is an error, even in a sequence, since a misspelling would otherwise give a wrong picture with exit 0.

## In the live page

Adding, copying or deleting a light makes a new text, which the session treats as it does a snapshot of an earlier file. So undoing, and merging with a save in the editor, needed nothing new.
A light is soloed by moving it to a group of its own, and giving the others no gain. Removing them would also have removed their shadows, and left baked emitters glowing.
