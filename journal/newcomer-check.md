# Can a newcomer find the way?

**Topic:** Testing. **Question:** Can a newcomer find the way from the README to the code? **Answer:** Yes, but the two journeys had gaps, and some headers promised too much. **Key number:** Ten behaviours were each found in 2 to 7 files

**Finding:** yes. All ten behaviours were found from the README, the architecture page and the file names, in 2 to 7 files each. The page's two
journeys had gaps, and a few headers promised more than their code does. **Date:** 2027-01-05. **Status:** mended, apart from the names at the end.

An engineer who had never seen Ferry read the tree at f5adb48, with no history and no build, and checked the documents against the code.
This is one reader, who opened files in batches. So the counts are of the files that an answer needed, and they understate the wandering.
Paths are under `src/`.

## A ray and a job

A ray is started in `worker/tiles/home.cpp`, made in `render/shade/shade.cpp`, and cast and shaded from `worker/trace/bundle_tracer.cpp`. It hops through
`worker/flow/`, and its light returns to `worker/tiles/attempt.cpp`. The piece's sums go through `worker/tiles/tile_scheduler.cpp` and
`worker/tiles/film_keeper.cpp` to `store/tile_store.cpp`. The architecture page stopped at the home, before any disk. It also left out unborn paths,
the fog's shadow ray and the hop back to a hit's region, and it read as if shadow rays were shaded.

A job goes from `cli/commands/submit_command.cpp` through `client/uploads.cpp` to `coordinator/api/api_handler.cpp` and `coordinator/board/`.
`coordinator/film/film_ledger.cpp` gives out its tiles, and `coordinator/jobs/job.cpp` records their counts. Its pixels come back through
`coordinator/gateway/image_api.cpp` to `client/image_assembler.cpp`. The page began at the leader, and said that tiles are always appended to
the file, which is untrue of a PNG or a denoised frame.

## Ten behaviours

| Behaviour | Function | Searches, files | What misled |
|---|---|---|---|
| The bound on a ray queue | `CongestionControl::admit` | 0, 5 | `RayInbox` has no limit. Two headers said that congestion destroys no work, but a home may shed it. |
| A worker's death | `FailureDetector::review_member` | 0, 2 | The code says "down", which the glossary lacked. |
| What is traced again | `Home::check_deadlines`, `FilmLedger::mend` | 1, 5 | `Home::on_worker_lost` restarts nothing. `Piece` said that it is retried as one. |
| Counts that never fall | `FilmLedger::recordable`, `Job::save`, `Election::confirm` | 1, 5 | Nothing, but no page named all three. |
| Replicas of a hot region | `RentOrBuy::next`, `HotRegionBalancer::deal` | 1, 4 | The balancer's argument against circles seemed to contradict itself. |
| Exit 75 | `check_room`, `Membership::require_writers` | 2, 7 | Only `base/error.h` tied 75 to its error. The promises left out the limit on tiles. |
| Work stealing | `WorkStealer::look_for_work`, `TileScheduler::serve` | 1, 3 | Nothing. Pieces are stolen, and not tiles. |
| Deleting a blob | `BlobGc::judge`, `BlobStore::discard` | 2, 6 | The worker's header named only garbage, and not surplus or damaged copies. |
| A shadow ray through glass | `BundleTracer::end_shadow`, `Shader::dim_shadows` | 2, 5 | "Sheet" and "pane" seemed to be one thing. |
| A second push | `summarize`, `FarmBake::look_for_receipts` | 2, 7 | The architecture page had nothing on pushes. "Stamp" also names a plan's revision. |

## What was mended

All of the above was mended, in comments and documents alone. [The architecture page](../docs/architecture.md) has both journeys from end to end, and
a table of the ten. It now mentions USD, readers, fog, live lighting and denoising, and no longer draws `page` below `net`, which it includes.
The README offered USD straight after `./run demo`, which does not fetch USD's library. Its limit on baking dated from before there were many
readers, and its promise of equal bits made no exception for denoising.

## Names that still mislead

- `Home::on_worker_lost` has since become `reset_backoff_after_a_loss`. `Home::Task` could be `OpenPiece`, since a task belongs to a bake.
- `TraceOutbox::Attempt` is an index, and not the class `Attempt`.
- `PlanClock::stamp` has nothing to do with a file's `Stamp`. `SummaryCache::keeper_of`, which had nothing to do with a tile's keeper, has since become `holder_of`.
- "Deal" is said of tiles, replicas, files, triangles and bake tasks. "Window" is said of credit, of sending and of a shot's pixels.
- `RayExtras::panes` counts panes on a path, but on a shadow ray it is a flag for sheets.
