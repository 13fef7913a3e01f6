# Linking and hidden objects: a filter on hits, and a light tree for each set

**Topic:** Shading and lights. **Question:** How are lights linked to objects, and objects hidden, with no bake? **Answer:** By one filter in the hit test, and a light tree for each list of objects. **Key number:** Under 1% more instructions in a shot that links nothing

**Decision.** A shot's patterns are matched once, when the frame is made, into a table from an object's id to its traits. Rays
ignore objects through one filter in the hit test. Each list of receivers has a light tree of its own, and a path carries the mask of
the lists that lack the object it left. **Date:** 2027-01-05. **Status:** in use.

## The problem

A lighter who tried Ferry on a real shot was stopped by the lack of linking, hidden objects and holdouts. They must live in the shot,
since a bake of a large scene takes far longer than a frame. A ray may meet regions in any order and on any worker, and may not grow
in a shot that links nothing.

## What a ray ignores

The filter is asked about a triangle just before its cut-out, in `SiteSearch` and in `MergedSearch`. Its answer depends only on the kind
of ray and the object's id, so the least hit is the same however the scene was cut. The other way is to let a ray land on a hidden object
and start again beyond it. That costs a hop and a credit for each hidden surface, and rounds the ray anew, so it was not built. With the filter, a frame
with hidden objects has the same bits as one of a scene that was baked without them, which a test checks.

A merged leaf does not know its triangles' objects. A filtered ray therefore takes the slow path that cut-outs take, for every triangle
that it hits. Other rays pay one `or`.

## Which lights a point samples

| Option | |
|---|---|
| One tree, and drop a sample whose light is not linked | Unbiased, but a rim light that is a thousand times as bright as the fill takes nearly every sample from the objects that it does not light. |
| A tree for each class of objects, over all the lights that light it | The best samples, but 16 lists can make 65,536 classes, and each would copy the street's lamps. |
| **A tree for each list, beside the main one** | Each light is in one tree. The first choice, which already weighs the sun and the sky against the tree, gives a weight of zero to the lists that lack the object. |

A ray that then hits a light must work out the same odds, so the path carries the mask: 16 bits, hence 16 lists. They travel only
when they are not zero. The cost of a sample grows by one tree's root for each list that has the object.

## Thousands of lists

Sixteen were too few for a set in which each prop has its lamp. Objects that the same lists lack are now a class, a path carries the class's
number in the same 16 bits, and a table has a bit for each class and list. The classes are refined list by list, in time for the objects that
a list names. Each tree numbers only its own lights: numbering all of them in each would have taken 64 MB for 4,096 lamps.

A sample weighs only the trees of the lists that have its object. Lists such as "all but my own fixture" would still cost thousands of roots
a sample, so after the first 16, a list that has most classes puts its lights in the main tree, and a sample that it passes by is dropped.

The lights that a path has counted were a mask too, narrowed by each glass object that it crossed. The closure of the classes under
intersection can have 2^n members, so a ray lists the classes, less any that make no difference. It has room for six.

Shots with up to 16 lists keep their bits, on 100 random scenes.

## Shadow links

A path is stopped by every object, so it cannot see a light through the objects that do not shadow that light. If it kept its share under
multiple importance sampling, a faint shadow would come back. So such a light is dark to paths from rough surfaces, and light sampling takes
the whole weight. A light that is hidden from reflections is treated in the same way, since a path does not say which lobe it came from.

## Names

Regions hold only 64-bit keys, and the index lists at most 8,192 names. A whole name is hashed, and so always works. A wildcard needs the list.
Hiding only the listed half of a fleet would be a wrong picture with no warning, so a pattern is refused if its plain prefix
could start a name that the list lacks. To tell that, the list also keeps the starts of the first and the last of the names that are too long
for it. A scene from USD will have more and longer names than that. The remedy is a blob with all the names, which only the client reads; it is not built.

The ordered list with `!` was chosen so that a USD collection can be written as one: its paths from the shortest to the longest, each as
`/path` and `/path/*`.

## A wrong guess

It seemed that nothing baked had to change. But the light table had no objects in it, so a hidden lamp would have gone on shining. A row
now has its object's key.

## Cost

A frame that uses none of this has the same bits as before. With the groups' gains and the rays' extras it runs 0.5% more instructions on `waterfront`
and 0.7% more on `street` (the 200 MB harbor at 96 x 54 x 16, counted by Cachegrind, against 3244dbd).
