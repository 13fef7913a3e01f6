#include "coordinator/common/blob_holds.h"
#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

// The longest that a removal, or a worker's report that it has a copy, may be in transit.
constexpr Duration kLongestDelay = 60s;

class Durability final : public Promise {
 public:
  using Promise::Promise;

  void witness(const Exchange& exchange) override {
    const Order* order = exchange.order;
    if (order == nullptr) return;
    // A removal may have taken effect, and the blobs gone, while the answer was held up.
    const bool may_be_removed =
        truth_.farm.last_removal && truth_.timeline.now() - exchange.asked >= BlobHolds::kGrace;
    if (exchange.response.scene().held() && !may_be_removed)
      check_copies(order->scene.blobs, "the held scene " + order->scene.name);
    if (exchange.request.has_submit() && !truth_.farm.last_removal &&
        exchange.response.status() == pb::ApiResponse::NOT_FOUND)
      throw Violation("the scene of {} was held, and is forgotten", order->key);

    const bool names_job =
        exchange.request.has_job() || exchange.request.has_cancel() || exchange.request.has_tiles();
    if (names_job && exchange.response.status() == pb::ApiResponse::NOT_FOUND)
      throw Violation("{} was acknowledged, and is forgotten", order->key);

    if (const pb::JobInfo* job = exchange.job(); job != nullptr && exchange.request.has_submit()) {
      check_copies(order->files, "the shot of " + order->key);
      check_copies(order->scene.blobs, "the scene of " + order->key);
      check_identity(*order, job->job());
    }
  }

  // Only a fault may take a blob that a job needs from two failure domains to fewer.
  void inspect() override {
    const Farm& farm = truth_.farm;
    std::set<BlobId> safe;
    for (const Order& order : truth_.orders) {
      if (order.job == 0 || order.is_discarded) continue;
      for (const BlobId& id : order.blobs()) {
        if (farm.is_safe(Ledger::blob(id))) {
          safe.insert(id);
        } else if (safe_.contains(id) &&
                   !farm.has_suffered(id, truth_.timeline.now() - kLongestDelay)) {
          throw Violation("a needed copy of blob {} of {} was deleted", id.hex(), order.key);
        }
      }
    }
    safe_ = std::move(safe);
  }

 private:
  void check_copies(const BlobShelf& blobs, const std::string& whose) const {
    for (const auto& entry : blobs.all()) {
      const bool needs_no_worker =
          truth_.scenario.has_store &&
          (truth_.farm.bucket.has_but_for_faults(Ledger::blob(entry.first)) ||
           truth_.farm.etcd.entries().contains(
               fmt::format("/ferry/data/shots/{}/last", entry.first.hex())));
      if (!needs_no_worker && !truth_.farm.was_kept_apart(Ledger::blob(entry.first)))
        throw Violation("blob {} of {} was never synced in two domains", entry.first.hex(), whose);
    }
  }

  void check_identity(const Order& order, uint32_t number) {
    const auto [job, is_new] = jobs_.emplace(order.key, number);
    truth_.sightings.note(Sighting::kRepeatedSubmit, !is_new);
    if (job->second != number)
      throw Violation("{} was job {}, and is now job {}", order.key, job->second, number);
    if (const std::string& key = keys_.emplace(number, order.key).first->second; key != order.key)
      throw Violation("job {} is both {} and {}", number, key, order.key);
  }

  std::set<BlobId> safe_;  // At the last inspection.
  std::map<std::string, uint32_t> jobs_;
  std::map<uint32_t, std::string> keys_;
};

}  // namespace

std::unique_ptr<Promise> check_durability(const Truth& truth) {
  return std::make_unique<Durability>(truth);
}

}  // namespace ferry::simulator
