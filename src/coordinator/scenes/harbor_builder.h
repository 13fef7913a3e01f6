#pragma once

#include "coordinator/scenes/scene_library.h"
#include "protocol/harbor_recipe.h"

namespace ferry {

// Has the workers make a harbor in place, each a run of neighbouring parts, and joins what they
// report into its index. Progress is not recorded: parts are pure functions of the recipe, so a new
// leader, or a lost worker's heirs, simply make them again. A harbor that the farm already knows is
// made by the workers that made it before, so only the parts of absent ones take more disk.
class HarborBuilder {
 public:
  HarborBuilder(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
                SceneLibrary& library);

  void generate(const pb::GenerateRequest& request, const Reply& reply);

  // While it has work, no job may start: the parts need the workers' memory.
  bool wants_the_farm() const { return build_.has_value(); }
  void review(bool farm_is_free);

 private:
  struct Part {
    WorkerNumber maker = kNoWorker;
    uint32_t session = 0;  // The maker's, when it was asked.
    bool asked = false;
    Duration patience = 20s;                  // Its answer may be lost, and meanwhile no job runs.
    std::shared_ptr<const std::string> made;  // Encoded.
  };
  struct Build {
    pb::GenerateRequest request;
    Harbor harbor;
    pb::HarborOrigin origin;
    std::vector<Part> parts;
    BlobHold hold;
    std::map<WorkerNumber, uint32_t> calls;
    std::map<WorkerNumber, std::deque<uint32_t>>
        waiting;                     // The parts that are yet to be asked for.
    uint64_t dealt_at_revision = 0;  // Of the membership.
    size_t made = 0;
    uint32_t failures = 0;
    bool joining = false;
    Instant not_before;
    std::shared_ptr<Lifetime> lifetime = std::make_shared<Lifetime>();
  };
  struct Joined {
    std::shared_ptr<const SceneIndex> index;
    std::vector<WorkerNumber> firsts;
  };

  std::vector<WorkerNumber> able_workers() const;
  const pb::HarborOrigin* find_origin(const std::string& recipe) const;
  void start(const pb::GenerateRequest& request);
  void deal_parts(std::span<const WorkerNumber> workers);
  bool has_its_maker(const Part& part) const;
  void ask(uint32_t index);
  void join();
  void publish(const Joined& joined);
  void note_failure(const std::string& error);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  SceneLibrary& library_;
  std::optional<Build> build_;
  std::map<std::string, Result<pb::BlobRef>>
      outcomes_;  // By recipe: the index, or why there is none.
};

}  // namespace ferry
