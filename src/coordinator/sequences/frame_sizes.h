#pragma once

#include "protocol/sequence.pb.h"
#include "shading/shot/shot.h"

// A sequence is judged as one job that has the greatest of each need of all its frames. Each limit
// on a job is on one such need, so if that job fits, then every frame does.
namespace ferry {

// `job` is the record that the shot has as a job of its own.
pb::FrameSizes sizes_of_frame(const pb::JobRecord& job, Shot shot, const pb::SequenceOrder& order);
void add_sizes(const pb::FrameSizes& more, pb::FrameSizes& sizes);
// What the largest of the frames would need if each had at least so many samples.
pb::FrameSizes::Size largest_with_samples(const pb::FrameSizes& sizes, uint32_t samples);

pb::FrameSizes::Size size_of(const pb::JobRecord& job);
// Makes `size` the greater of the two in each need.
void widen(pb::FrameSizes::Size& size, const pb::FrameSizes::Size& other);
// Whether the first needs more of the room for images than the second has.
bool needs_more_room(const pb::FrameSizes::Size& size, const pb::FrameSizes::Size& than);
pb::JobRecord with_size(pb::JobRecord job, const pb::FrameSizes::Size& size);

}  // namespace ferry
