#pragma once

#include "coordinator/blobs/recorded_shots.h"
#include "protocol/api.pb.h"
#include "scene/scene_index.h"

// A reel is some consecutive frames of a sequence, as etcd keeps them until they are jobs. The
// farm keeps its first shot as it keeps a job's. Each other shot is an edit of the first, which for
// a camera's move takes a few dozen bytes. Both functions are too slow for the loop.
namespace ferry {

// A job's record and its shot, as JobBoard::add takes them.
struct JobWithShot {
  pb::JobRecord record;
  std::shared_ptr<const Bytes> shot;
  RecordedShots::Packed packed;  // Null if etcd is not to have the shot.
};

struct NewReel {
  pb::ReelRecord record;
  JobWithShot first;
  pb::FrameSizes sizes;
  uint32_t samples = 0;  // This and the next are the first frame's.
  uint64_t pixels = 0;
};

inline uint32_t first_of(const pb::ReelRecord& reel) { return reel.needs().place() - 1; }
inline uint32_t end_of(const pb::ReelRecord& reel) { return first_of(reel) + reel.count(); }

// The place after that of the last frame that the request brings.
uint32_t end_of(const pb::SequenceOrder& order, size_t total);

// Takes as many of the request's frames as fit in one reel, from the place `first` on, and before
// `limit`. Throws BadInput if one of them is no sound shot of the scene.
NewReel make_reel(const pb::SubmitRequest& request, std::span<const int> frames, uint32_t first,
                  uint32_t limit, const pb::SceneRecord& scene, const SceneIndex& index);
// Whether two reels have the same frames, with the same scene and shots.
bool is_the_same_reel(const pb::ReelRecord& one, const pb::ReelRecord& other);

// Makes the job of one of the reel's frames, from the text of the reel's first shot.
JobWithShot job_of_frame(const pb::SequenceRecord& sequence, const pb::ReelRecord& reel,
                         uint32_t place, ByteView first_shot, const pb::SceneRecord& scene);

}  // namespace ferry
