# A thousand workers on 32 cores lose their rays for want of texture pages, and get nowhere

**Status:** open. **Kind:** hang. **Reproductions:** `tools/check_stand_in.py --size 1GB --shot market`, on a machine of 32 cores.

**How it showed.** With no fault, on an otherwise idle machine, 1,000 workers of 96 MB in cgroups had recorded nothing after 260 s. One process renders the frame in 6 s.
`status` said that 875 workers could not fetch a texture page, and `explain` that 94% of the paths were traced twice for that. The workers' logs mostly said that a holder
"may not have got a call". The workers waited for a core for 60% of their time. The run was stopped then, so the frame may yet have ended. 50a9a74 is no better: after a minute it had recorded nothing, and had traced 87% of its paths twice.

**Cause.** Not confirmed. It seems that a page that comes late is taken for lost, its rays are traced again, and that work makes the next pages later still.

**Fix.** None has been tried.

**Test.** None yet in the suite. The command above shows it.

**Cost.** None.

**Attempts to break it.** None yet.
