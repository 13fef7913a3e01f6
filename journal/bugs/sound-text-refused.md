# A shot with 24.0, and a pbrt file with old Mac line ends, were refused

**Status:** fixed. **Kind:** sound input refused. **Reproduction:** `public/whole_number_with_a_point`.

**How it showed.** `"resolution": [24.0, 16.0]`, which the published schema accepts, was "not a whole number". A `.pbrt` whose lines end in a carriage return, and
which starts with a comment, was "cut short".

**Found by.** Trying 100 variants of files as people save them, on 289be607.

**Cause.** The shot's reader went by how a number was spelt. The lexer ended a comment only at a line feed.

**Fix.** The JSON parser stores a whole number as one, so keyframes also take it so. Either character ends a line.

**Test.** `ShotJson.AWholeNumberMayHaveAPoint` and `PbrtUnsupported.EveryKindOfLineEndEndsACommentAndCountsOnce`.
