# The bar in a light path expression binds more loosely than in OSL

**Status:** open. **Kind:** wrong answer. **Reproductions:** `specs/lpe-bar-binds-loosely`.

**How it showed.** `C(DD|D)L`, which is `CDDL` to OSL, has a mean of 0.331 for 0.0125. RenderMan's stock `lpe:C(D[DS]*[LO])|[LO]` is refused. Parentheses round each alternative and round the whole choice avoid it.

**Found by.** An independent reviewer of d44ac740 who compared Ferry with outside specifications.

**Cause.** From reading the code: `Parser::alternatives` gives `|` the loosest binding, and OSL joins only the items beside it. A fix must mind `emission`'s own expression.

**Fix.** None has been tried.

**Test.** `system.usd_mixed_features.OtherRenderers.test_a_bar_joins_only_its_neighbours_as_in_osl`, which is marked as expected to fail.
