#pragma once

#include "base/error.h"
#include "client/farm_client.h"
#include "client/viewer.h"
#include "render/image/arriving_exr.h"
#include "render/image/darkness_check.h"

namespace ferry {

// Fetches a job's tiles, which their keepers develop and compress. Only a tile that passes its
// checksum, and is the one that was asked for, reaches the image.
class ImageAssembler {
 public:
  struct Outputs {
    // Each tile goes into this EXR file as soon as it is final, still compressed.
    std::string final_exr;
    std::string deep_exr;  // The file for the deep image, if the shot has one.
    bool keeps_image = true;
    Viewer* viewer = nullptr;  // It is shown each tile, and needs the image to be kept.
    bool has_manifest = true;  // A Cryptomatte's, which takes a download of the scene's index.
    decltype(Image::attributes) attributes;  // For its header, besides the usual ones.
    std::optional<ExrSettings> form;         // In place of the shot's.
    // The file takes tiles of any count, and so only one `fetch` may be made.
    bool is_preview = false;
    // It asks for no more pixels at once than this, or than one tile for each of its connections.
    uint64_t most_bytes_asked = UINT64_MAX;
  };

  // `job` is the answer about that one job. The image starts black, with no samples.
  ImageAssembler(FarmClient& farm, const pb::JobInfo& job, const Outputs& outputs);

  // Brings up to date each tile that `job` shows with `least_samples` or more. Returns why some
  // could not be had for now; nothing if all could. Throws Failure if `job` is another job.
  std::optional<std::string> fetch(const pb::JobInfo& job, uint32_t least_samples);
  // Fetches unfinished tiles too, if a viewer is ready for them; but so seldom that this takes no
  // more than a tenth of the time. The job's pilot stands in for tiles that have no samples yet.
  void refresh_viewer(const pb::JobInfo& job);
  // Throws Failure if that is another job.
  void check_is_its_job(const pb::JobInfo& job) const;
  // Makes `final_exr` appear. Every tile must be final, unless it is a preview.
  void commit_exr(uint64_t room = UINT64_MAX) { exr_->commit(room); }
  // The same for `deep_exr`. It does nothing if there is no such file to write.
  void commit_deep_exr();

  const Shot& shot() const { return shot_; }
  // Its channels are empty unless the image is kept.
  const Image& image() const { return image_; }
  Image& image() { return image_; }
  // Of the final tiles.
  const DarknessCheck& darkness() const { return darkness_; }
  uint32_t least_samples() const;
  uint32_t most_samples() const;

  // It is given each final tile once, still compressed, from any thread.
  std::function<void(uint32_t tile, ByteView data)> on_final_tile;

 private:
  // Ignores a tile unless it is intact, and among the sorted `asked`.
  void take(const pb::TilePixels& pixels, std::span<const uint32_t> asked);
  void show_pilot(uint32_t number);
  void check_darkness(uint32_t tile, ByteView data);

  FarmClient& farm_;
  const Outputs outputs_;
  const pb::JobInfo job_;
  const Shot shot_;
  const TileGrid tiles_;
  Image image_;
  DarknessCheck darkness_{shot_};
  std::optional<ArrivingExr> exr_;
  std::optional<ArrivingExr> deep_;
  std::vector<uint32_t> samples_;  // Of each tile that has been taken.
  FarmClient::Clock::time_point next_refresh_;
  bool has_shown_pilot_ = false;
};

}  // namespace ferry
