# Where the time goes, at the studio's size

**Topic:** Measurements. **Question:** How far is the main job from the hardware's limit, and why? **Answer:** Not yet measured. **Key number:** –

**Date:** 2027-01-10.

**The questions,** written before the machines were started. No smaller farm can answer them: `wide` has the studio's number of workers, but eight of one thread share each machine, and
its scene is a fifteenth of the size.

1. How long does each kind of frame take with 1.5 TB on 400 workers of four threads, beside the time that its rendering alone needs?
2. When have half of the workers started and finished, when nine tenths, and when the last? What do they do until then, and why are the last ones last?
3. What does a lost machine cost?
4. What are the workers' loops doing in a frame that hardly hops?
