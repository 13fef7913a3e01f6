# Kept hits lack their motion vectors

**Status:** fixed before any release. **Kind:** wrong result.

**How it showed.** If an artist added the layer `motion` to a view that the farm had just rendered, moving instances of cut prototypes could get wrong vectors. It was found by reading.

**Cause.** `aovs` was declared to be of no account to a cast. Then a cast came to work out an instance's flow only for a shot with that layer.

**Fix.** `aovs` is part of a view's key.

**Test.** `ViewKey.ChangesWithWhatARayCanMeet`.
