# Python waited for ever for a job's printed number, and refused farms that `ferry` takes

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** `farm.job(line).wait()` never returned, if the line was the output of `ferry submit --detach`. A `FERRY_FARM` with URLs, and a farm file with a byte order mark, were refused.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The line's end made a bad URL, which counted as a silent farm. The client read only farm files, in the locale's encoding.

**Fix.** `Farm.job` takes the number from the text, and a bad URL is `BadInput`. `Farm` takes an open farm's URLs, and reads a file as UTF-8.

**Test.** `system.pipeline.Client.test_it_takes_a_farm_and_a_job_as_the_program_does`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Nine spellings of a farm and nine of a job's number were tried; Python took the farms that ferry takes, and nothing hung.
