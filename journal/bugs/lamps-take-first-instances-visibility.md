# Every copy of a lamp had the visibility of its first instance

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** Hiding one instance of a lamp from the camera hid all of them if it came first, and none otherwise. Arnold's mask did not hide a dome, and a primvar that was
written as an array of one value was an error. An expression such as `// - /crowd/extra1/body` lit that body all the same.

**Cause.** Lights had their own reader of these primvars, which inherited through whichever instance the prototype was read under. An expression was judged by its Python `repr`, and an
instance that it matched counted for the prims that it did not.

**Fix.** Lights use the values that the walk keeps for surfaces, and those of an instance are among the traits of its prototype. An expression goes by the prims that are drawn.

**Test.** `system.usd_visibility.Lights` and `Links`.
