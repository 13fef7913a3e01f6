#pragma once

#include "client/farm_client.h"
#include "scene/scene_folder.h"

// Getting scenes and shots onto a farm. Each of these repeats one request, and sends the blobs that
// the answer wants, until the farm is content. The farm alone knows what it has, so they resume
// after any failure on either side, and send nothing that is there already. They hold a few chunks
// in memory, whatever the size of a blob.
namespace ferry {

struct UploadProgress {
  double fraction = 0;  // Of the way to the scene being held.
  uint64_t sent_blobs = 0;
  uint64_t sent_bytes = 0;
  uint64_t copied_bytes = 0;  // Between workers, once the scene is held.
};
// Called from several threads, one at a time.
using OnUploadProgress = std::function<void(const UploadProgress&)>;

// The name that a push gives its scene. The fields are as in PushRequest.
struct Naming {
  std::string name;
  uint64_t source = 0;
  bool is_for_a_job = false;
};

// Returns once the scene is held.
pb::SceneInfo push_scene(FarmClient& farm, const SceneFolder& folder, const Naming& naming,
                         const OnUploadProgress& on_progress);

// For a scene that is on the workers already, but for `blobs`, of which its index is the last. It
// returns the answer that has the scene held, or that wants some other blob.
pb::ApiResponse push_index(FarmClient& farm, std::span<const Bytes> blobs, const Naming& naming,
                           const OnUploadProgress& on_progress);

// Returns once the job is acknowledged. `images` are the shot's own; they are added to the request.
pb::JobInfo submit_job(FarmClient& farm, pb::SubmitRequest submit, std::span<const Bytes> images);

std::string draw_request_key();

}  // namespace ferry
