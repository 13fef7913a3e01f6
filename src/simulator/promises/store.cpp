#include "coordinator/common/blob_holds.h"
#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

class Store final : public Promise {
 public:
  using Promise::Promise;

  void witness(const Exchange& exchange) override {
    truth_.sightings.note(Sighting::kStoreTrouble,
                          !exchange.response.farm().store().trouble().empty());
    const Order* order = exchange.order;
    if (!truth_.scenario.has_store || order == nullptr) return;
    // A removal may have taken effect, and the blobs gone, while the answer was held up.
    const bool may_be_removed =
        truth_.farm.last_removal && truth_.timeline.now() - exchange.asked >= BlobHolds::kGrace;
    if (exchange.response.scene().held() && !may_be_removed) {
      check_scene(order->scene);
      pushed_.insert(&order->scene);
    }
    const pb::JobInfo* job = exchange.job();
    if (job == nullptr) return;
    truth_.sightings.note(Sighting::kAwaitedStore, job->awaits_store());
    if (job->state() == pb::JobInfo::DONE) done_[order] = job->job();
    check_job(*order);
  }

  void inspect() override {
    if (!truth_.scenario.has_store) return;
    for (const Order& order : truth_.orders) {
      if (order.job != 0 && !order.is_discarded) check_job(order);
    }
    if (truth_.farm.last_removal) return;
    for (const ToyScene* scene : pushed_) check_scene(*scene);
  }

 private:
  void check_blob(const BlobId& id, const std::string& whose) const {
    if (!truth_.farm.bucket.has_but_for_faults(Ledger::blob(id)))
      throw Violation("the store lacks blob {} of {}", id.hex(), whose);
  }

  void check_scene(const ToyScene& scene) const {
    for (const auto& entry : scene.blobs.all()) check_blob(entry.first, "the scene " + scene.name);
  }

  void check_job(const Order& order) const {
    check_scene(order.scene);
    for (const BlobId& image : shot_blobs(order.shot)) check_blob(image, order.key);
    const auto done = done_.find(&order);
    for (uint32_t tile = 0; done != done_.end() && tile < film_tiles(order.shot.window()).count();
         ++tile) {
      if (!truth_.farm.bucket.has_but_for_faults(
              Ledger::tile_state(done->second, tile, order.shot.samples)))
        throw Violation("job {} is done, and the store lacks its tile {}", done->second, tile);
    }
  }

  std::set<const ToyScene*> pushed_;
  std::map<const Order*, uint32_t> done_;  // With their jobs' numbers.
};

}  // namespace

std::unique_ptr<Promise> check_store(const Truth& truth) { return std::make_unique<Store>(truth); }

}  // namespace ferry::simulator
