#pragma once

#include "client/farm_client.h"
#include "client/viewer.h"
#include "render/film.h"
#include "render/tile_grid.h"

namespace ferry {

// Fetches a job's tiles and develops them, with the reference renderer's own code. Only a state
// that passes its checksum, and is named for this job and the tile asked for, reaches the image.
class ImageAssembler {
 public:
  // `job` is the answer about that one job. The image starts black, with no samples. Any
  // viewer is shown each tile that is developed.
  ImageAssembler(FarmClient& farm, const pb::JobInfo& job, Viewer* viewer = nullptr);

  // Brings up to date each tile that `job` shows with `least_samples` or more. Returns why some
  // could not be had for now; nothing if all could. Throws Failure if `job` is another job.
  std::optional<std::string> fetch(const pb::JobInfo& job, uint32_t least_samples);
  // Fetches unfinished tiles too, if a viewer is ready for them; but so seldom that this takes no
  // more than a tenth of the time.
  void refresh_viewer(const pb::JobInfo& job);

  const Shot& shot() const { return shot_; }
  const Image& image() const { return image_; }
  uint32_t least_samples() const;
  uint32_t most_samples() const;

 private:
  void develop_state(ByteView state, std::span<const uint32_t> asked);

  FarmClient& farm_;
  Viewer* const viewer_;
  const pb::JobInfo job_;
  const Shot shot_;
  const TileGrid tiles_;
  const FilmLayout layout_;
  Image image_;
  std::vector<uint32_t> samples_;  // Of each tile in the image.
  FarmClient::Clock::time_point next_refresh_;
};

}  // namespace ferry
