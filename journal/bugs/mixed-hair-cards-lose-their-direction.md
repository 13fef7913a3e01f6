# Hair on a mesh loses its direction when it is mixed with another surface

**Status:** open. **Kind:** wrong answer. **Reproductions:** `render/mixed_hair_cards_lose_their_direction`.

**How it showed.** A card that is nine tenths hair loses its highlight. Curves are right.

**Found by.** An independent reviewer of d44ac740 who covered the renderer.

**Cause.** From reading the code: `PlacedMesh` keeps uv for `extras.hair`, which is not set when a program stores `hair`.

**Fix.** None has been tried.

**Test.** `system.usd_mixed_features.Surfaces.test_hair_on_a_mesh_keeps_its_direction_in_a_mix`, which is marked as expected to fail.
