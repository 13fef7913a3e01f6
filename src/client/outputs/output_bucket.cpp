#include <fcntl.h>
#include <sys/mman.h>

#include <future>

#include "base/error.h"
#include "client/outputs/hallmark.h"
#include "client/outputs/output_place.h"
#include "render/image/image_output.h"
#include "store/objects/open_store.h"

namespace ferry {
namespace {

constexpr std::chrono::seconds kBucketSilence{20};

// A frame is made in the system's temporary folder, and sent from there in one request. A bucket
// has no place for the hallmark of a PNG.
class OutputBucket final : public OutputPlace {
 public:
  explicit OutputBucket(const std::string& location)
      : location_(location), objects_(open_blocking_objects(location)) {}

  void inspect(const std::string& /*path*/) override {}

  bool has(const Outputs::Target& target) override {
    const std::string& key = target.path;
    const std::vector<ObjectStore::Entry> entries = call(key, [&](CallProgress& progress) {
                                                      return objects_->list(key, "", progress);
                                                    }).entries;
    if (!is_exr_name(key) || entries.empty() || entries.front().key != key) return false;
    const auto read = [&](uint64_t offset, std::span<uint8_t> into) {
      const ObjectStore::Answer part = call(key, [&](CallProgress& progress) {
        return objects_->get(key, ObjectStore::Range{offset, into.size()}, progress);
      });
      std::ranges::copy(part.bytes, into.begin());
    };
    return has_hallmark({entries.front().bytes, read}, target.recipe);
  }

  void put(const Outputs::Target& target, const Make& make,
           const std::function<void()>& confirm) override {
    const TemporaryDraft scratch;
    const std::filesystem::path draft = scratch.path() / "frame";
    make(draft);
    File file(draft, ::open(draft.c_str(), O_RDWR | O_CLOEXEC));
    if (is_exr_name(target.path)) hallmark_exr(file, target.recipe);
    const uint64_t size = file.size();
    void* const start = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file.descriptor(), 0);
    if (start == MAP_FAILED) throw Failure("{}: cannot be mapped", draft.string());
    const std::shared_ptr<void> mapping(start, [size](void* at) { ::munmap(at, size); });
    confirm();
    call(target.path, [&](CallProgress& progress) {
      return objects_->put(target.path, {static_cast<const uint8_t*>(start), size}, progress);
    });
  }

 private:
  // It gives up on a server that has fallen silent.
  ObjectStore::Answer call(const std::string& key,
                           const std::function<ObjectStore::Answer(CallProgress&)>& request) const {
    CallProgress progress;
    auto coming = std::async(std::launch::async, request, std::ref(progress));
    for (uint64_t steps = 0; coming.wait_for(kBucketSilence) != std::future_status::ready;) {
      progress.is_abandoned = progress.is_abandoned || steps == progress.steps;
      steps = progress.steps;
    }
    try {
      ObjectStore::Answer answer = coming.get();
      if (!answer.ok()) throw Failure("{}", answer.error);
      return answer;
    } catch (const Error& error) {
      throw Failure("{}/{}: {}", location_, key, error.what());
    }
  }

  const std::string location_;
  const std::unique_ptr<BlockingObjects> objects_;
};

}  // namespace

std::unique_ptr<OutputPlace> open_output_bucket(const std::string& location) {
  return std::make_unique<OutputBucket>(location);
}

}  // namespace ferry
