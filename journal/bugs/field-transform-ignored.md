# The transform of a volume's field prim is ignored

**Status:** open. **Kind:** wrong answer. **Reproductions:** `specs/field-transform-ignored`.

**How it showed.** A field that is moved by 1 within its Volume is drawn at 0, with no warning. So is a field under another, moved prim.

**Found by.** An independent reviewer of d44ac740 who compared Ferry with outside specifications.

**Cause.** From reading the code: `Volume._grid` never reads the field's transform. `changes_form` skips a field's `xformOp:` attributes too, so a fix must also count one that is animated.

**Fix.** None has been tried.

**Test.** `system.usd_mixed_features.Volumes.test_a_field_is_where_its_own_prim_is`, which is marked as expected to fail.
