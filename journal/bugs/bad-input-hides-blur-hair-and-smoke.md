# Bad numbers and a misnamed field took away blur, hair or smoke without a word

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** Each of these stages rendered with exit 0.

- One number of a later sample was NaN. The whole mesh, groom or light stood still.
- An inner point of a Bézier curve was NaN, or a groom's widths were negative. The curve was straight, or the groom was gone.
- A volume's material read `density`, and its field was `Density`. The smoke was gone.

**Found by.** An independent tester.

**Cause.** A travel of NaN counted as none. Points were checked only after flattening, which made one segment of such a span, and widths were clamped to zero.
A field that is not there gave the node's default of zero.

**Fix.** Each is refused with the prim's name. Widths are refused only if all are negative, and a lacking field only if nothing is left to draw, so one material may serve fire and plain smoke.

**Test.** These were seen to fail without the fix: `test_a_later_sample_that_is_not_a_number_is_refused`, `test_so_is_damage_that_would_only_hide_or_straighten_it` and
`test_smoke_that_a_misnamed_field_would_hide_is_refused`.

**Cost.** One more pass over a groom's points and widths.

**Attempts to break it.** None.
