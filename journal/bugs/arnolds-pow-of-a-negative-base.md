# Arnold's `pow` of a negative base was zero

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** `clients/arnolds_pow_of_a_negative_base_is_zero`.

**How it showed.** The square of -0.8 was black, though MaterialX's `power` gave 0.64.

**Found by.** An independent tester of the clients.

**Cause.** The reader called the bare operation, which clamps its base, and not the function that MaterialX's node uses.

**Fix.** Both nodes use `maths.power`. The other callers of the operation have a positive base or a fractional exponent, or are a gamma.

**Test.** `test_usd_arnold_patterns.Patterns.test_arithmetic`.

**Cost.** A whole exponent takes a second power.
