#pragma once

#include "protocol/outputs.h"
#include "simulator/farm.h"

namespace ferry::simulator {

// The folder in which every coordinator writes frames. A file is the hash of its tiles' pixels.
struct OutputFolder {
  struct File {
    BlobId recipe;
    uint64_t pixels = 0;
  };

  static uint64_t hash_of_tile(const pb::TilePixels& tile) {
    return hash_of(tile.tile(), tile.samples(), hash_text(tile.data()));
  }

  std::map<std::string, File> files;
  // The latest draft of each file. As in a real folder, a look or a write removes any other.
  std::map<std::string, uint64_t> drafts;
  uint64_t writes = 0;  // Those that were begun.
  Duration write_time = 20ms;
  bool is_away = false;
  bool is_full = false;
  // It is told of each file as that appears, and may throw Violation.
  std::function<void(const std::string& path, const File&)> on_file = [](auto&, auto&) {};
};

// One coordinator's way to the folder. It fetches an image through that coordinator's gateway.
class SimulatedOutputs final : public Outputs {
 public:
  SimulatedOutputs(OutputFolder& folder, Machine::Running& node) : folder_(folder), node_(node) {}

  bool can_denoise() const override { return false; }
  void inspect(Target first, pb::SequenceOrder order, Duration time, Done done) override;
  void look_for(Target target, Done done) override;
  void write(uint32_t job, Target target, Done done) override;

 private:
  struct Writing;

  void ask(const pb::ApiRequest& request, const std::shared_ptr<Writing>& writing,
           std::function<void(const pb::ApiResponse&)> then);
  void fetch(const std::shared_ptr<Writing>& writing, uint32_t first_tile);
  void commit(const std::shared_ptr<Writing>& writing);

  OutputFolder& folder_;
  Machine::Running& node_;
};

}  // namespace ferry::simulator
