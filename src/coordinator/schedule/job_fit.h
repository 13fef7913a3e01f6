#pragma once

#include "coordinator/scenes/held_scene.h"

// Whether a job could run on some workers if it had them to itself. Its scene is null if the farm
// has none of that id.
namespace ferry {

// A new job is charged for all the farm's copies, but only two need room apart, as only two need
// workers. So one small disk among three does not refuse a frame for good.
inline constexpr Spread kLeastSpread{2};

std::vector<WorkerNumber> known_workers(const Membership& membership);

// Whether one of these workers has the memory to load the job's shot and its scene's index.
bool can_any_load(const pb::JobRecord& job, const HeldScene* scene,
                  std::span<const WorkerNumber> workers, const Membership& membership);
// Says that none has, with the figures.
std::string describe_unloadable(const pb::JobRecord& job, std::span<const WorkerNumber> workers,
                                const Membership& membership);

// The most that the frames being traced may take together, on the smallest worker that is up.
uint64_t frame_memory(const Membership& membership);
// The tiles of which these workers have the memory to keep all the copies.
uint64_t most_kept_tiles(std::span<const WorkerNumber> workers, const Membership& membership);
// The most that they could keep if any of the smaller ones left. An accepted job goes by this, so
// that no worker stops it by joining.
uint64_t most_tiles_of_any(std::vector<WorkerNumber> workers, const Membership& membership);
// The bytes of one copy that their disks would hold if they were empty.
uint64_t room_when_empty(std::span<const WorkerNumber> workers, const Membership& membership);

// What an unfinished job is charged at admission, apart from its shot. It is in the bytes of a
// finished image, each of which stands for two on the disks of each copy.
uint64_t room_taken_by(const pb::JobRecord& job, const Membership& membership);

// Why the job could not run even if all the workers that the farm knows were up, and had empty
// disks. It is empty if the job could, or if the farm knows no worker.
std::string why_it_can_never_run(const pb::JobRecord& job, const HeldScene* scene,
                                 const Membership& membership);
// Throws BadInput for such a job, and for a shot that some worker that is up could not load.
void check_fit(const pb::JobRecord& job, const HeldScene* scene, const Membership& membership);

}  // namespace ferry
